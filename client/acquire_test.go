package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
)

func (s *scene) tryAcquire() <-chan error {
	return start(func() error { _, err := s.session.TryAcquire(s.Context(), key); return err })
}

func (r request) grant(fence uint64, cursor *kestrelv1.Cursor) {
	r.answer(&kestrelv1.OperationResult{Acquire: &kestrelv1.AcquireResponse{Grant: &kestrelv1.Grant{Key: key, Fence: fence}, Cursor: cursor}})
}

func (r request) queue(cursor *kestrelv1.Cursor) {
	r.answer(&kestrelv1.OperationResult{Acquire: &kestrelv1.AcquireResponse{Cursor: cursor}})
}

func (r request) grantEvent(fence uint64) *kestrelv1.SessionEvent {
	return &kestrelv1.SessionEvent{Grant: &kestrelv1.Grant{Key: key, Fence: fence, RequestId: r.GetAcquire().GetRequestId()}}
}

// cancelOf returns the next operation, which must cancel the acquire.
func (s *scene) cancelOf(acquire request) request {
	s.Helper()
	cancel := s.a.next()
	s.holds(cancel.GetCancel().GetRequestId() == acquire.GetAcquire().GetRequestId(), "got %v", cancel.Operation)
	return cancel
}

func TestAnUnknownAcquireIsCancelledBeforeTheNextTry(t *testing.T) {
	playAlone(t, func(s *scene) {
		outcome := s.tryAcquire()
		first := s.a.next()
		first.fail(kestrelv1.Failure_UNKNOWN)
		s.cancelOf(first).fail(kestrelv1.Failure_REFUSED)
		cancel := s.cancelOf(first)
		s.a.expectNothing()
		cancel.succeed()
		second := s.a.next()
		s.holds(second.GetAcquire().GetRequestId() != first.GetAcquire().GetRequestId(), "an acquire was sent twice")
		second.grant(8, at(1, 10, 1))
		s.is(<-outcome, nil)
		s.told(client.Granted)
	})
}

func TestARefusalAfterAnUnknownAcquireIsUnknown(t *testing.T) {
	for _, reason := range []kestrelv1.Failure_Reason{kestrelv1.Failure_HELD, kestrelv1.Failure_REFUSED} {
		playAlone(t, func(s *scene) {
			outcome := s.tryAcquire()
			first := s.a.next()
			first.fail(kestrelv1.Failure_UNKNOWN)
			s.cancelOf(first).succeed()
			s.a.next().fail(reason)
			err := <-outcome
			s.is(err, client.ErrUnknown)
			s.holds(!errors.Is(err, client.ErrHeld) && !errors.Is(err, client.ErrRefused), "%v is of two kinds", err)
			s.told()
		})
	}
}

func TestAnAcquireGivesUpAndALateGrantGoesBack(t *testing.T) {
	playAlone(t, func(s *scene) {
		began := time.Now()
		outcome := s.tryAcquire()
		acquire := s.a.next()
		s.is(<-outcome, client.ErrUnknown)
		s.holds(time.Since(began) < 15*time.Second, "it took %v", time.Since(began))
		cancel := s.cancelOf(acquire)
		acquire.grant(7, at(1, 10, 1))
		s.a.push(at(1, 10, 1), acquire.grantEvent(7))
		// A release that overtook the cancel would pass the record to the caller's pool.
		s.a.expectNothing()
		cancel.succeed()
		s.a.push(at(1, 10, 2), acquire.grantEvent(8))
		s.holds(s.a.next().GetRelease().GetFence() == 8, "the grant was kept")
		s.told()
	})
}

func TestAGrantThatNoRenewalConfirmsIsNeverShown(t *testing.T) {
	playAlone(t, func(s *scene) {
		outcome := s.tryAcquire()
		acquire := s.a.next()
		acquire.grant(7, at(2, 20, 1))
		s.is(<-outcome, context.DeadlineExceeded)
		s.cancelOf(acquire)
		s.told()
	})
}

func TestEventsThatOvertakeTheAnswerVoidIt(t *testing.T) {
	for _, event := range []*kestrelv1.SessionEvent{
		{Kind: kestrelv1.SessionEvent_REVOKED, Grant: &kestrelv1.Grant{Key: key, Fence: 7}},
		{Kind: kestrelv1.SessionEvent_MOVING, Home: "home"},
	} {
		playAlone(t, func(s *scene) {
			outcome := s.tryAcquire()
			acquire := s.a.next()
			s.a.push(at(1, 10, 2), event)
			acquire.grant(7, at(1, 10, 1))
			if event.Kind == kestrelv1.SessionEvent_MOVING {
				s.a.push(at(2, 20, 0), moved)
			}
			s.cancelOf(acquire).succeed()
			s.a.next().fail(kestrelv1.Failure_HELD)
			s.is(<-outcome, client.ErrUnknown)
			s.told()
		})
	}
}

func TestAWaiterWhoseGrantWasRevokedUnseenQueuesAgain(t *testing.T) {
	revoked := &kestrelv1.SessionEvent{Kind: kestrelv1.SessionEvent_REVOKED, Grant: &kestrelv1.Grant{Key: key, Fence: 7}}
	for _, answeredFirst := range []bool{true, false} {
		playAlone(t, func(s *scene) {
			outcome := start(func() error { _, err := s.session.Acquire(s.Context(), key); return err })
			first := s.a.next()
			if answeredFirst {
				first.queue(at(1, 10, 0))
			}
			s.a.push(at(1, 10, 2), revoked)
			if !answeredFirst {
				first.queue(at(1, 10, 0))
			}
			s.holds(len(s.a.operations) == 1, "the claim waits outside the queue")
			s.cancelOf(first).succeed()
			s.a.next().grant(8, at(1, 10, 2))
			s.is(<-outcome, nil)
		})
	}
}

func TestAWaiterQueuesAgainOnlyIfAMoveLostItsPlace(t *testing.T) {
	for _, kept := range []bool{true, false} {
		playAlone(t, func(s *scene) {
			outcome := start(func() error { _, err := s.session.Acquire(s.Context(), key); return err })
			acquire := s.a.next()
			acquire.queue(at(1, 10, 0))
			s.a.push(at(1, 10, 1), &kestrelv1.SessionEvent{Kind: kestrelv1.SessionEvent_MOVING, Home: "home"})
			moved := &kestrelv1.SessionEvent{Kind: kestrelv1.SessionEvent_MOVED, Home: "home"}
			if kept {
				moved.Waiting = []uint64{acquire.GetAcquire().GetRequestId()}
			}
			s.a.confirm(&kestrelv1.Confirmation{Cell: 2, Attachment: 20})
			s.a.push(at(2, 20, 0), moved)
			if !kept {
				s.cancelOf(acquire).succeed()
				acquire = s.a.next()
				acquire.queue(at(2, 20, 0))
			}
			s.a.expectNothing()
			s.a.push(at(2, 20, 1), acquire.grantEvent(8))
			s.is(<-outcome, nil)
		})
	}
}

func TestAQueuedAcquireOutlastsTheTimeoutAndItsAttachment(t *testing.T) {
	playAlone(t, func(s *scene) {
		outcome := start(func() error { _, err := s.session.Acquire(s.Context(), key); return err })
		first := s.a.next()
		first.queue(at(1, 10, 0))
		time.Sleep(time.Minute)
		s.a.expectNothing()
		s.a.locked(func() { s.a.readable = true })
		s.is(<-s.tryAcquire(), client.ErrHeld)

		s.a.confirm(&kestrelv1.Confirmation{Cell: 1, Attachment: 11})
		s.cancelOf(first).succeed()
		s.a.next().fail(kestrelv1.Failure_REFUSED)
		last := s.a.next()
		s.a.push(at(1, 11, 1), last.grantEvent(9))
		last.queue(at(1, 11, 0))
		s.is(<-outcome, nil)
		s.told(client.Granted)
		s.a.expectNothing()
	})
}

func TestACallerWhoStopsWaitingLeavesTheQueue(t *testing.T) {
	playAlone(t, func(s *scene) {
		ctx, cancel := context.WithCancel(s.Context())
		outcome := start(func() error { _, err := s.session.Acquire(ctx, key); return err })
		acquire := s.a.next()
		acquire.queue(at(1, 10, 0))
		cancel()
		s.is(<-outcome, context.Canceled)
		s.cancelOf(acquire)
	})
}

func TestAFailedAcquireDoesNotComeBackByFailback(t *testing.T) {
	play(t, client.Controller{Pool: "pool", Failback: true}, []string{"a:1"}, func(s *scene) {
		outcome := s.tryAcquire()
		acquire := s.a.next()
		s.is(<-outcome, client.ErrUnknown)
		s.cancelOf(acquire)
		s.a.push(at(1, 10, 1), &kestrelv1.SessionEvent{Grant: &kestrelv1.Grant{Key: key, Fence: 9}})
		s.holds(s.a.next().GetRelease().GetFence() == 9, "the grant was kept")
		s.told()
	})
}

func TestAFailbackThatArrivesAfterTheCancelsAnswerIsNotBelieved(t *testing.T) {
	play(t, client.Controller{Pool: "pool", Failback: true}, []string{"a:1"}, func(s *scene) {
		outcome := s.tryAcquire()
		acquire := s.a.next()
		s.is(<-outcome, client.ErrUnknown)
		s.cancelOf(acquire).answer(&kestrelv1.OperationResult{Late: true, ReturnedFence: 9})
		time.Sleep(time.Minute)
		s.a.push(at(1, 10, 1), &kestrelv1.SessionEvent{Grant: &kestrelv1.Grant{Key: key, Fence: 9}})
		s.told()
		release := s.a.next()
		s.holds(release.GetRelease().GetFence() == 9, "the grant was kept")
		release.succeed()

		s.a.push(at(1, 10, 2), &kestrelv1.SessionEvent{Grant: &kestrelv1.Grant{Key: key, Fence: 10}})
		s.told(client.Granted)
	})
}

func (n *scriptedNode) Cancel(_ context.Context, request *kestrelv1.CancelRequest) (*kestrelv1.CancelResponse, error) {
	n.locked(func() { n.cancels = append(n.cancels, request.RequestId) })
	return &kestrelv1.CancelResponse{}, nil
}

func TestASessionAcceptsNothingThatItMayOweToAnEarlierProcess(t *testing.T) {
	receipt := client.Receipt{Session: "earlier", Key: key, Request: 1}
	play(t, client.Controller{Pool: "pool", Capacity: 10, Failed: []client.Receipt{receipt}}, []string{"a:1"}, func(s *scene) {
		var position uint64
		push := func(grant *kestrelv1.Grant) {
			position++
			s.a.push(at(1, 10, position), &kestrelv1.SessionEvent{Grant: grant})
		}
		givesBack := func(grant *kestrelv1.Grant) {
			push(grant)
			s.told()
			release := s.a.next()
			s.holds(release.GetRelease().GetFence() == grant.Fence && release.GetRelease().ToPool, "%v was not given back to its pool", grant)
			release.succeed()
		}
		givesBack(&kestrelv1.Grant{Key: key, Fence: 5})
		givesBack(&kestrelv1.Grant{Key: key + "-mate", Fence: 6, Bundle: "label"})
		push(&kestrelv1.Grant{Key: key + "-other", Fence: 7})
		s.told(client.Granted)

		s.a.locked(func() { s.a.readable, s.a.fence = true, 9 })
		s.is(s.session.Cancel(s.Context(), receipt), nil)
		givesBack(&kestrelv1.Grant{Key: key, Fence: 9})
		push(&kestrelv1.Grant{Key: key, Fence: 10})
		s.told(client.Granted)
	})
}

// This passes while the fault shows: see docs/known-issues.md.
func TestAMateThatArrivesAloneAfterItsCancelIsStillShown(t *testing.T) {
	receipt := client.Receipt{Session: "earlier", Key: key, Request: 1}
	play(t, client.Controller{Pool: "pool", Capacity: 10, Failed: []client.Receipt{receipt}}, []string{"a:1"}, func(s *scene) {
		s.a.locked(func() { s.a.readable, s.a.fence = true, 9 })
		s.is(s.session.Cancel(s.Context(), receipt), nil)
		s.a.push(at(1, 10, 1), &kestrelv1.SessionEvent{Grant: &kestrelv1.Grant{Key: key + "-mate", Fence: 8, Bundle: "label"}})
		s.told(client.Granted)
	})
}

func TestADeleteOfUnknownOutcomeLeavesTheRecordToItsPool(t *testing.T) {
	playAlone(t, func(s *scene) {
		lease := s.inherit()
		s.is(lease.Delete(s.Context()), client.ErrUnknown)
		next := s.a.next()
		for next.GetRelease() == nil {
			next = s.a.next()
		}
		s.holds(next.GetRelease().ToPool, "the record was freed")
	})
}

func TestARequestForAnInheritedLeaseTellsTheCellOnce(t *testing.T) {
	playAlone(t, func(s *scene) {
		inherited := s.inherit()
		for range 2 {
			lease, err := s.session.Request(s.Context(), key)
			s.holds(lease == inherited, "got another lease, and %v", err)
		}
		keep := s.a.next()
		s.holds(keep.GetAcquire().GetKeepFence() == 7, "the node got %v", keep.Operation)
		keep.succeed()
		s.a.expectNothing()
	})
}

func TestACreateAsksTheCellWhetherARecordThatItsSessionWaitsForExists(t *testing.T) {
	playAlone(t, func(s *scene) {
		queued := start(func() error { _, err := s.session.Acquire(s.Context(), key, client.IfExists()); return err })
		first := s.a.next()
		first.queue(at(1, 10, 0))
		create := func() error { _, err := s.session.Create(s.Context(), key, nil); return err }
		s.a.locked(func() { s.a.readable = true })
		s.is(create(), client.ErrExists)

		s.a.locked(func() { s.a.deleted = true })
		outcome := start(create)
		time.Sleep(time.Second)
		s.holds(len(outcome) == 0 && len(queued) == 0, "a call has ended before the session heard of the delete")
	})
}

func TestATryBehindAWaitIsNotToldThatADeletedRecordIsHeld(t *testing.T) {
	playAlone(t, func(s *scene) {
		start(func() error { _, err := s.session.Acquire(s.Context(), key, client.IfExists()); return err })
		s.a.next().queue(at(1, 10, 0))
		try := func() error { _, err := s.session.TryAcquire(s.Context(), key, client.IfExists()); return err }
		s.a.locked(func() { s.a.readable = true })
		s.is(try(), client.ErrHeld)

		s.a.locked(func() { s.a.deleted = true })
		outcome := start(try)
		time.Sleep(time.Second)
		s.holds(len(outcome) == 0, "the call has ended before the session heard of the delete")
	})
}

// Such a context takes the session's lock to tell whether it has ended.
func TestAnAcquireWorksUnderALeasesContext(t *testing.T) {
	playAlone(t, func(s *scene) {
		acquire := func(ctx context.Context) (lease *client.Lease) {
			outcome := start(func() (err error) { lease, err = s.session.Acquire(ctx, key); return err })
			if ctx == s.Context() {
				s.a.next().grant(7, at(1, 10, 0))
			}
			s.is(<-outcome, nil)
			return lease
		}
		held := acquire(s.Context())
		s.holds(acquire(held.Context()) == held, "the session has a second lease")
	})
}
