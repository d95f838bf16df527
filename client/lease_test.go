package client_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/shared/limits"
)

func TestTheDeadlineRunsFromWhenTheRenewalWasSent(t *testing.T) {
	playAlone(t, func(s *scene) {
		lease := s.inherit()
		first := lease.Context()
		s.a.confirm()
		time.Sleep(limits.RenewalPeriod)
		sent := time.Now()
		time.Sleep(time.Second)
		s.a.say(&kestrelv1.RenewResponse{Confirmations: []*kestrelv1.Confirmation{{Cell: 1, Attachment: 10, Sequence: 2}}})
		lasts := lease.Deadline().Sub(sent)
		s.holds(lasts > limits.DefaultTTL*9/10 && lasts < limits.DefaultTTL*99/100, "the lease lasts %v from the renewal", lasts)

		time.Sleep(time.Until(lease.Deadline()) - 1)
		s.is(lease.Err(), nil)
		time.Sleep(time.Nanosecond)
		<-first.Done()
		s.is(context.Cause(first), client.ErrDoubt)
		s.told(client.Doubt)

		s.a.confirm(&kestrelv1.Confirmation{Cell: 1, Attachment: 10})
		time.Sleep(limits.RenewalPeriod)
		s.told(client.Resumed)
		second := lease.Context()
		s.is(second.Err(), nil)

		s.a.say(&kestrelv1.RenewResponse{Confirmations: []*kestrelv1.Confirmation{{Cell: 1, Attachment: 10, Ended: true}}})
		s.is(context.Cause(second), client.ErrLost)
		time.Sleep(time.Second)
		s.told(client.Lost)
		s.is(<-putAsync(lease, "late"), client.ErrFenced)
	})
}

func TestOnlyItsOwnAttachmentKeepsALease(t *testing.T) {
	playAlone(t, func(s *scene) {
		s.inherit()
		s.a.confirm(&kestrelv1.Confirmation{Cell: 2, Attachment: 10}, &kestrelv1.Confirmation{Cell: 1, Attachment: 9})
		time.Sleep(limits.DefaultTTL)
		s.told(client.Doubt)
		s.a.confirm(&kestrelv1.Confirmation{Cell: 1, Attachment: 11})
		time.Sleep(limits.RenewalPeriod)
		s.told(client.Lost)
		s.a.push(at(1, 10, 2), &kestrelv1.SessionEvent{Grant: &kestrelv1.Grant{Key: key, Fence: 8}})
		s.told()
	})
}

func TestAConfirmationWaitsForItsBarrier(t *testing.T) {
	playAlone(t, func(s *scene) {
		s.inherit()
		s.a.confirm(&kestrelv1.Confirmation{Cell: 1, Attachment: 10, Barrier: 5})
		time.Sleep(2 * limits.DefaultTTL)
		s.a.push(at(1, 10, 4))
		s.told(client.Doubt)
		s.a.push(at(1, 10, 5))
		s.told(client.Resumed)
	})
}

func TestAGapInTheEventsReopensTheSession(t *testing.T) {
	playAlone(t, func(s *scene) {
		s.inherit()
		s.a.events <- &kestrelv1.EventsResponse{Cursor: at(1, 10, 3), After: new(uint64(2))}
		time.Sleep(limits.RenewalPeriod)
		s.a.locked(func() {
			s.holds(len(s.a.opened.Cursors) == 1 && s.a.opened.Cursors[0].Position == 1, "got %v", s.a.opened)
		})
	})
}

func TestAGrantInDoubtCanBeWrittenAtOnce(t *testing.T) {
	playAlone(t, func(s *scene) {
		s.a.push(at(2, 20, 1), &kestrelv1.SessionEvent{Grant: &kestrelv1.Grant{Key: key, Fence: 7}})
		s.told(client.Granted, client.Doubt)
		written := putAsync(s.session.Leases()[0], "first")
		s.a.next().succeed(1)
		s.is(<-written, nil)
	})
}

func TestWorkStartsAgainFromTheSettledValue(t *testing.T) {
	started := make(chan string, 2)
	work := func(ctx context.Context, lease *client.Lease) {
		value, _ := lease.Value()
		started <- string(value)
		_, _ = lease.Put(ctx, []byte("slow"))
	}
	play(t, client.Controller{Work: work}, []string{"a:1"}, func(s *scene) {
		s.inherit()
		slow := s.a.next()
		s.a.confirm()
		time.Sleep(limits.DefaultTTL)
		s.a.confirm(&kestrelv1.Confirmation{Cell: 1, Attachment: 10})
		time.Sleep(limits.RenewalPeriod)
		s.told(client.Doubt, client.Resumed)
		s.holds(len(started) == 1, "work ran %d times with a write unfinished", len(started))
		slow.succeed(4)
		s.holds(len(started) == 2 && <-started == "last" && <-started == "slow", "work did not start from each value")
	})
}

func TestARecallFailsNoWrite(t *testing.T) {
	failures := make(chan error, 2)
	work := func(ctx context.Context, lease *client.Lease) {
		for _, value := range []string{"in flight", "last words"} {
			_, err := lease.Put(ctx, []byte(value))
			failures <- err
		}
	}
	play(t, client.Controller{Work: work}, []string{"a:1"}, func(s *scene) {
		lease := s.inherit()
		recall := &kestrelv1.SessionEvent{Grant: &kestrelv1.Grant{Key: key, Fence: 7, Recalled: true}}
		s.a.push(at(1, 10, 2), recall)
		s.told(client.Recalled)
		s.a.next().succeed(4)
		s.a.next().succeed(5)
		s.is(<-failures, nil)
		s.is(<-failures, nil)

		release := s.a.next()
		s.holds(release.GetRelease().GetToPool() && release.GetRelease().GetFence() == 7, "got %v", release.Operation)
		s.is(lease.Err(), client.ErrReleased)
		release.succeed()
		s.told(client.Released)

		// A repeat of the recall that crosses the release must not look like a new grant.
		s.a.push(at(1, 10, 3), recall)
		s.told()
	})
}

func TestBeliefEndsBeforeAHandoffAndResumesIfItIsRefused(t *testing.T) {
	playAlone(t, func(s *scene) {
		lease := s.inherit()
		written := putAsync(lease, "last")
		outcome := start(func() error { return lease.Handoff(lease.Context(), "nobody") })
		s.told(client.Released)
		write := s.a.next()
		s.a.expectNothing()
		write.succeed(4)
		s.is(<-written, nil)
		s.a.next().fail(kestrelv1.Failure_REFUSED)
		s.is(<-outcome, client.ErrRefused)
		s.told(client.Resumed)
		s.is(lease.Err(), nil)
	})
}

// A refusal would promise that the lease resumes, and no event says otherwise.
func TestAHandoffOrDeleteThatFailsAfterItsLeaseIsLostIsFenced(t *testing.T) {
	for _, giveUp := range []func(*client.Lease) error{
		func(lease *client.Lease) error { return lease.Handoff(context.Background(), "other") },
		func(lease *client.Lease) error { return lease.Delete(context.Background()) },
	} {
		playAlone(t, func(s *scene) {
			lease := s.inherit()
			outcome := start(func() error { return giveUp(lease) })
			request := s.a.next()
			s.a.say(&kestrelv1.RenewResponse{Confirmations: []*kestrelv1.Confirmation{{Cell: 1, Attachment: 10, Ended: true}}})
			s.told(client.Released)
			request.fail(kestrelv1.Failure_DENIED)
			s.is(<-outcome, client.ErrFenced)
			s.told()
		})
	}
}

func TestAReleaseIsRepeatedUntilTheCellTakesIt(t *testing.T) {
	playAlone(t, func(s *scene) {
		lease := s.inherit()
		outcome := start(func() error { return lease.Release(s.Context()) })
		s.a.next().fail(kestrelv1.Failure_REFUSED)
		s.isUnknown(<-outcome)
		again := s.a.next()
		s.holds(again.GetRelease().GetFence() == 7, "got %v", again.Operation)
		again.succeed()
		time.Sleep(time.Minute)
		s.a.expectNothing()
		s.told(client.Released)
	})
}

func TestALeaseFollowsItsHome(t *testing.T) {
	moving := &kestrelv1.SessionEvent{Kind: kestrelv1.SessionEvent_MOVING, Home: "home"}
	repeated := &kestrelv1.SessionEvent{Grant: &kestrelv1.Grant{Key: key, Fence: 7, Repeated: true}}
	freeze := func(s *scene) {
		s.inherit()
		s.a.push(at(1, 10, 2), moving)
		s.a.confirm(&kestrelv1.Confirmation{Cell: 1, Attachment: 10}, &kestrelv1.Confirmation{Cell: 2, Attachment: 20})
		time.Sleep(limits.DefaultTTL)
		s.told(client.Doubt)
	}
	playAlone(t, func(s *scene) {
		freeze(s)
		s.a.say(&kestrelv1.RenewResponse{Confirmations: []*kestrelv1.Confirmation{{Cell: 1, Attachment: 10, Ended: true}}})
		s.a.push(at(2, 20, 1), repeated, moved)
		s.told(client.Resumed)
	})
	playAlone(t, func(s *scene) {
		freeze(s)
		s.a.push(at(2, 20, 1), moved)
		s.told(client.Lost)
	})
	playAlone(t, func(s *scene) {
		s.a.push(at(1, 10, 1), repeated)
		s.told()
		s.holds(s.a.next().GetRelease().GetToPool(), "an unknown lease was not given back")
		// The old cell's stream is late, and its deadline has yet to pass.
		s.a.push(at(2, 20, 1), &kestrelv1.SessionEvent{Grant: &kestrelv1.Grant{Key: key, Fence: 7}})
		s.told()
	})
}

func TestAMovedLeaseKeepsItsDeadlineUntilTheNewCellConfirms(t *testing.T) {
	arrive := func(s *scene) *client.Lease {
		lease := s.inherit()
		s.a.push(at(1, 10, 2), &kestrelv1.SessionEvent{Kind: kestrelv1.SessionEvent_MOVING, Home: "home"})
		deadline := lease.Deadline()
		s.a.push(at(2, 20, 1), &kestrelv1.SessionEvent{Grant: &kestrelv1.Grant{Key: key, Fence: 7, Repeated: true}},
			&kestrelv1.SessionEvent{Kind: kestrelv1.SessionEvent_MOVED, Home: "home"})
		s.told()
		s.holds(lease.Deadline().Equal(deadline), "the deadline went from %v to %v", deadline, lease.Deadline())
		return lease
	}
	playAlone(t, func(s *scene) {
		lease := arrive(s)
		s.a.confirm(&kestrelv1.Confirmation{Cell: 2, Attachment: 20})
		time.Sleep(time.Minute)
		s.told()
		s.is(lease.Err(), nil)
	})
	playAlone(t, func(s *scene) {
		// The old cell's confirmations go on, and count for nothing.
		time.Sleep(time.Until(arrive(s).Deadline()))
		s.told(client.Doubt)
		s.a.confirm(&kestrelv1.Confirmation{Cell: 2, Attachment: 20})
		time.Sleep(limits.RenewalPeriod)
		s.told(client.Resumed)
	})
	playAlone(t, func(s *scene) {
		arrive(s)
		s.a.say(&kestrelv1.RenewResponse{Confirmations: []*kestrelv1.Confirmation{{Cell: 2, Attachment: 20, Ended: true}}})
		s.told(client.Lost)
	})
	playAlone(t, func(s *scene) {
		lease := arrive(s)
		s.a.push(at(2, 20, 2), &kestrelv1.SessionEvent{Kind: kestrelv1.SessionEvent_MOVING, Home: "home"})
		s.a.confirm(&kestrelv1.Confirmation{Cell: 2, Attachment: 20})
		time.Sleep(limits.DefaultTTL)
		s.is(lease.Err(), client.ErrDoubt)
	})
}

func TestAnArrivalIsDoubtedOnTimeAfterOneWithALaterDeadline(t *testing.T) {
	playAlone(t, func(s *scene) {
		const other = "other/key"
		s.inherit()
		s.a.push(at(1, 10, 2), &kestrelv1.SessionEvent{Grant: &kestrelv1.Grant{Key: other, Fence: 8}},
			&kestrelv1.SessionEvent{Kind: kestrelv1.SessionEvent_MOVING, Home: "other"})
		time.Sleep(time.Second)
		s.a.push(at(1, 10, 3), &kestrelv1.SessionEvent{Kind: kestrelv1.SessionEvent_MOVING, Home: "home"})
		s.a.push(at(2, 20, 1), &kestrelv1.SessionEvent{Grant: &kestrelv1.Grant{Key: key, Fence: 7, Repeated: true}},
			&kestrelv1.SessionEvent{Kind: kestrelv1.SessionEvent_REVOKED, Grant: &kestrelv1.Grant{Key: key, Fence: 7}},
			&kestrelv1.SessionEvent{Grant: &kestrelv1.Grant{Key: other, Fence: 8, Repeated: true}})
		s.told(client.Granted, client.Lost)
		time.Sleep(time.Until(s.session.Leases()[0].Deadline()))
		s.told(client.Doubt)
	})
}

func TestCloseWaitsForWritesAndThenEndsBelief(t *testing.T) {
	playAlone(t, func(s *scene) {
		lease := s.inherit()
		written := putAsync(lease, "last")
		outcome := start(func() error { return s.session.Close(s.Context()) })
		time.Sleep(time.Second)
		synctest.Wait()
		s.a.locked(func() { s.holds(!s.a.closed, "the session closed with a write in flight") })
		s.a.next().succeed(4)
		s.is(<-written, nil)
		s.is(<-outcome, nil)
		s.told(client.Recalled, client.Released)
		s.a.locked(func() { s.holds(s.a.closed, "the node was not told") })
		_, err := s.session.TryAcquire(s.Context(), key)
		s.is(err, client.ErrClosed)
	})
}

// The request behind the recall may have been withdrawn, and the cell would then free the record.
func TestTheReleaseOfARecalledLeaseKeepsItsRecordInThePool(t *testing.T) {
	for _, recalled := range []bool{true, false} {
		play(t, client.Controller{Pool: "p", Work: func(_ context.Context, lease *client.Lease) {
			for !lease.Deadline().IsZero() {
				time.Sleep(10 * time.Millisecond)
			}
		}}, []string{"a:1"}, func(s *scene) {
			time.Sleep(time.Second)
			lease := s.inherit()
			s.a.push(at(1, 10, 2), &kestrelv1.SessionEvent{Grant: &kestrelv1.Grant{Key: key, Fence: 7, Recalled: recalled}})
			outcome := start(func() error { return lease.Release(s.Context()) })
			for range 2 {
				next := s.a.next()
				s.holds(next.GetRelease().GetToPool() == recalled && next.GetRelease().GetNoReturn() == recalled, "the node got %v", next.Operation)
				next.fail(kestrelv1.Failure_DENIED)
			}
			s.is(<-outcome, client.ErrUnknown)
			time.Sleep(time.Second)
		})
	}
}

func TestALeaseThatAwaitsItsFirstConfirmationHasADeadline(t *testing.T) {
	playAlone(t, func(s *scene) {
		s.a.confirm()
		s.a.push(at(2, 20, 1), &kestrelv1.SessionEvent{Kind: kestrelv1.SessionEvent_GRANTED, Grant: &kestrelv1.Grant{Key: key, Fence: 7}})
		lease, err := s.session.Request(s.Context(), key)
		s.is(err, nil)
		s.is(lease.Err(), client.ErrDoubt)
		s.holds(!lease.Deadline().IsZero() && lease.Deadline().Before(time.Now()), "the deadline is %v", lease.Deadline())
		keep := s.a.next()
		s.holds(keep.GetAcquire().GetKeepFence() == 7, "the node got %v", keep.Operation)
		keep.succeed()
	})
}

func TestARecalledRecordIsDeclinedOnlyIfItsControllerHasNoUseForIt(t *testing.T) {
	for _, c := range []struct{ declines, seen, asked, declined bool }{
		{declines: true, declined: true},
		{declines: true, seen: true, declined: true},
		{declines: true, seen: true, asked: true},
		{},
		{seen: true},
	} {
		play(t, client.Controller{Pool: "pool", Declines: c.declines}, []string{"a:1"}, func(s *scene) {
			push := func(position uint64, recalled bool) {
				s.a.push(at(1, 10, position),
					&kestrelv1.SessionEvent{Grant: &kestrelv1.Grant{Key: key, Fence: 7, Bundle: "label", BundleFollows: true, Recalled: recalled}},
					&kestrelv1.SessionEvent{Grant: &kestrelv1.Grant{Key: key + "2", Fence: 8, Bundle: "label", Recalled: recalled}})
			}
			if c.seen {
				push(2, false)
			}
			if c.asked {
				_, err := s.session.Acquire(s.Context(), key)
				s.is(err, nil)
				keep := s.a.next()
				s.holds(keep.GetAcquire().GetKeepFence() == 7, "the cell was not told of the acquire: %v", keep.Operation)
				keep.succeed()
			}
			push(4, true)
			for range 2 {
				release := s.a.next()
				s.holds(release.GetRelease().GetToPool() && release.GetRelease().GetDeclined() == c.declined, "%+v: the node got %v", c, release.Operation)
				release.succeed()
			}
		})
	}
}
