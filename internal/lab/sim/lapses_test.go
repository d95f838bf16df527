package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

func resizable() shape {
	fleet := plainShape()
	fleet.resizes = true
	return fleet
}

// keepDying has an owner of some other record die at once, and then one every 4 s.
func (s scene) keepDying(site string) {
	var owners []*controller
	for i, name := range keys[1:] {
		owner := s.addController(s.byName[site], &wire.Controller{Name: fmt.Sprint("dying", i), TtlMs: uint32(limits.MaximumTTL.Milliseconds())}, 0)
		owner.acquire(name, true, "")
		s.await(5*time.Second, "a lease", func() bool { return owner.holds(name) })
		owners = append(owners, owner)
	}
	for i, owner := range owners {
		s.after(time.Duration(i)*4*time.Second, owner.die)
	}
}

// Some owner is always unheard.
func TestChangeOfVotersAmidDeathsDelaysNoFailover(t *testing.T) {
	for name, test := range map[string]struct{ away, desired []string }{
		"a smaller quorum":          {nil, []string{"A1", "B1", "C1"}},
		"a newcomer that is needed": {[]string{"C1", "D1"}, []string{"A1", "B1", "C1", "D1", "E2"}},
	} {
		t.Run(name, func(t *testing.T) {
			for diesAfter := time.Second; diesAfter <= 11*time.Second; diesAfter += time.Second {
				scriptIn(t, resizable(), 1, func(s scene) {
					owner, _ := s.owner("B2", limits.MaximumTTL)
					waiter := s.waiter("A2")
					s.network.split(s.at(test.away...), s.sites)
					s.runFor(2 * time.Second)
					s.keepDying("B2")
					s.runFor(time.Second)
					s.operator.desire(0, test.desired)
					s.runFor(diesAfter)
					owner.die()
					s.await(grantWithin, "the waiter's turn", func() bool { return waiter.holds(key) })
					s.await(3*time.Second, "the change", func() bool { return !slices.Contains(s.cell.voters(), s.byName["E1"]) })
				})
			}
		})
	}
}

func TestAMoveLongAfterADeathDelaysNoFailover(t *testing.T) {
	for silence := time.Second; silence < limits.MaximumTTL; silence += time.Second {
		script(t, func(s scene) {
			owner, _ := s.owner("B2", limits.MaximumTTL)
			waiter := s.waiter("C2")
			owner.die()
			s.after(silence, func() { s.operator.freeze(homeOf(key)) })
			s.await(grantWithin, "the waiter's turn", func() bool { return waiter.holds(key) })
			s.await(5*time.Second, "the move", func() bool { return s.counts.Moves > 0 })
		})
	}
}

// The owner lives. It is warned of, is confirmed again for a moment or not at all, and is then cut off for good.
func TestALapsingOwnerHasStoppedBelievingWhenItsHeirBegins(t *testing.T) {
	for name, change := range map[string]func(scene){
		"a move":           func(s scene) { s.operator.freeze(homeOf(key)) },
		"a smaller quorum": func(s scene) { s.operator.desire(0, []string{"A1", "B1", "C1"}) },
	} {
		t.Run(name, func(t *testing.T) {
			for back := time.Duration(0); back <= 2*time.Second; back += 200 * time.Millisecond {
				scriptIn(t, resizable(), 1, func(s scene) {
					far := s.byName["D2"]
					owner, _ := s.owner(far.name, limits.MaximumTTL)
					waiter := s.waiter("C2")
					s.network.split([]*site{far}, s.except(far))
					s.runFor(5 * time.Second)
					s.network.heal()
					s.runFor(back)
					s.network.split([]*site{far}, s.except(far))
					change(s)
					s.await(grantWithin, "the waiter's turn", func() bool { return waiter.holds(key) })
					require.False(t, owner.holds(key))
				})
			}
		})
	}
}

// The owner goes on renewing, and follows its home to each new cell.
func TestMovesGiveNoTimeToAnOwnerThatSaysItIsCutOff(t *testing.T) {
	for after := time.Duration(0); after < 4*time.Second; after += 500 * time.Millisecond {
		script(t, func(s scene) {
			owner, _ := s.owner("B2", limits.DefaultTTL)
			waiter := s.waiter("C2")
			owner.stalled = true
			for at := after; at < 9*time.Second; at += 3 * time.Second {
				s.after(at, func() { s.operator.freeze(homeOf(key)) })
			}
			s.await(11500*time.Millisecond, "the waiter's turn", func() bool { return waiter.holds(key) })
		})
	}
}

// A known issue. Voters that all restart cannot know when they last vouched for the owner, and so wait a whole TTL.
func TestAPowerCutStillTakesALongTTLPastTheBound(t *testing.T) {
	script(t, func(s scene) {
		owner, _ := s.owner("B2", limits.MaximumTTL)
		waiter := s.waiter("C2")
		owner.stalled = true
		cut := s.now
		s.runFor(4500 * time.Millisecond)
		s.powerCut(s.cell.voters()...)
		s.await(grantWithin, "the waiter's turn", func() bool { return waiter.holds(key) })
		require.Greater(t, s.now-cut, grantWithin)
	})
}

// Each outage is shorter than the TTL.
func TestTwoOutagesInARowEvictNoLongTTL(t *testing.T) {
	evictions := func(seed uint64, between time.Duration) (count int) {
		for phase := time.Duration(0); phase < time.Second; phase += 20 * time.Millisecond {
			scriptIn(t, plainShape(), seed, func(s scene) {
				far := s.byName["D2"]
				s.owner(far.name, limits.MaximumTTL)
				s.runFor(phase)
				for range 2 {
					s.network.split([]*site{far}, s.except(far))
					s.runFor(7 * time.Second)
					s.network.heal()
					s.runFor(between)
				}
				count += s.counts.Expiries
			})
		}
		return count
	}
	require.Zero(t, evictions(1, 600*time.Millisecond))
	// A known issue: a ping, a stale touch and a fresh one take about half a second, and which phases then fail depends on
	// every datagram's jitter. So the edge is held where release 0.7.0 had it, over 750 runs.
	const evictionsOf070 = 159
	atTheEdge := 0
	for seed := range uint64(5) {
		for _, between := range []time.Duration{500, 600, 700} {
			atTheEdge += evictions(seed+1, between*time.Millisecond)
		}
	}
	require.LessOrEqual(t, atTheEdge, evictionsOf070)
	require.Positive(t, evictions(1, 200*time.Millisecond), "the known issue is gone: demand none")
}
