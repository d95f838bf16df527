package client_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/shared/limits"
)

func TestABlockedNodeIsLeftOnlyForOneThatServes(t *testing.T) {
	for name, test := range map[string]struct{ own, other, moves bool }{
		"only the other serves": {other: true, moves: true},
		"both do":               {own: true, other: true},
		"neither does":          {},
	} {
		playWithNeighbour(t, func(s *scene) {
			s.a.locked(func() { s.a.blocked, s.a.readable = true, test.own })
			s.b.locked(func() { s.b.readable = test.other })
			time.Sleep(1500 * time.Millisecond)
			s.holds(s.moved() == test.moves, "%s: moved is %v", name, s.moved())
			s.told()
		})
	}
}

func TestAStandbyThatMayNotReadItsSitesHomeLeavesABlockedNode(t *testing.T) {
	play(t, client.Controller{Pool: "p", Capacity: 1}, []string{"a:1", "b:1"}, func(s *scene) {
		s.a.locked(func() { s.a.blocked = true })
		s.b.locked(func() { s.b.readable = true })
		time.Sleep(1500 * time.Millisecond)
		s.holds(s.moved(), "the session has not moved")
	})
}

func TestNodesAreComparedByTheCellThatIsBlocked(t *testing.T) {
	for name, test := range map[string]struct {
		blocked          []uint64
		readable         bool
		ownCut, otherCut uint64
		holds, moves     bool
	}{
		"the node reaches the key's cell":   {blocked: []uint64{2}, readable: true, ownCut: 2, moves: true},
		"the key's cell is dead":            {blocked: []uint64{1, 2}, otherCut: 1, moves: true},
		"the blocked cell is dead":          {blocked: []uint64{2}, readable: true, ownCut: 2, otherCut: 2},
		"the other misses the lease's cell": {blocked: []uint64{2}, readable: true, ownCut: 2, otherCut: 1, holds: true},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, client.Controller{Pool: "p", Capacity: 1}, []string{"a:1", "b:1"}, func(s *scene) {
				if test.holds {
					s.inherit()
				}
				s.a.locked(func() {
					s.a.blocked, s.a.blockedCells, s.a.readable, s.a.cutCell = true, test.blocked, test.readable, test.ownCut
				})
				s.b.locked(func() { s.b.readable, s.b.cutCell = true, test.otherCut })
				time.Sleep(2500 * time.Millisecond)
				s.holds(s.moved() == test.moves, "moved is %v", s.moved())
				if !test.moves {
					return
				}
				returnsWithin := func(length time.Duration) (returned bool) {
					s.a.locked(func() { s.a.opened = nil })
					for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
						s.a.locked(func() { returned = returned || s.a.opened != nil && !s.a.opened.Guest })
					}
					return returned
				}
				s.holds(!returnsWithin(20*time.Second), "the session went back to the blocked node")
				s.a.locked(func() { s.a.blocked, s.a.readable, s.a.cutCell = false, true, 0 })
				s.holds(returnsWithin(5*time.Second), "the session stayed away")
			})
		})
	}
}

func TestAnHeirDoesNotLeaveABlockedNodeForOneThatNoGrantCouldComeFrom(t *testing.T) {
	heirStaysUntilALargePacketCrosses(t, func(*scene) {})
	heirStaysUntilALargePacketCrosses(t, func(s *scene) {
		s.inherit()
		s.a.confirm(&kestrelv1.Confirmation{Cell: 1, Attachment: 10, Sent: 2})
		time.Sleep(2 * limits.RenewalPeriod)
	})
}

func heirStaysUntilALargePacketCrosses(t *testing.T, prepare func(*scene)) {
	var hole atomic.Bool
	playThrough(t, client.Controller{Pool: "p", Capacity: 1}, []string{"a:1", "b:1"}, func(ctx context.Context, addr string, dial dialer) (net.Conn, error) {
		conn, err := dial(ctx, addr)
		if addr == "a:1" {
			return conn, err
		}
		return &deafConn{Conn: conn, hole: &hole}, err
	}, func(s *scene) {
		prepare(s)
		hole.Store(true)
		defer hole.Store(false)
		s.a.locked(func() { s.a.blocked, s.a.blockedCells = true, []uint64{1} })
		s.b.locked(func() { s.b.readable = true })
		time.Sleep(8 * time.Second)
		s.holds(!s.moved(), "the session has moved")
		hole.Store(false)
		time.Sleep(10 * time.Second)
		s.holds(s.moved(), "the session has not moved")
	})
}

func TestASessionDoesNotReturnToANodeThatConfirmsNothing(t *testing.T) {
	playWithNeighbour(t, func(s *scene) {
		s.a.say(&kestrelv1.RenewResponse{MoveTo: []string{"b:1"}})
		s.a.locked(func() { s.a.readable, s.a.confirming, s.a.opened = true, nil, nil })
		for range 300 {
			time.Sleep(100 * time.Millisecond)
			s.a.locked(func() { s.holds(s.a.opened == nil || s.a.opened.Guest, "the session went back") })
		}
		s.told()
	})
}

func TestAStandbyLeavesANodeThatConfirmsNothing(t *testing.T) {
	play(t, client.Controller{Pool: "p", Capacity: 1}, []string{"a:1", "b:1"}, func(s *scene) {
		time.Sleep(time.Second)
		s.holds(!s.moved(), "the session has moved already")
		s.a.confirm()
		time.Sleep(5 * time.Second)
		s.holds(s.moved(), "the session has not moved")
	})
}

func TestSilentNeighboursDoNotHoldUpOneThatWorks(t *testing.T) {
	playBehind(t, []string{"a:1"}, nil, func(s *scene) {
		s.inherit()
		s.a.say(&kestrelv1.RenewResponse{Neighbours: []string{"dark:1", "dark:2", "dark:3", "b:1"}})
		s.a.hangFor(5 * time.Second)
		s.holds(s.moved(), "the session has not moved")
		s.told()
	})
}

// The node has stumbled, so the session is slow to leave it, and the neighbour's connection is the last to be ready.
func TestAFrozenNodeWhoseConnectionIsReadyHoldsUpNoMove(t *testing.T) {
	var frozen atomic.Bool
	playThrough(t, client.Controller{}, []string{"a:1", "b:1"}, func(ctx context.Context, addr string, dial dialer) (net.Conn, error) {
		if addr == "b:1" {
			time.Sleep(200 * time.Millisecond)
			return dial(ctx, addr)
		}
		conn, err := dial(ctx, addr)
		return unreadConn{conn, &frozen}, err
	}, func(s *scene) {
		s.inherit()
		s.a.hangFor(time.Second)
		frozen.Store(true)
		time.Sleep(5 * time.Second)
		s.holds(s.moved(), "the session has not moved in the time for which it is renewed elsewhere")
		time.Sleep(5 * time.Second)
		s.told()
	})
}

// unreadConn leads to a node that may be frozen for good.
type unreadConn struct {
	net.Conn
	frozen *atomic.Bool
}

func (c unreadConn) Write(data []byte) (int, error) {
	if c.frozen.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestASessionWhoseWritesDoNotReachItsNodeSaysSo(t *testing.T) {
	for _, holed := range []bool{false, true} {
		var hole atomic.Bool
		playBehind(t, []string{"a:1"}, &hole, func(s *scene) {
			lease := s.inherit()
			hole.Store(holed)
			defer hole.Store(false)
			// Without the hole the node has the write, and the cell is just slow.
			putAsync(lease, strings.Repeat("x", 4<<10))
			time.Sleep(4 * time.Second)
			s.a.locked(func() { s.holds(s.a.stalled == holed, "stalled is %v", s.a.stalled) })

			hole.Store(false)
			s.a.next().succeed(4)
			time.Sleep(time.Second)
			s.a.locked(func() { s.holds(!s.a.stalled, "the session is still stalled") })
		})
	}
}

func TestAWriteThatIsGivenUpAtOnceStillShowsAStall(t *testing.T) {
	for _, c := range []struct {
		addrs, holed   []string
		stalled, moved bool
	}{
		{addrs: []string{"a:1"}},
		{addrs: []string{"a:1"}, holed: []string{"a:1"}, stalled: true},
		{addrs: []string{"a:1", "b:1"}, holed: []string{"a:1"}, moved: true},
		{addrs: []string{"a:1", "b:1"}, holed: []string{"a:1", "b:1"}, stalled: true, moved: true},
	} {
		for _, deadline := range []time.Duration{time.Millisecond, 800 * time.Millisecond} {
			playThrough(t, client.Controller{}, c.addrs, func(ctx context.Context, addr string, dial dialer) (net.Conn, error) {
				conn, err := dial(ctx, addr)
				if slices.Contains(c.holed, addr) {
					conn = &cloggedConn{Conn: conn}
				}
				return conn, err
			}, func(s *scene) {
				lease := s.inherit()
				time.Sleep(time.Minute + limits.RenewalPeriod/4)
				ctx, cancel := context.WithTimeout(s.Context(), deadline)
				defer cancel()
				_, err := lease.Put(ctx, make([]byte, 4<<10))
				s.is(err, client.ErrUnknown)
				time.Sleep(5 * time.Second)
				s.holds(s.moved() == c.moved, "%+v, %v: moved is %v", c, deadline, !c.moved)
				node := map[bool]*scriptedNode{false: s.a, true: s.b}[c.moved]
				// A failover may take the longest TTL.
				for range 8 {
					node.locked(func() { s.holds(node.stalled == c.stalled, "%+v, %v: stalled is %v", c, deadline, node.stalled) })
					time.Sleep(time.Second)
				}
			})
		}
	}
}

func TestBlipsHideAStallOnlyUntilAFailoverIsDue(t *testing.T) {
	for ttl, due := range map[time.Duration]time.Duration{0: 8 * time.Second, 5 * time.Second: 6 * time.Second, 7 * time.Second: 4 * time.Second} {
		for _, holed := range []bool{false, true} {
			playThrough(t, client.Controller{TTL: ttl}, []string{"a:1"}, func(ctx context.Context, addr string, dial dialer) (net.Conn, error) {
				conn, err := dial(ctx, addr)
				if holed {
					conn = &cloggedConn{Conn: conn}
				}
				return conn, err
			}, func(s *scene) {
				putAsync(s.inherit(), strings.Repeat("x", 4<<10))
				for passed := 2 * time.Second; passed < limits.RequestTimeout; passed += 2 * time.Second {
					s.a.hangFor(time.Second)
					s.a.locked(func() {
						s.holds(s.a.stalled == (holed && passed >= due), "with a TTL of %v, stalled is %v after %v", ttl, s.a.stalled, passed)
					})
				}
			})
		}
	}
}

// cloggedConn passes nothing on from its first large packet.
type cloggedConn struct {
	net.Conn
	clogged bool
}

func (c *cloggedConn) Write(data []byte) (int, error) {
	if c.clogged = c.clogged || len(data) > 1000; c.clogged {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestAStallOutlastsTheNodeThatWasBeingProbed(t *testing.T) {
	// Which of the session's streams notices first is a race.
	for range 20 {
		playThrough(t, client.Controller{}, []string{"a:1"}, func(ctx context.Context, addr string, dial dialer) (net.Conn, error) {
			conn, err := dial(ctx, addr)
			return &cloggedConn{Conn: conn}, err
		}, func(s *scene) {
			putAsync(s.inherit(), strings.Repeat("x", 4<<10))
			time.Sleep(4500 * time.Millisecond)
			s.a.restart()
			for range 15 {
				time.Sleep(limits.RenewalPeriod)
				s.a.locked(func() { s.holds(s.a.stalled, "the stall was forgotten") })
			}
		})
	}
}

func TestASessionWhoseGrantDoesNotReachItSaysSo(t *testing.T) {
	for _, holed := range []bool{false, true} {
		var hole atomic.Bool
		playThrough(t, client.Controller{}, []string{"a:1"}, func(ctx context.Context, addr string, dial dialer) (net.Conn, error) {
			conn, err := dial(ctx, addr)
			return &deafConn{Conn: conn, hole: &hole}, err
		}, func(s *scene) {
			hole.Store(holed)
			// Without the hole the event is only late.
			s.a.confirm(&kestrelv1.Confirmation{Cell: 1, Attachment: 10, Sent: 1})
			grant := &kestrelv1.SessionEvent{Grant: &kestrelv1.Grant{Key: key, Fence: 7, Value: make([]byte, 4<<10)}}
			if holed {
				s.a.push(at(1, 10, 1), grant)
			}
			time.Sleep(4500 * time.Millisecond)
			var during, after bool
			s.a.locked(func() { during = s.a.stalled })

			if hole.Store(false); !holed {
				s.a.push(at(1, 10, 1), grant)
			}
			time.Sleep(time.Second)
			s.a.locked(func() { after = s.a.stalled })
			s.holds(during == holed && !after, "stalled was %v, and then %v", during, after)
		})
	}
}

func TestAStandbyThatMissedItsGrantIsStalledUntilALargePacketCrosses(t *testing.T) {
	var hole atomic.Bool
	playThrough(t, client.Controller{Pool: "pool", Capacity: 1, Work: func(context.Context, *client.Lease) {}}, []string{"a:1"},
		func(ctx context.Context, addr string, dial dialer) (net.Conn, error) {
			conn, err := dial(ctx, addr)
			return &deafConn{Conn: conn, hole: &hole}, err
		}, func(s *scene) {
			hole.Store(true)
			s.a.confirm(&kestrelv1.Confirmation{Cell: 1, Attachment: 10, Sent: 1})
			s.a.push(at(1, 10, 1), &kestrelv1.SessionEvent{Grant: &kestrelv1.Grant{Key: key, Fence: 7, Value: make([]byte, 4<<10)}})
			time.Sleep(7 * time.Second)
			// The cell has given up on it, and it stands by again. Small packets pass on each new connection.
			s.a.confirm(&kestrelv1.Confirmation{Cell: 1, Attachment: 11})
			var forgot, after bool
			for range 300 {
				time.Sleep(limits.RenewalPeriod)
				s.a.locked(func() { forgot = forgot || !s.a.stalled })
			}
			hole.Store(false)
			time.Sleep(3 * time.Second)
			s.a.locked(func() { after = s.a.stalled })
			s.holds(!forgot && !after, "the stall was forgotten: %v; it outlasted the fault: %v", forgot, after)
		})
}

func TestASessionWhoseLinksKeepBreakingBeforeItsGrantSaysSo(t *testing.T) {
	playAlone(t, func(s *scene) {
		s.a.confirm(&kestrelv1.Confirmation{Cell: 1, Attachment: 10, Sent: 1})
		for range 4 {
			time.Sleep(600 * time.Millisecond)
			s.a.restart()
		}
		var during, after bool
		time.Sleep(600 * time.Millisecond)
		s.a.locked(func() { during = s.a.stalled })
		s.inherit()
		time.Sleep(time.Second)
		s.a.locked(func() { after = s.a.stalled })
		s.holds(during && !after, "stalled was %v, and then %v", during, after)
	})
}

// deafConn holds up a large packet on its way in, and all behind it.
type deafConn struct {
	net.Conn
	hole   *atomic.Bool
	closed atomic.Bool
}

func (c *deafConn) Close() error {
	c.closed.Store(true)
	return c.Conn.Close()
}

func (c *deafConn) Read(buffer []byte) (int, error) {
	n, err := c.Conn.Read(buffer)
	for c.hole.Load() && n > 1000 {
		if c.closed.Load() {
			return 0, net.ErrClosed
		}
		time.Sleep(10 * time.Millisecond)
	}
	return n, err
}

// playBehind plays with addresses that never answer, and a hole that holds up large packets and all behind them.
func playBehind(t *testing.T, addrs []string, hole *atomic.Bool, script func(*scene)) {
	playThrough(t, client.Controller{}, addrs, func(ctx context.Context, addr string, dial dialer) (net.Conn, error) {
		if strings.HasPrefix(addr, "dark") {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		conn, err := dial(ctx, addr)
		return holedConn{conn, hole}, err
	}, script)
}

type holedConn struct {
	net.Conn
	hole *atomic.Bool
}

func (c holedConn) Write(data []byte) (int, error) {
	for c.hole != nil && c.hole.Load() && len(data) > 1000 {
		time.Sleep(10 * time.Millisecond)
	}
	return c.Conn.Write(data)
}

// The node is invited to a handoff, and attaches the session to that cell, as the session leaves it.
func TestAnAttachmentThatTheLastNodeMadeIsCarriedToTheNext(t *testing.T) {
	for _, takes := range []time.Duration{time.Second, 12 * time.Second} {
		playWithNeighbour(t, func(s *scene) {
			s.a.say(&kestrelv1.RenewResponse{MoveTo: []string{"b:1"}})
			time.Sleep(takes)
			s.a.confirm(&kestrelv1.Confirmation{Cell: 1, Attachment: 10}, &kestrelv1.Confirmation{Cell: 2, Attachment: 20})
			time.Sleep(time.Second)
			s.holds(s.moved() && len(s.b.opened.Cursors) == 2, "b was opened with %v", s.b.opened)
			s.told()
		})
	}
}

func TestTheLastNodeGetsFewerRenewalsAndThenNone(t *testing.T) {
	playWithNeighbour(t, func(s *scene) {
		s.a.say(&kestrelv1.RenewResponse{MoveTo: []string{"b:1"}})
		renewalsIn := func(length time.Duration) (count int) {
			s.a.locked(func() { count = -s.a.renewals })
			time.Sleep(length)
			s.a.locked(func() { count += s.a.renewals })
			return count
		}
		first, then, last := renewalsIn(5100*time.Millisecond), renewalsIn(9*time.Second), renewalsIn(time.Minute)
		s.holds(first <= 26 && 14 <= then && then <= 15 && last == 0, "it got %d, %d and %d renewals", first, then, last)
		s.told()
	})
}

func TestAnAttachmentFromALateAnswerIsCarriedToTheNextNode(t *testing.T) {
	playWithNeighbour(t, func(s *scene) {
		start(func() error { _, err := s.session.TryAcquire(s.Context(), "other/key"); return err })
		inFlight := s.a.next()
		s.a.say(&kestrelv1.RenewResponse{MoveTo: []string{"b:1"}})
		time.Sleep(time.Second)
		inFlight.answer(&kestrelv1.OperationResult{Acquire: &kestrelv1.AcquireResponse{
			Cursor: at(2, 20, 0), Fresh: true, Grant: &kestrelv1.Grant{Key: "other/key", Fence: 9},
		}})
		time.Sleep(time.Second)
		s.holds(s.moved() && len(s.b.opened.Cursors) == 2, "b was opened with %v", s.b.opened)
	})
}

func TestADeadCellDoesNotDelayTheEscapeOfALeaseInAnother(t *testing.T) {
	play(t, client.Controller{Pool: "p", Capacity: 1}, []string{"a:1", "b:1"}, func(s *scene) {
		s.a.push(at(2, 10, 1), bundled(key, 7, 0, false))
		time.Sleep(limits.RenewalPeriod)
		s.a.locked(func() { s.a.blocked, s.a.blockedCells = true, []uint64{1, 2} })
		s.b.locked(func() { s.b.readable, s.b.cutCell = true, 1 })
		time.Sleep(limits.RenewalPeriod + 100*time.Millisecond)
		s.holds(s.moved(), "the session has not moved")
	})
}

// Cell 1 has most of the records, and confirms nothing. The session has tried it in vain for some time when cell 2 is blocked too.
func TestRecordsInADeadCellDoNotDelayTheEscapeOfALeaseInAnother(t *testing.T) {
	for _, deadFor := range []time.Duration{0, 100 * time.Millisecond, 2 * time.Second, 20 * time.Second} {
		playWithNeighbour(t, func(s *scene) {
			for i := range uint64(20) {
				s.a.push(at(1, 10, i+1), bundled(fmt.Sprint("dead/", i), 7, 0, false))
			}
			s.a.push(at(2, 20, 1), bundled("lives/key", 7, 0, false))
			for _, n := range []*scriptedNode{s.a, s.b} {
				n.confirm(&kestrelv1.Confirmation{Cell: 2, Attachment: 20})
				n.locked(func() { n.readable, n.hangs, n.cutCell, n.homes = true, true, 1, map[string]uint64{"lives": 2} })
			}
			time.Sleep(4 * time.Second)
			s.a.locked(func() { s.a.blocked, s.a.blockedCells = true, []uint64{1} })
			time.Sleep(deadFor)
			s.a.locked(func() { s.a.readable, s.a.blockedCells = false, []uint64{1, 2} })
			time.Sleep(1200 * time.Millisecond)
			s.holds(s.moved(), "the cell was blocked %v earlier, and the session has not moved", deadFor)
		})
	}
}
