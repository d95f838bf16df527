package client_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/shared/limits"
)

func (s *scene) isRetryOf(again, first request) {
	s.Helper()
	same := again.GetBatch().GetRequestId() == first.GetBatch().GetRequestId() && again.mutation().Sequence == first.mutation().Sequence
	s.holds(same && again.GetBatch().GetRetry() && !first.GetBatch().GetRetry(), "%v does not repeat %v", again.Operation, first.Operation)
}

func TestPipelinedWritesSurviveARestartOfTheNode(t *testing.T) {
	playAlone(t, func(s *scene) {
		lease := s.inherit()
		one, two := putAsync(lease, "one"), putAsync(lease, "two")
		first, second := s.a.next(), s.a.next()
		s.holds(first.mutation().After == 0 && second.mutation().After == first.mutation().Sequence, "got %v", second.Operation)

		s.a.restart()
		firstAgain, secondAgain := s.a.next(), s.a.next()
		s.isRetryOf(firstAgain, first)
		s.isRetryOf(secondAgain, second)
		s.a.locked(func() {
			s.holds(s.a.opened.Cursors[0].Position == 1 && s.a.opened.Site == "site", "got %v", s.a.opened)
		})
		secondAgain.succeed(5)
		firstAgain.succeed(4)
		s.is(<-one, nil)
		s.is(<-two, nil)
		value, version := lease.Value()
		s.holds(string(value) == "two" && version == 5, "got %q at %d", value, version)
		time.Sleep(time.Minute)
		s.told()
	})
}

func TestARefusalAfterAnUnknownAttemptIsStillUnknown(t *testing.T) {
	playAlone(t, func(s *scene) {
		began := time.Now()
		outcome := putAsync(s.inherit(), "value")
		s.a.next().fail(kestrelv1.Failure_UNKNOWN)
		for len(outcome) == 0 {
			s.a.next().fail(kestrelv1.Failure_REFUSED)
		}
		s.is(<-outcome, client.ErrUnknown)
		s.holds(time.Since(began) < 15*time.Second, "it took %v", time.Since(began))
	})
}

func TestAWriteThatIsGivenUpBlocksNoLaterOne(t *testing.T) {
	playAlone(t, func(s *scene) {
		lease := s.inherit()
		ctx, cancel := context.WithCancel(s.Context())
		one := start(func() error { _, err := lease.Put(ctx, []byte("one")); return err })
		two := putAsync(lease, "two")
		_, second := s.a.next(), s.a.next()
		cancel()
		s.is(<-one, client.ErrUnknown)
		again := s.a.next()
		s.isRetryOf(again, second)
		s.holds(again.mutation().After == 0, "got %v", again.Operation)
		second.fail(kestrelv1.Failure_REFUSED)
		again.succeed(4)
		s.is(<-two, nil)
	})
}

func TestOnlyAnAttemptThatUsesUpAWritesTimeIsItsLast(t *testing.T) {
	play(t, client.Controller{}, []string{"a:1"}, func(s *scene) {
		outcome := putAsync(s.inherit(), "value")
		first := s.a.next()
		s.holds(!first.GetBatch().LastAttempt, "got %v", first.Operation)
		time.Sleep(time.Second)
		first.fail(kestrelv1.Failure_UNKNOWN)
		second := s.a.next()
		s.holds(second.GetBatch().LastAttempt, "got %v", second.Operation)
		second.succeed(4)
		s.is(<-outcome, nil)
	}, client.WithTimeout(limits.RequestTimeout+time.Second))
}

func TestAFencedWriteEndsTheLease(t *testing.T) {
	playAlone(t, func(s *scene) {
		outcome := putAsync(s.inherit(), "value")
		s.a.next().fail(kestrelv1.Failure_FENCED)
		s.is(<-outcome, client.ErrFenced)
		s.told(client.Lost)
	})
}

func TestBadWritesAreNeverSent(t *testing.T) {
	playAlone(t, func(s *scene) {
		lease := s.inherit()
		s.is(<-putAsync(lease, strings.Repeat("x", limits.ValueBytes+1)), client.ErrInvalid)
		for _, batch := range [][]client.Mutation{nil, {{}}, {{Lease: lease}, {Lease: lease}}} {
			_, err := s.session.Write(s.Context(), batch...)
			s.is(err, client.ErrInvalid)
		}
		s.a.expectNothing()
	})
}

func TestASessionLeavesAHungNodeOnlyForAListedOne(t *testing.T) {
	hang := func(s *scene) {
		s.inherit()
		s.a.locked(func() { s.a.hung = true })
		time.Sleep(10 * time.Second)
		synctest.Wait()
	}
	play(t, client.Controller{}, []string{"a:1", "b:1"}, func(s *scene) {
		hang(s)
		s.told()
		s.b.locked(func() { s.holds(s.b.renewed > 10, "the other node got renewal %d", s.b.renewed) })
	})
	playAlone(t, func(s *scene) {
		hang(s)
		s.told(client.Doubt)
	})
}

func TestASessionFollowsAStoppingNodesAdvice(t *testing.T) {
	playAlone(t, func(s *scene) {
		lease := s.inherit()
		before := putAsync(lease, "before")
		inFlight := s.a.next()
		s.a.say(&kestrelv1.RenewResponse{MoveTo: []string{"b:1"}})
		after := putAsync(lease, "after")
		inFlight.succeed(4)
		s.b.next().succeed(5)
		s.is(<-before, nil)
		s.is(<-after, nil)
		s.a.server.Stop()
		time.Sleep(time.Minute)
		s.b.expectNothing()
		s.told()
	})
}

func TestASessionReturnsToItsFirstNodeOnceThatServes(t *testing.T) {
	for _, addrs := range [][]string{{"a:1"}, {"a:1", "b:1"}} {
		play(t, client.Controller{}, addrs, func(s *scene) {
			lease := s.inherit()
			s.a.say(&kestrelv1.RenewResponse{MoveTo: []string{"b:1"}})
			time.Sleep(10 * time.Second)
			away := putAsync(lease, "away")
			s.b.next().succeed(4)
			s.is(<-away, nil)

			s.a.locked(func() { s.a.readable = true })
			time.Sleep(5 * time.Second)
			back := putAsync(lease, "back")
			s.b.expectNothing()
			s.a.next().succeed(5)
			s.is(<-back, nil)
			s.told()
		})
	}
}

func TestARepeatedAddressDoesNotTrapASession(t *testing.T) {
	play(t, client.Controller{}, []string{"a:1", "a:1", "b:1"}, func(s *scene) {
		s.inherit()
		s.a.locked(func() { s.a.hung = true })
		time.Sleep(10 * time.Second)
		s.told()
	})
}

func TestAWriteIsNotRepeatedAfterAnUnknownThatIsFinal(t *testing.T) {
	playAlone(t, func(s *scene) {
		outcome := putAsync(s.inherit(), "value")
		s.a.next().answer(&kestrelv1.OperationResult{Failure: &kestrelv1.Failure{Reason: kestrelv1.Failure_UNKNOWN, Final: true}})
		s.holds(len(outcome) == 1, "the write goes on")
		s.is(<-outcome, client.ErrUnknown)
	})
}

func TestReleasesForASilentHomeHoldUpNoOthers(t *testing.T) {
	playAlone(t, func(s *scene) {
		const silent = 9000
		events := []*kestrelv1.SessionEvent{{Grant: &kestrelv1.Grant{Key: key, Fence: 1}}}
		for i := range silent {
			events = append(events, &kestrelv1.SessionEvent{Grant: &kestrelv1.Grant{Key: fmt.Sprint("silent/", i), Fence: uint64(2 + i)}})
		}
		s.a.push(at(1, 10, 1), events...)
		go func() {
			for {
				select {
				case r := <-s.a.operations:
					if r.GetRelease().GetKey() == key {
						_ = r.stream.Send(&kestrelv1.OperateResponse{Results: []*kestrelv1.OperationResult{{Tag: r.Tag}}})
					}
				case <-s.Context().Done():
					return
				}
			}
		}()
		var healthy *client.Lease
		for _, lease := range s.session.Leases() {
			if lease.Key() == key {
				healthy = lease
			} else {
				go lease.Release(s.Context()) //nolint:errcheck // The node never answers.
			}
		}
		time.Sleep(time.Second)
		began := time.Now()
		s.is(healthy.Release(s.Context()), nil)
		s.holds(time.Since(began) < time.Second, "it took %v", time.Since(began))
	})
}
