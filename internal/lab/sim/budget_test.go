package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// These hold each part of a failover to its share of the 15 s. journal/budget-of-a-failover.md has the sums.

// slowestOf plays a scene from some seeds, and returns the longest of the times that it gives.
func slowestOf(t *testing.T, fleet shape, seeds uint64, play func(s scene) time.Duration) time.Duration {
	var times []time.Duration
	for seed := range seeds {
		scriptIn(t, fleet, seed, func(s scene) { times = append(times, play(s)) })
	}
	slices.Sort(times)
	t.Logf("the median took %v, and the slowest %v", times[len(times)/2], times[len(times)-3:])
	return times[len(times)-1]
}

// longestLossyLead is how long a region keeps the lead while it loses some of what it sends, or of what comes to it.
func longestLossyLead(t *testing.T, outward, inward float64) time.Duration {
	return slowestOf(t, threeRegions(), 60, func(s scene) time.Duration {
		s.owner("A2", 0)
		s.runFor(s.between(8*time.Second, 11*time.Second))
		for _, site := range s.region(0) {
			site.outwardLoss, site.inwardLoss = outward, inward
		}
		return s.await(time.Minute, "a leader elsewhere", func() bool { return s.cell.leader() != nil && s.cell.leader().region != 0 })
	})
}

// A new leader may serve for 6 s before it blames anyone.
const leaderWithin = 8500 * time.Millisecond

func TestALossyRegionSoonLosesTheLead(t *testing.T) {
	require.Less(t, longestLossyLead(t, 0.6, 0), leaderWithin)
	require.Less(t, longestLossyLead(t, 0, 0.6), leaderWithin)
}

// Such a leader hears few offers, and its neighbour hears nobody that should stand before it.
func TestARegionThatHardlyHearsSoonLosesTheLead(t *testing.T) {
	require.Less(t, longestLossyLead(t, 0, 0.9), leaderWithin)
}

func TestALeaderStaysWhenEveryLinkLosesALittle(t *testing.T) {
	scriptIn(t, threeRegions(), 1, func(s scene) {
		s.runFor(10 * time.Second)
		elections := s.counts.Elections
		s.loss = 0.03
		s.runFor(5 * time.Minute)
		require.Equal(t, elections, s.counts.Elections)
	})
}

// A replica sees a touch two syncs after it came, and the expiry takes two more. Its little pauses must add nothing.
func TestOnSlowDisksAndBusyMachinesACutOwnerGoesInFourSyncs(t *testing.T) {
	slowest := slowestOf(t, threeRegions(), 30, func(s scene) time.Duration {
		s.owner("C2", limits.MaximumTTL)
		waiter := s.waiter("B2")
		waiter.acquire("a/2", true, "")
		s.syncTime, s.steadySyncs = 3500*time.Millisecond, true
		s.lag = 40 * time.Millisecond
		s.runFor(s.between(12*time.Second, 19*time.Second))
		s.clog(s.byName["C2"], time.Minute)
		return s.await(time.Minute, "the waiter's turn", func() bool { return waiter.holds(key) })
	})
	require.Less(t, slowest, grantWithin)
}

// After the election a withdrawal is too late for a long TTL, and so are 4 s of the new leader's service.
func TestWithOneSlowDiskLeftInTheMajorityALongTTLLeavesAMargin(t *testing.T) {
	late := 0
	slowest := slowestOf(t, threeRegions(), 40, func(s scene) time.Duration {
		s.owner("A2", limits.MaximumTTL)
		waiter := s.waiter("B2")
		s.byName["C1"].syncDelay = 2500 * time.Millisecond
		s.runFor(s.between(6*time.Second, 9*time.Second))
		s.network.split(s.region(0), s.except(s.region(0)...))
		took := s.await(time.Minute, "the grant", func() bool { return waiter.holding(key) != nil })
		if took > 13*time.Second {
			late++
		}
		return took
	})
	require.Less(t, slowest, grantWithin)
	require.LessOrEqual(t, late, 2, "only the slowest of elections uses the margin")
}

// Waiters that no grant would reach then fail together, and within the owner's own TTL.
func TestTheWaitersOfAMissingOwnerAreCheckedOnceAndAheadOfItsExpiry(t *testing.T) {
	scriptIn(t, threeRegions(), 1, func(s scene) {
		owner, held := s.owner("A2", 5*time.Second)
		large := &wire.Mutation{Key: key, Fence: held.fence, Value: make([]byte, 4<<10)}
		require.Equal(t, wire.Code_OK, s.outcome(func() *operation { return owner.put(large, identity) }))
		first, second := s.waiter("B2"), s.waiter("C2")
		s.runFor(3 * time.Second)
		require.Zero(t, s.checks())
		owner.die()
		s.runFor(2 * time.Second)
		require.Equal(t, 1, s.checks())
		s.await(5*time.Second, "a waiter's turn", func() bool { return first.holds(key) || second.holds(key) })
		require.Equal(t, 1, s.checks())
	})
}

// checks counts the entries that have heirs checked.
func (s scene) checks() int {
	return len(s.proposals(func(command *wire.Command) bool { return len(command.CheckHeirsOf) > 0 }))
}

// The blip swallows the withdrawals, or has the voters ignore them.
func TestABlipAfterADeathDoesNotCostAWholePermit(t *testing.T) {
	slowest := slowestOf(t, threeRegions(), 20, func(s scene) time.Duration {
		owner, _ := s.owner("C2", 0)
		waiter := s.waiter("B2")
		s.runFor(s.between(8*time.Second, 11*time.Second))
		owner.die()
		s.after(s.between(0, 1400*time.Millisecond), func() {
			for region := range s.regions {
				s.after(1500*time.Millisecond, s.network.split(s.region(region), s.except(s.region(region)...)))
			}
		})
		return s.await(grantWithin, "the waiter's turn", func() bool { return waiter.holds(key) })
	})
	require.Less(t, slowest, 7*time.Second)
}

// stallNowAndThen has every site but the voters' run a controller, and stall for up to 0.9 s every few seconds.
func (s scene) stallNowAndThen() {
	for _, site := range s.except(s.cell.voters()...) {
		s.addController(site, &wire.Controller{Name: "bystander" + site.name, Pool: "other"}, 1)
		var stall func()
		stall = func() {
			s.pauseSite(site, s.between(400*time.Millisecond, 900*time.Millisecond))
			s.after(s.between(2*time.Second, 12*time.Second), stall)
		}
		s.after(s.between(0, 6*time.Second), stall)
	}
}

func TestNodesThatStallBuyADarkRegionNoTime(t *testing.T) {
	fleet := threeRegions()
	fleet.sitesPerRegion = 8
	slowest := slowestOf(t, fleet, 20, func(s scene) time.Duration {
		s.owner("B7", 0)
		waiter := s.waiter("C1")
		s.stallNowAndThen()
		s.runFor(s.between(12*time.Second, 15*time.Second))
		s.network.split(s.region(1), s.except(s.region(1)...))
		return s.await(grantWithin, "the waiter's turn", func() bool { return waiter.holds(key) })
	})
	require.Less(t, slowest, 3*time.Second)
}

func TestALongOutageBuysNoPatience(t *testing.T) {
	slowest := slowestOf(t, threeRegions(), 5, func(s scene) time.Duration {
		owner := s.addController(s.byName["C2"], &wire.Controller{Name: "owner", Pool: "other"}, 1)
		s.runFor(3 * time.Second)
		s.after(8*time.Second, s.network.split(s.region(2), s.except(s.region(2)...)))
		s.runFor(9 * time.Second)
		s.take(owner)
		waiter := s.waiter("B2")
		s.runFor(3 * time.Second)
		owner.die()
		return s.await(grantWithin, "the waiter's turn", func() bool { return waiter.holds(key) })
	})
	require.Less(t, slowest, 2500*time.Millisecond)
}

// This is a known issue.
func TestSyncsOfFiveSecondsStillTakeAFailoverPastTheBound(t *testing.T) {
	scriptIn(t, threeRegions(), 1, func(s scene) {
		owner, _ := s.owner("C2", limits.MaximumTTL)
		waiter := s.waiter("B2")
		s.syncTime, s.steadySyncs = 5*time.Second, true
		s.runFor(15 * time.Second)
		owner.die()
		require.Greater(t, s.await(time.Minute, "the waiter's turn", func() bool { return waiter.holds(key) }), grantWithin)
	})
}
