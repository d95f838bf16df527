package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/permit"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// These scripts lead up to an expiry. The model checks at each step that nobody believes in a lease that has ended.

// The owner attaches after the voter's checkpoint. Its node then gets no touch through, and keeps its sponsors.
func TestAVoterThatReplaysALongLogKeepsItsPermits(t *testing.T) {
	for _, voter := range []string{"A1", "D1"} {
		fleet := plainShape()
		fleet.checkpointBytes = 1 << 20
		scriptIn(t, fleet, 1, func(s scene) {
			s.longLogs = true
			owner, _ := s.owner("E2", 0)
			waiter := s.waiter("C2")
			s.clog(owner.site, time.Minute)
			s.restart(s.byName[voter])
			s.take(waiter)
		})
	}
}

func (s scene) restart(sites ...*site) {
	for _, each := range sites {
		each.resign()
	}
	s.runFor(300 * time.Millisecond)
	for _, each := range sites {
		each.crash()
		each.start()
	}
}

func TestAFrozenNodeConfirmsNothingPastItsPermit(t *testing.T) {
	for _, clockless := range []bool{false, true} {
		for _, keepsSponsors := range []bool{true, false} {
			t.Run("", func(t *testing.T) {
				script(t, func(s scene) {
					s.clockless = clockless
					owner, _ := s.owner("E2", 5*time.Second)
					waiter := s.waiter("C2")
					owner.site.sponsorless = !keepsSponsors
					require.False(t, s.runUntil(15*time.Second, func() bool { return !owner.holds(key) }), "the owner is in doubt")
					s.clog(owner.site, time.Minute)
					owner.site.freeze(3 * time.Second)
					s.take(waiter)
					s.runFor(5 * time.Second)
				})
			})
		}
	}
}

// The way is slower after the freeze, so the node's quickest touch is from before it.
func TestAThawedNodeDatesNoTouchTooEarly(t *testing.T) {
	for _, clockless := range []bool{false, true} {
		script(t, func(s scene) {
			s.clockless = clockless
			node := s.byName["E2"]
			earlier := s.addController(node, &wire.Controller{Name: "earlier", Pool: "pool"}, 1)
			s.runFor(7 * time.Second)
			earlier.die()
			node.freeze(15 * time.Second)
			node.linkDelay = 150 * time.Millisecond
			s.runFor(17 * time.Second)
			owner, _ := s.owner(node.name, 0)
			s.waiter("C2")
			require.False(t, s.runUntil(20*time.Second, func() bool { return !owner.holds(key) }))
		})
	}
}

func TestAnOwnerWithoutAClockOrSponsorsStaysConfirmed(t *testing.T) {
	for _, ttl := range []time.Duration{limits.MinimumTTL, limits.DefaultTTL} {
		script(t, func(s scene) {
			s.clockless = true
			s.byName["B2"].sponsorless = true
			s.byName["B2"].linkDelay = 125 * time.Millisecond
			owner, _ := s.owner("B2", ttl)
			require.False(t, s.runUntil(30*time.Second, func() bool { return !owner.holds(key) }))
		})
	}
}

// The owner has heard of the move, and has nothing else in the old cell. It believes until the deadline that it had.
func TestAHomeTakesAlongTheBeliefOfAnOwnerThatHasDetached(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		fleet := plainShape()
		fleet.checkpointBytes = 1
		scriptIn(t, fleet, 1, func(s scene) {
			owner, _ := s.owner("D2", limits.MaximumTTL)
			waiter := s.waiter("C2")
			s.runFor(5 * time.Second)
			home, k := homeOf(key), &owner.links[0]
			s.operator.driving[home] = true
			s.operator.freeze(home)
			s.await(3*time.Second, "the news of the move", func() bool { return owner.holding(key).moving })
			require.Equal(t, wire.Code_OK, s.outcome(func() *operation {
				detach := &wire.Detach{Attachment: k.attachment, IfIdle: true, Delivered: k.position}
				op := &operation{body: &wire.Operation{Session: owner.session, Kind: &wire.Operation_Detach{Detach: detach}}}
				owner.submit(op)
				return op
			}))
			owner.site.crash()
			if restarts {
				s.runFor(time.Second)
				s.restart(s.cell.voters()...)
			}
			delete(s.operator.driving, home)
			s.await(time.Minute, "the waiter's turn", func() bool { return waiter.holds(key) })
		})
	}
}

func TestPromisesHoldWhileNodesFreeze(t *testing.T) {
	eachSeed(*firstSeed, max(*seedCount/4, 1), func(seed uint64) bool {
		w := newWorld(seed, story(t))
		w.shape = w.drawShape()
		w.ttls[0] = 5 * time.Second
		w.freezes, w.longLogs, w.clockless = true, true, seed%2 == 0
		if err := w.playAtRandom(w.found).Err; err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
		return true
	})
}

func TestASessionOutlivesAnEarlierOneWithItsToken(t *testing.T) {
	script(t, func(s scene) {
		first := s.addController(s.byName["B2"], &wire.Controller{Name: "owner"}, 0)
		first.opening = 1
		first.acquire("a/2", false, "")
		s.runFor(20 * time.Second)
		first.die()
		s.counts.Sessions--
		second := s.addController(first.site, first.spec, 0)
		second.opening = 2
		h := s.take(second)
		s.waiter("C2")
		crash := &wire.Detach{Attachment: first.links[0].attachment, Crashed: true, Openings: new(uint64(1))}
		s.operator.submit(&operation{body: &wire.Operation{Session: first.session, Opening: first.opening, Kind: &wire.Operation_Detach{Detach: crash}}})
		s.runFor(15 * time.Second)
		s.keeps(second, h)
	})
}

func TestARevokedOwnerThatHearsNothingFromItsCellBelievesForOneTTL(t *testing.T) {
	script(t, func(s scene) {
		owner, _ := s.owner("D2", 0)
		s.clog(owner.site, time.Minute)
		s.revokeByForce()
		s.runFor(limits.DefaultTTL)
		require.False(t, s.runUntil(15*time.Second, func() bool { return owner.holds(key) }))
	})
}

// A known issue. No message reaches the node.
func TestARevokedOwnerWithoutSponsorsStillBelievesForItsPermit(t *testing.T) {
	script(t, func(s scene) {
		owner, _ := s.owner("D2", 0)
		owner.site.sponsorless = true
		s.runFor(15 * time.Second)
		s.clog(owner.site, time.Minute)
		s.revokeByForce()
		took := s.await(permit.Longest, "the owner's doubt", func() bool { return !owner.holds(key) })
		require.Greater(t, took, limits.DefaultTTL, "the known issue is gone")
	})
}

func (s scene) revokeByForce() {
	require.Equal(s.t, wire.Code_OK, s.outcome(func() *operation {
		op := &operation{body: &wire.Operation{Kind: &wire.Operation_Revoke{Revoke: &wire.Revoke{Key: key, Force: true}}}, home: homeOf(key)}
		s.operator.submit(op)
		return op
	}))
}

// freezeWithAWaitingOwner has an owner that gives no clock, and renews no more until its node answers.
func freezeWithAWaitingOwner(t *testing.T, fault func(s scene, node *site)) rule {
	return brokenBy(t, func(s scene) {
		s.clockless = true
		owner, _ := s.owner("E2", 5*time.Second)
		waiter := s.waiter("C2")
		fault(s, owner.site)
		s.clog(owner.site, time.Minute)
		owner.site.freeze(3 * time.Second)
		owner.pause(3 * time.Second)
		s.take(waiter)
		s.runFor(5 * time.Second)
	})
}

func TestSponsorsTimeAnOwnerThatWaitsForItsFrozenNode(t *testing.T) {
	for _, delay := range []time.Duration{0, time.Second} {
		require.Zero(t, freezeWithAWaitingOwner(t, func(s scene, node *site) { s.after(time.Second, func() { node.linkDelay = delay }) }))
	}
}

// A known issue. Nothing but the node's own clock is left.
func TestWithoutSponsorsAnOwnerThatWaitsForItsFrozenNodeStillBelieves(t *testing.T) {
	broken := freezeWithAWaitingOwner(t, func(s scene, node *site) {
		node.sponsorless = true
		s.runFor(15 * time.Second)
	})
	require.Equal(t, oneBeliever, broken, "the known issue is gone")
}
