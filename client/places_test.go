package client_test

import (
	"context"
	"testing"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
)

// place is a call that waits in the record's queue.
type place struct {
	request
	outcome <-chan error
	lease   *client.Lease
	giveUp  context.CancelFunc
}

// wait starts an Acquire, or with recall a Request, and answers that it is queued.
func (s *scene) wait(recall bool, options ...client.AcquireOption) *place {
	ctx, giveUp := context.WithCancel(s.Context())
	s.Cleanup(giveUp)
	p := &place{giveUp: giveUp}
	p.outcome = start(func() (err error) {
		if recall {
			p.lease, err = s.session.Request(ctx, key)
		} else {
			p.lease, err = s.session.Acquire(ctx, key, options...)
		}
		return err
	})
	s.holds(len(s.a.operations) == 1, "the call has asked for no place")
	p.request = s.a.next()
	s.holds(p.GetAcquire().GetQueue() && p.GetAcquire().GetSharesLease() == recall, "the node got %v", p.Operation)
	p.queue(at(1, 10, 0))
	return p
}

func TestACallThatGivesUpCancelsOnlyItsOwnPlace(t *testing.T) {
	for _, leaver := range []int{0, 1} {
		playAlone(t, func(s *scene) {
			places := []*place{s.wait(false), s.wait(false, client.InBundle("label"))}
			s.holds(places[1].GetAcquire().Bundle == "label", "the second place is not on its own terms")
			leaves, stays := places[leaver], places[1-leaver]
			leaves.giveUp()
			s.cancelOf(leaves.request).succeed()
			s.is(<-leaves.outcome, client.ErrRefused)
			s.a.expectNothing()
			s.a.push(at(1, 10, 1), stays.grantEvent(7))
			s.is(<-stays.outcome, nil)
			s.a.expectNothing()
		})
	}
}

func TestAPlaceOutlastsTheLateCancelOfAnother(t *testing.T) {
	playAlone(t, func(s *scene) {
		first, second := s.wait(false), s.wait(false)
		first.giveUp()
		cancel := s.cancelOf(first.request)
		s.a.push(at(1, 10, 1), first.grantEvent(7))
		s.a.push(at(1, 10, 2), second.grantEvent(8))
		cancel.answer(&kestrelv1.OperationResult{Late: true})
		s.is(<-first.outcome, client.ErrUnknown)
		s.is(<-second.outcome, nil)
		s.holds(second.lease.Fence() == 8, "got fence %d", second.lease.Fence())
		s.a.expectNothing()
	})
}

func TestWaitingCallsShareALeaseAndLeaveTheQueueBeforeItEnds(t *testing.T) {
	for _, deletes := range []bool{false, true} {
		play(t, client.Controller{Pool: "p"}, []string{"a:1"}, func(s *scene) {
			first, second := s.wait(false), s.wait(true)
			s.a.push(at(1, 10, 1), first.grantEvent(7))
			s.is(<-first.outcome, nil)
			s.is(<-second.outcome, nil)
			s.holds(first.lease == second.lease, "the callers have two leases")
			s.told(client.Granted)
			cancel := s.cancelOf(second.request)

			ended := start(func() error {
				if deletes {
					return first.lease.Delete(s.Context())
				}
				return first.lease.Release(s.Context())
			})
			s.a.expectNothing()
			cancel.succeed()
			s.a.next().succeed(1)
			s.is(<-ended, nil)
		})
	}
}

func TestALeaseThatComesRecalledLeavesTheOtherCallsTheirPlaces(t *testing.T) {
	playAlone(t, func(s *scene) {
		first, second := s.wait(false), s.wait(false)
		recalled := first.grantEvent(7)
		recalled.Grant.Recalled = true
		s.a.push(at(1, 10, 1), recalled)
		s.is(<-first.outcome, nil)
		release := s.a.next()
		s.holds(release.GetRelease().GetFence() == 7, "the node got %v", release.Operation)
		release.succeed()
		s.a.expectNothing()
		s.a.push(at(1, 10, 2), second.grantEvent(9))
		s.is(<-second.outcome, nil)
	})
}

func TestADeleteEndsOnlyTheCallsThatNeedTheRecord(t *testing.T) {
	for _, recall := range []bool{false, true} {
		play(t, client.Controller{Pool: "p"}, []string{"a:1"}, func(s *scene) {
			plain, careful := s.wait(false), s.wait(recall, client.IfExists())
			deleted := careful.grantEvent(6)
			deleted.Kind, deleted.Grant.Deleted = kestrelv1.SessionEvent_REVOKED, true
			s.a.push(at(1, 10, 2), deleted, plain.grantEvent(7))
			s.is(<-plain.outcome, nil)
			s.is(<-careful.outcome, client.ErrNotFound)
			s.a.expectNothing()
		})
	}
}

func TestARequestThatMeetsAnotherPoolLeavesAnAcquireItsPlace(t *testing.T) {
	play(t, client.Controller{Pool: "p"}, []string{"a:1"}, func(s *scene) {
		requested, plain := s.wait(true), s.wait(false)
		unheeded := requested.grantEvent(6)
		unheeded.Kind = kestrelv1.SessionEvent_REVOKED
		s.a.push(at(1, 10, 1), unheeded)
		s.cancelOf(requested.request).succeed()
		s.a.next().fail(kestrelv1.Failure_HELD)
		s.is(<-requested.outcome, client.ErrHeld)
		s.a.push(at(1, 10, 2), plain.grantEvent(7))
		s.is(<-plain.outcome, nil)
	})
}

func TestASessionLeavesRoomInAQueue(t *testing.T) {
	const most = 16
	playAlone(t, func(s *scene) {
		var places []*place
		for range most {
			places = append(places, s.wait(false))
		}
		further := start(func() error { _, err := s.session.Acquire(s.Context(), key); return err })
		s.a.expectNothing()
		s.a.push(at(1, 10, 1), places[0].grantEvent(7))
		s.is(<-further, nil)
		for _, p := range places {
			s.is(<-p.outcome, nil)
		}
	})
}

func TestARequestGetsAPlaceBehindAllThatASessionMayTake(t *testing.T) {
	const most = 16
	playAlone(t, func(s *scene) {
		var places []*place
		for range most {
			places = append(places, s.wait(false))
		}
		places = append(places, s.wait(true))
		further := start(func() error { _, err := s.session.Request(s.Context(), key); return err })
		s.a.expectNothing()
		s.a.push(at(1, 10, 1), places[0].grantEvent(7))
		s.is(<-further, nil)
		for _, p := range places {
			s.is(<-p.outcome, nil)
		}
	})
}

func TestARequestThatGivesUpLeavesAnAcquireItsPlace(t *testing.T) {
	play(t, client.Controller{Pool: "p"}, []string{"a:1"}, func(s *scene) {
		plain, requested := s.wait(false), s.wait(true)
		requested.giveUp()
		s.cancelOf(requested.request).succeed()
		s.is(<-requested.outcome, client.ErrRefused)
		s.a.expectNothing()
		s.a.push(at(1, 10, 1), plain.grantEvent(7))
		s.is(<-plain.outcome, nil)
	})
}

func TestADeleteEndsEveryCallThatNeedsTheRecord(t *testing.T) {
	play(t, client.Controller{Pool: "p"}, []string{"a:1"}, func(s *scene) {
		places := []*place{s.wait(false, client.IfExists()), s.wait(true)}
		for i, p := range places {
			deleted := p.grantEvent(6)
			deleted.Kind, deleted.Grant.Deleted = kestrelv1.SessionEvent_REVOKED, true
			s.a.push(at(1, 10, uint64(i+1)), deleted)
		}
		for _, p := range places {
			s.is(<-p.outcome, client.ErrNotFound)
		}
	})
}

func TestABegunDeleteThatWaitsNeverFollowsALaterWrite(t *testing.T) {
	for _, overtaken := range []bool{false, true} {
		play(t, client.Controller{Pool: "p"}, []string{"a:1"}, func(s *scene) {
			first, second := s.wait(false), s.wait(true)
			s.a.push(at(1, 10, 1), first.grantEvent(7))
			s.is(<-first.outcome, nil)
			s.is(<-second.outcome, nil)
			s.told(client.Granted)
			cancel := s.cancelOf(second.request)

			await := s.session.BeginWrite(s.Context(), client.Mutation{Lease: first.lease, Delete: true})
			deleted := start(func() error { _, err := await(); return err })
			s.a.expectNothing()
			if !overtaken {
				cancel.succeed()
				s.a.next().succeed(1)
				s.is(<-deleted, nil)
				return
			}
			put := start(func() error { _, err := first.lease.Put(s.Context(), []byte("later")); return err })
			s.a.next().succeed(1)
			s.is(<-put, nil)
			cancel.succeed()
			s.a.expectNothing()
			s.is(<-deleted, client.ErrRefused)
		})
	}
}
