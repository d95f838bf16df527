package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
)

func (s *scene) create() <-chan error {
	return start(func() error { _, err := s.session.Create(s.Context(), key, nil); return err })
}

func (s *scene) isUnknown(err error) {
	s.Helper()
	s.holds(errors.Is(err, client.ErrUnknown) && !errors.Is(err, client.ErrRefused), "got error %v, want only an unknown outcome", err)
}

// Drain answers with the next of drains.
func (n *scriptedNode) Drain(context.Context, *kestrelv1.DrainRequest) (_ *kestrelv1.DrainResponse, err error) {
	n.locked(func() { err, n.drains = n.drains[0], n.drains[1:] })
	return &kestrelv1.DrainResponse{Remaining: 1}, err
}

func TestClosingDoesNotRefuseACreationThatHasLeft(t *testing.T) {
	playAlone(t, func(s *scene) {
		outcome := s.create()
		create := s.a.next()
		closed := start(func() error { return s.session.Close(s.Context()) })
		s.isUnknown(<-outcome)
		cancel := s.cancelOf(create)
		s.holds(cancel.GetCancel().Renewal == create.GetAcquire().Renewal && cancel.GetCancel().Renewal > 0, "got %v", cancel.Operation)
		cancel.succeed()
		s.is(<-closed, nil)
	})
}

func TestClosingWaitsOnlyBrieflyForACancel(t *testing.T) {
	playAlone(t, func(s *scene) {
		outcome := start(func() error { _, err := s.session.Acquire(s.Context(), key); return err })
		s.a.next().queue(at(1, 10, 0))
		began := time.Now()
		s.is(s.session.Close(s.Context()), nil)
		s.holds(time.Since(began) < 2*time.Second, "it took %v", time.Since(began))
		s.isUnknown(<-outcome)
	})
}

func TestACancelOutlivesItsSession(t *testing.T) {
	playAlone(t, func(s *scene) {
		outcome := start(func() error { _, err := s.session.Acquire(s.Context(), key); return err })
		acquire := s.a.next()
		acquire.queue(at(1, 10, 0))
		s.is(s.session.Close(s.Context()), nil)
		s.isUnknown(<-outcome)
		time.Sleep(time.Minute)
		s.a.locked(func() {
			s.holds(len(s.a.cancels) == 1 && s.a.cancels[0] == acquire.GetAcquire().GetRequestId(), "the node got the cancels %v", s.a.cancels)
		})
	})
}

func TestAWaiterIsRefusedOnlyOnceItHasLeftTheQueue(t *testing.T) {
	for want, answers := range map[error][]*kestrelv1.OperationResult{client.ErrRefused: {{}}, client.ErrUnknown: {nil, {Late: true}}} {
		for _, answer := range answers {
			playAlone(t, func(s *scene) {
				ctx, giveUp := context.WithCancel(s.Context())
				outcome := start(func() error { _, err := s.session.Acquire(ctx, key, client.IfExists()); return err })
				acquire := s.a.next()
				acquire.queue(at(1, 10, 0))
				giveUp()
				if cancel := s.cancelOf(acquire); answer != nil {
					cancel.answer(answer)
				}
				s.is(<-outcome, want)
			})
		}
	}
}

func TestABundleWhoseDeleteIsUnknownGoesToItsPoolWhole(t *testing.T) {
	playAlone(t, func(s *scene) {
		leases := s.inheritPair()
		ctx, giveUp := context.WithCancel(s.Context())
		outcome := start(func() error {
			_, err := s.session.Write(ctx, client.Mutation{Lease: leases[0], Delete: true}, client.Mutation{Lease: leases[1], Delete: true})
			return err
		})
		s.a.next()
		giveUp()
		s.isUnknown(<-outcome)
		s.holds(len(s.a.next().GetRelease().GetBundleFences()) == 1, "the bundle is given up in parts")
		s.a.expectNothing()
	})
}

func TestAnAcquireThatIsGivenUpBeforeItLeavesNeverDoes(t *testing.T) {
	playAlone(t, func(s *scene) {
		s.a.locked(func() { s.a.openTakes = time.Second })
		s.a.restart()
		time.Sleep(100 * time.Millisecond)
		ctx, giveUp := context.WithCancel(s.Context())
		outcome := start(func() error { _, err := s.session.TryAcquire(ctx, key); return err })
		giveUp()
		s.is(<-outcome, client.ErrRefused)
		time.Sleep(10 * time.Second)
		s.a.expectNothing()
	})
}

func TestARequestWaitsForAGrantThatIsOnItsWay(t *testing.T) {
	playAlone(t, func(s *scene) {
		outcome := start(func() error { _, err := s.session.Request(s.Context(), key); return err })
		s.a.next().answer(&kestrelv1.OperationResult{Failure: &kestrelv1.Failure{Reason: kestrelv1.Failure_HELD, AskAgain: true}})
		s.inherit()
		s.is(<-outcome, nil)
	})
}

func TestADeleteEndsTheWaitForAnExistingRecord(t *testing.T) {
	playAlone(t, func(s *scene) {
		outcome := start(func() error { _, err := s.session.Acquire(s.Context(), key, client.IfExists()); return err })
		acquire := s.a.next()
		acquire.queue(at(1, 10, 0))
		deleted := acquire.grantEvent(7)
		deleted.Kind, deleted.Grant.Deleted = kestrelv1.SessionEvent_REVOKED, true
		s.a.push(at(1, 10, 1), deleted)
		s.a.expectNothing()
		s.is(<-outcome, client.ErrNotFound)
	})
}

func TestOnlyTheCellSaysThatARecordExists(t *testing.T) {
	playAlone(t, func(s *scene) {
		stale := s.inherit()
		outcome := s.create()
		s.holds(len(outcome) == 0, "the session answered by itself")
		s.a.next().grant(9, at(1, 10, 1))
		s.is(<-outcome, nil)
		s.is(stale.Err(), client.ErrLost)
	})
}

func TestALeaseDoesNotResumeAfterAnUnknownHandoff(t *testing.T) {
	playAlone(t, func(s *scene) {
		lease := s.inherit()
		ctx, giveUp := context.WithCancel(s.Context())
		outcome := start(func() error { return lease.Handoff(ctx, "next") })
		handoff := s.a.next()
		giveUp()
		s.isUnknown(<-outcome)
		handoff.fail(kestrelv1.Failure_REFUSED)
		s.told(client.Released)
		s.holds(s.a.next().GetRelease().GetToPool(), "the record did not go to its pool")
	})
}

func TestALeaseThatIsReleasedDuringAHandoffDoesNotResume(t *testing.T) {
	playAlone(t, func(s *scene) {
		lease := s.inherit()
		start(func() error { return lease.Handoff(s.Context(), "next") })
		s.is(<-putAsync(lease, ""), client.ErrRefused)
		s.is(lease.Release(s.Context()), client.ErrFenced)
		s.a.next().fail(kestrelv1.Failure_REFUSED)
		s.told(client.Released)
		s.holds(s.a.next().GetRelease().GetFence() == 7, "the record was kept")
	})
}

func TestOnlyResumedFollowsReleased(t *testing.T) {
	playAlone(t, func(s *scene) {
		lease := s.inherit()
		outcome := start(func() error { return lease.Handoff(s.Context(), "next") })
		s.a.confirm()
		time.Sleep(2 * time.Second)
		s.a.next().fail(kestrelv1.Failure_REFUSED)
		s.is(<-outcome, client.ErrRefused)
		s.end(1, 10)
		s.is(lease.Err(), client.ErrLost)
		s.told(client.Released)
	})
}

func TestAFencedBatchLeavesTheLeaseThatItWasToDelete(t *testing.T) {
	playAlone(t, func(s *scene) {
		leases := s.inheritPair()
		outcome := start(func() error {
			_, err := s.session.Write(s.Context(), client.Mutation{Lease: leases[0], Delete: true}, client.Mutation{Lease: leases[1]})
			return err
		})
		s.a.next().fail(kestrelv1.Failure_FENCED)
		s.is(<-outcome, client.ErrFenced)
		s.a.expectNothing()
		s.is(leases[0].Err(), nil)
	})
}

func TestADrainThatMayHaveBegunIsNotRefused(t *testing.T) {
	refusal := (&kestrelv1.Failure{Reason: kestrelv1.Failure_REFUSED}).Status().Err()
	for _, first := range []error{nil, status.Error(codes.Unavailable, "the connection broke")} {
		playAlone(t, func(s *scene) {
			s.a.locked(func() { s.a.drains = []error{refusal, first, refusal} })
			s.is(s.session.DrainTo(s.Context(), "next"), client.ErrRefused)
			s.isUnknown(s.session.DrainTo(s.Context(), "next"))
		})
	}
}

func TestASessionClosesAtItsOwnNode(t *testing.T) {
	play(t, client.Controller{}, []string{"a:1", "b:1"}, func(s *scene) {
		// A second session that fails to open moves the client on to its next node.
		s.a.locked(func() { s.a.openTakes = time.Second })
		ctx, cancel := context.WithTimeout(s.Context(), 100*time.Millisecond)
		defer cancel()
		_, err := s.client.Open(ctx, client.Controller{Name: "second"})
		s.is(err, client.ErrRefused)
		time.Sleep(time.Second)
		s.is(s.session.Close(s.Context()), nil)
		s.a.locked(func() { s.holds(s.a.closed, "another node was asked") })
	})
}
