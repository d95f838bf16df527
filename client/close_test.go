package client_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
)

// A session that came back would be given records, by failback or handoff, that nobody takes up.
func TestASessionIsNotOpenedAgainWhileItsCloseWaitsForACell(t *testing.T) {
	for _, alreadyOpening := range []bool{false, true} {
		t.Run(fmt.Sprint(alreadyOpening), func(t *testing.T) {
			playAlone(t, func(s *scene) {
				// A real node ends the streams. A gap in the events ends the link as well.
				endLink := func() {
					s.a.events <- &kestrelv1.EventsResponse{Cursor: at(1, 10, 99), After: new(uint64(98))}
					synctest.Wait()
				}
				s.inherit()
				time.Sleep(time.Second)
				s.a.locked(func() { s.a.strict, s.a.closeTakes, s.a.openTakes = true, 10*time.Second, 50*time.Millisecond })
				if alreadyOpening {
					endLink()
				}
				outcome := start(func() error { return s.session.Close(s.Context()) })
				time.Sleep(time.Second)
				endLink()
				s.is(<-outcome, nil)
				time.Sleep(time.Second)
				s.a.locked(func() { s.holds(s.a.closed && s.a.opened == nil, "the session is open") })
			})
		})
	}
}

func TestCloseOutlastsARestartOfTheNode(t *testing.T) {
	playAlone(t, func(s *scene) {
		s.inherit()
		time.Sleep(time.Second)
		s.a.locked(func() { s.a.strict, s.a.closeDelay = true, 20*time.Millisecond })
		outcome := start(func() error { return s.session.Close(s.Context()) })
		time.Sleep(15 * time.Millisecond)
		s.a.locked(func() { s.a.opened, s.a.closeDelay = nil, 0 })
		s.a.restart()
		s.is(<-outcome, nil)
	})
}

func TestCloseLeavesANodeThatHangs(t *testing.T) {
	playWithNeighbour(t, func(s *scene) {
		s.a.locked(func() { s.a.hung, s.a.closeDelay = true, 20*time.Second })
		began := time.Now()
		s.is(s.session.Close(s.Context()), nil)
		s.holds(time.Since(began) < 3*time.Second, "it took %v", time.Since(began))
		s.b.locked(func() { s.holds(s.b.closed, "the neighbour was not told") })
		time.Sleep(20 * time.Second)
	})
}

func TestCloseWaitsForWorkThatHandsOffOrDeletes(t *testing.T) {
	for name, leave := range map[string]func(*client.Lease) error{
		"handoff": func(l *client.Lease) error { return l.Handoff(context.Background(), "peer") },
		"delete":  func(l *client.Lease) error { return l.Delete(context.Background()) },
	} {
		for _, refused := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " ", refused), func(t *testing.T) {
				var saved error
				work := func(ctx context.Context, l *client.Lease) {
					<-ctx.Done()
					if leave(l) != nil {
						_, saved = l.Put(ctx, []byte("last"))
					}
					time.Sleep(time.Second)
				}
				play(t, client.Controller{Work: work}, []string{"a:1"}, func(s *scene) {
					s.inherit()
					time.Sleep(time.Second)
					outcome := start(func() error { return s.session.Close(s.Context()) })
					stillOpen := func() {
						time.Sleep(500 * time.Millisecond)
						s.holds(len(outcome) == 0, "the session has closed; the last write's error is %v", saved)
					}
					if stillOpen(); refused {
						s.a.next().fail(kestrelv1.Failure_VERSION_MISMATCH)
						stillOpen()
					}
					s.a.next().succeed(4)
					stillOpen()
					time.Sleep(time.Second)
					s.holds(len(outcome) == 1, "the session is still open")
					s.is(errors.Join(<-outcome, saved), nil)
				})
			})
		}
	}
}

func TestCloseWaitsForAReleaseAndNoLeaseResumesAfterIt(t *testing.T) {
	for _, to := range []string{"", "peer"} {
		playAlone(t, func(s *scene) {
			lease := s.inherit()
			time.Sleep(time.Second)
			s.a.locked(func() { s.a.closeTakes = 2 * time.Second })
			start(func() error {
				if to == "" {
					return lease.Release(s.Context())
				}
				return lease.Handoff(s.Context(), to)
			})
			outcome := start(func() error { return s.session.Close(s.Context()) })
			time.Sleep(4 * time.Second)
			s.holds(len(outcome) == 0, "the close has overtaken the release to %q", to)
			time.Sleep(2 * time.Second)
			s.a.next().fail(kestrelv1.Failure_VERSION_MISMATCH)
			s.told(client.Released)
			s.is(<-outcome, nil)
		})
	}
}

// The cell knows nothing of a close's recall, and would take a released record out of its pool and bundle.
func TestALeaseThatIsReleasedDuringACloseGoesWithIt(t *testing.T) {
	releaseDuringClose(t, "p", func(*scene) {})
}

func TestALeaseThatIsReleasedDuringACloseGoesToTheNamedSuccessor(t *testing.T) {
	releaseDuringClose(t, "", func(s *scene) {
		s.a.locked(func() { s.a.drains = []error{nil} })
		ctx, cancel := context.WithTimeout(s.Context(), time.Millisecond)
		defer cancel()
		s.is(s.session.DrainTo(ctx, "next"), client.ErrUnknown)
	})
}

func releaseDuringClose(t *testing.T, pool string, before func(*scene)) {
	var released chan error
	play(t, client.Controller{Pool: pool, Work: func(ctx context.Context, lease *client.Lease) {
		<-ctx.Done()
		released <- lease.Release(ctx)
	}}, []string{"a:1"}, func(s *scene) {
		released = make(chan error, 1)
		time.Sleep(time.Second)
		lease := s.inherit()
		before(s)
		closed := start(func() error { return s.session.Close(s.Context()) })
		s.a.expectNothing()
		s.is(<-released, client.ErrUnknown)
		s.is(lease.Err(), client.ErrReleased)
		s.is(<-closed, nil)
	})
}

func TestEveryCloseReportsTheOutcomeOfTheFirst(t *testing.T) {
	for takes, want := range map[time.Duration]error{time.Second: nil, time.Minute: client.ErrUnknown} {
		playAlone(t, func(s *scene) {
			s.inherit()
			time.Sleep(time.Second)
			s.a.locked(func() { s.a.closeDelay = takes })
			first := start(func() error { return s.session.Close(s.Context()) })
			synctest.Wait()
			second := start(func() error { return s.session.Close(s.Context()) })
			time.Sleep(500 * time.Millisecond)
			s.holds(len(second) == 0, "the second close has overtaken the first")
			s.is(<-first, want)
			s.is(<-second, want)
			s.is(s.session.Close(s.Context()), want)
			time.Sleep(takes)
		})
	}
}

func TestALeaseThatIsReleasedBehindARefusedHandoffGoesWithTheClose(t *testing.T) {
	finished := func(ctx context.Context, _ *client.Lease) {
		<-ctx.Done()
		time.Sleep(4 * time.Second)
	}
	play(t, client.Controller{Pool: "p", Work: finished}, []string{"a:1"}, func(s *scene) {
		time.Sleep(time.Second)
		lease := s.inherit()
		closed := start(func() error { return s.session.Close(s.Context()) })
		synctest.Wait()
		start(func() error { return lease.Handoff(s.Context(), "peer") })
		handoff := s.a.next()
		s.is(lease.Release(s.Context()), client.ErrFenced)
		handoff.fail(kestrelv1.Failure_VERSION_MISMATCH)
		s.a.expectNothing()
		s.is(<-closed, nil)
	})
}
