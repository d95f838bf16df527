package client_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/shared/limits"
)

// playMetered plays on a path that may drop large packets, and counts those that are sent.
func playMetered(t *testing.T, holed bool, script func(s *scene, large *atomic.Int32)) {
	var large atomic.Int32
	playThrough(t, client.Controller{}, []string{"a:1"}, func(ctx context.Context, addr string, dial dialer) (net.Conn, error) {
		conn, err := dial(ctx, addr)
		if holed {
			conn = &cloggedConn{Conn: conn}
		}
		return meteredConn{conn, &large}, err
	}, func(s *scene) { script(s, &large) })
}

type meteredConn struct {
	net.Conn
	large *atomic.Int32
}

func (c meteredConn) Write(data []byte) (int, error) {
	if len(data) > 1000 {
		c.large.Add(1)
	}
	return c.Conn.Write(data)
}

// stalledFor checks what the renewals say for a time, after a wait.
func (s *scene) stalledFor(wait, length time.Duration, want bool) {
	s.Helper()
	time.Sleep(wait)
	for passed := wait; passed < wait+length; passed += time.Second {
		s.a.locked(func() { s.holds(s.a.stalled == want, "stalled is %v after %v", s.a.stalled, passed) })
		time.Sleep(time.Second)
	}
}

func TestAPutBesideTheSessionThatDoesNotReachTheNodeShowsAStall(t *testing.T) {
	for _, holed := range []bool{false, true} {
		for _, fence := range []client.Fence{6, 7} {
			for _, deadline := range []time.Duration{800 * time.Millisecond, limits.RequestTimeout} {
				playMetered(t, holed, func(s *scene, large *atomic.Int32) {
					lease := s.inherit()
					time.Sleep(time.Minute)
					ctx, cancel := context.WithTimeout(s.Context(), deadline)
					defer cancel()
					start(func() error {
						_, err := s.client.Put(ctx, key, make([]byte, 4<<10), fence)
						return err
					})
					s.stalledFor(4*time.Second, limits.MaximumTTL, holed && fence == lease.Fence())
					s.holds(holed || large.Load() == 1, "%d large packets were sent", large.Load())
				})
			}
		}
	}
}

func TestAnotherProcessesUnansweredWriteShowsAStallIfLargePacketsDoNotCross(t *testing.T) {
	for _, holed := range []bool{false, true} {
		playMetered(t, holed, func(s *scene, large *atomic.Int32) {
			lease := s.inherit()
			time.Sleep(time.Minute)
			// Without the hole the cell is just slow.
			lease.NoteWrite(4 << 10)
			time.Sleep(6 * time.Second)
			s.a.locked(func() { s.holds(!s.a.stalled, "stalled while a failover could still wait") })
			s.stalledFor(time.Second, 7*time.Second, holed)
			s.holds(holed || large.Load() == 1, "%d echoes were sent", large.Load())
		})
	}
}

func TestOnlyAWriterThatStaysAtADeadFirstNodeShowsAStall(t *testing.T) {
	for _, fixed := range []bool{false, true} {
		playThrough(t, client.Controller{}, []string{"dead:1", "a:1"}, func(ctx context.Context, addr string, dial dialer) (net.Conn, error) {
			if addr == "dead:1" {
				return nil, net.ErrClosed
			}
			return dial(ctx, addr)
		}, func(s *scene) {
			if lease := s.inherit(); fixed {
				lease.NoteFixedWrite(5)
			} else {
				lease.NoteWrite(5)
			}
			s.stalledFor(8*time.Second, 5*time.Second, fixed)
		})
	}
}

func TestAWriterThatStaysAtANodeThatIsCutOffShowsAStall(t *testing.T) {
	for _, cellServes := range []bool{false, true} {
		play(t, client.Controller{}, []string{"a:1", "b:1"}, func(s *scene) {
			s.b.locked(func() { s.b.readable = cellServes })
			s.inherit().NoteFixedWrite(5)
			// The node answers the check that comes before the session has left it.
			time.Sleep(2 * time.Second)
			s.a.say(&kestrelv1.RenewResponse{MoveTo: []string{"b:1"}})
			stalled := false
			for range 50 {
				time.Sleep(100 * time.Millisecond)
				s.b.locked(func() { stalled = stalled || s.b.stalled })
			}
			s.holds(stalled == cellServes, "stalled is %v, and the cell serves is %v", stalled, cellServes)
		})
	}
}

func TestASmallOutsideWriteThatIsLateShowsNoStall(t *testing.T) {
	playMetered(t, true, func(s *scene, large *atomic.Int32) {
		s.inherit().NoteWrite(5)
		s.stalledFor(0, 30*time.Second, false)
		s.holds(large.Load() == 0, "%d large packets were sent", large.Load())
	})
}

func TestAnOwnerThatIsIdleOrWhoseOutsideWritesAreAnsweredSendsNoEcho(t *testing.T) {
	playMetered(t, true, func(s *scene, large *atomic.Int32) {
		lease := s.inherit()
		s.stalledFor(0, time.Minute, false)
		for range 100 {
			answered := lease.NoteWrite(4 << 10)
			time.Sleep(500 * time.Millisecond)
			answered()
		}
		s.stalledFor(0, time.Minute, false)
		s.holds(large.Load() == 0, "%d echoes were sent", large.Load())
	})
}

func TestAnsweredOutsideWritesDoNotHideTheSessionsOwnStall(t *testing.T) {
	playMetered(t, true, func(s *scene, _ *atomic.Int32) {
		lease := s.inherit()
		putAsync(lease, string(make([]byte, 4<<10)))
		for range 40 {
			lease.NoteWrite(4 << 10)()
			time.Sleep(100 * time.Millisecond)
		}
		s.a.locked(func() { s.holds(s.a.stalled, "the session is not stalled") })
	})
}

func TestAStandbyThatFailsItsCheckSaysSoAndGoesOnWriting(t *testing.T) {
	for _, holed := range []bool{false, true} {
		playMetered(t, holed, func(s *scene, _ *atomic.Int32) {
			lease := s.inherit()
			s.a.events <- &kestrelv1.EventsResponse{Cursor: at(1, 10, 2), CheckBytes: new(uint32(2 << 10))}
			for range 10 {
				time.Sleep(time.Second)
				s.a.locked(func() { s.holds(s.a.lastRenewal.Narrow == holed && !s.a.stalled, "it said %v", s.a.lastRenewal) })
			}
			saved := putAsync(lease, "small")
			s.a.next().succeed(4)
			s.is(<-saved, nil)
			time.Sleep(limits.RequestTimeout)
			s.a.locked(func() { s.holds(!s.a.lastRenewal.Narrow, "the verdict has outlasted the failover") })
		})
	}
}
