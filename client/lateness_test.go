package client_test

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/shared/limits"
)

// counts returns how many openings and renewals a node gets while something runs.
func (n *scriptedNode) counts(during func()) (openings, renewals int) {
	n.locked(func() { openings, renewals = -n.openings, -n.renewals })
	during()
	n.locked(func() { openings, renewals = openings+n.openings, renewals+n.renewals })
	return openings, renewals
}

func TestWhereAllNodesAreLateEachIsAskedOnce(t *testing.T) {
	for name, slow := range map[string]func(*scriptedNode){
		"silent":       func(n *scriptedNode) { n.hung = true },
		"slow to open": func(n *scriptedNode) { n.hung, n.openTakes = true, 3*time.Second },
		"unconfirmed":  func(n *scriptedNode) { n.confirming = nil },
	} {
		playWithNeighbour(t, func(s *scene) {
			s.a.locked(func() { slow(s.a) })
			s.b.locked(func() { slow(s.b) })
			var atOther int
			atOwn, _ := s.a.counts(func() { atOther, _ = s.b.counts(func() { time.Sleep(time.Minute) }) })
			s.holds(atOwn == 0 && atOther == 1 && !s.moved(), "%s: %d openings at the own node, and %d at the other", name, atOwn, atOther)
		})
	}
}

func TestASilentNodeIsLeftEvenForASlowOne(t *testing.T) {
	playWithNeighbour(t, func(s *scene) {
		s.b.locked(func() { s.b.onlySlow = true })
		s.a.locked(func() { s.a.hung = true })
		time.Sleep(4 * time.Second)
		s.holds(!s.moved(), "the session has hurried to a node that is short of time")
		time.Sleep(1500 * time.Millisecond)
		s.holds(s.moved(), "the session has not moved")
		s.told()
	})
}

func TestANodeWithGraceIsAskedLessAndWaitedFor(t *testing.T) {
	const grace = 3 * time.Second
	playWithNeighbour(t, func(s *scene) {
		s.a.locked(func() { s.a.grace = grace })
		time.Sleep(time.Second + limits.RenewalPeriod/2)
		_, renewals := s.a.counts(func() { time.Sleep(10 * time.Second) })
		s.holds(renewals == 25, "the node got %d renewals", renewals)
		s.told()

		s.a.locked(func() { s.a.hung = true })
		early, _ := s.b.counts(func() { time.Sleep(grace) })
		_, later := s.b.counts(func() { time.Sleep(time.Second) })
		s.holds(early == 0 && later > 0, "the neighbour had %d openings within the grace, and %d renewals after it", early, later)
	})
}

// Sponsors allow a TTL more than the grace, and a guest vouches for its node for 5 s.
func TestAGraceLeavesTimeToPassTwoFrozenNeighbours(t *testing.T) {
	frozen := func(ctx context.Context, addr string, dial dialer) (net.Conn, error) {
		if strings.HasPrefix(addr, "frozen:") {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return dial(ctx, addr)
	}
	for _, grace := range []time.Duration{0, 300 * time.Millisecond, time.Second, 3 * time.Second, 4300 * time.Millisecond} {
		playThrough(t, client.Controller{}, []string{"a:1", "frozen:1", "frozen:2", "b:1"}, frozen, func(s *scene) {
			s.inherit()
			s.a.locked(func() { s.a.grace, s.a.onlySlow = grace, true })
			time.Sleep(time.Second)
			s.a.locked(func() { s.a.hung = true })
			_, renewals := s.b.counts(func() { time.Sleep(min(grace, 3*time.Second) + 1300*time.Millisecond) })
			s.holds(renewals > 0, "with a grace of %v, the working neighbour had no renewal in time", grace)
		})
	}
}

func TestASlowNeighbourThatRunsKeepsItsHeadStart(t *testing.T) {
	var calledNext atomic.Bool
	network := func(ctx context.Context, addr string, dial dialer) (net.Conn, error) {
		if addr == "next:1" {
			calledNext.Store(true)
			<-ctx.Done()
			return nil, ctx.Err()
		}
		// The neighbour's greeting is its sign of life.
		time.Sleep(100 * time.Millisecond)
		return dial(ctx, addr)
	}
	playThrough(t, client.Controller{}, []string{"a:1", "b:1", "next:1"}, network, func(s *scene) {
		s.inherit()
		s.a.locked(func() { s.a.onlySlow = true })
		s.b.locked(func() { s.b.openTakes = 400 * time.Millisecond })
		time.Sleep(time.Second)
		s.a.hangFor(2 * time.Second)
		s.b.locked(func() { s.holds(s.b.renewed > 0 && !calledNext.Load(), "the first neighbour was passed over") })
	})
}

func TestALateFirstNodeIsTriedNoMoreThanOneThatRefuses(t *testing.T) {
	for name, fault := range map[string]func(*scriptedNode){
		"refuses reads":   func(*scriptedNode) {},
		"late with reads": func(n *scriptedNode) { n.hangs = true },
		"late to confirm": func(n *scriptedNode) { n.readable, n.hung = true, true },
	} {
		playAlone(t, func(s *scene) {
			s.a.locked(func() { fault(s.a) })
			s.a.say(&kestrelv1.RenewResponse{MoveTo: []string{"b:1"}})
			time.Sleep(20 * time.Second)
			s.a.locked(func() { s.a.trials = 0 })
			openings, _ := s.a.counts(func() { time.Sleep(2 * time.Minute) })
			s.a.locked(func() {
				s.holds(openings+s.a.trials <= 120, "%s: %d openings and %d other calls", name, openings, s.a.trials)
				s.a.readable, s.a.hung = true, false
			})
			time.Sleep(14 * time.Second)
			s.a.locked(func() { s.holds(!s.a.opened.Guest, "%s: the session has not returned", name) })
		})
	}
}

func TestABacklogOfReadsWaitsAtTheClientOnlyWhileItsNodeIsSwamped(t *testing.T) {
	// Those of the first 1.5 s pass, and then one in each 1.5 s.
	const reads, passing = 300, 16 + 19
	for _, swamped := range []bool{false, true} {
		playAlone(t, func(s *scene) {
			s.a.locked(func() { s.a.onlySlow, s.a.hangs = swamped, true })
			var outcomes []<-chan error
			for range reads {
				time.Sleep(100 * time.Millisecond)
				outcomes = append(outcomes, start(func() error {
					_, err := s.client.Get(s.Context(), key)
					return err
				}))
			}
			s.a.locked(func() {
				s.holds(swamped && s.a.trials <= passing || !swamped && s.a.trials == reads, "swamped: %v, and %d reads came", swamped, s.a.trials)
				s.a.onlySlow, s.a.readable = false, true
			})
			s.is(<-outcomes[reads/3], client.ErrRefused)
			if swamped {
				s.is(<-outcomes[reads-1], nil)
			}
			time.Sleep(limits.RequestTimeout)
		})
	}
}

func TestASwampedNodeThatAnswersSomeReadsInTimeGetsAll(t *testing.T) {
	playAlone(t, func(s *scene) {
		s.a.locked(func() {
			s.a.onlySlow, s.a.readable, s.a.hangs = true, true, true
			s.a.cutCell, s.a.homes = 2, map[string]uint64{"dead": 2}
		})
		for range 100 {
			time.Sleep(100 * time.Millisecond)
			go func() { _, _ = s.client.Get(s.Context(), "dead/key") }()
			began := time.Now()
			_, err := s.client.Get(s.Context(), key)
			s.holds(err == nil && time.Since(began) == 0, "a read took %v: %v", time.Since(began), err)
		}
		time.Sleep(limits.RequestTimeout)
	})
}
