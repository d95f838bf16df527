package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// The owner falls silent ahead of its region, so the reports are in hand before the election ends.
func TestANewLeaderCommitsAnExpiryInOneRoundTrip(t *testing.T) {
	for seed := range uint64(12) {
		scriptIn(t, threeRegions(), seed, func(s scene) {
			s.owner("A2", []time.Duration{limits.DefaultTTL, limits.MinimumTTL}[seed/6])
			s.waiter("B2")
			s.network.split([]*site{s.byName["A2"]}, s.sites)
			s.runFor(time.Second)
			s.network.split(s.region(0), s.sites)
			s.await(3*time.Second, "a new leader", func() bool { return s.cell.leader() != nil && s.cell.leader().region != 0 })
			took := s.await(time.Second, "the expiry", func() bool { return s.counts.Expiries > 0 })
			require.Less(t, took, s.network.RoundTrip("B", "C")*3/2, "seed %d", seed)
		})
	}
}

func TestAWeakenedCellDealsToItsVotersSitesLast(t *testing.T) {
	fleet := threeRegions()
	fleet.sitesPerRegion = 3
	for seed := range uint64(4) {
		scriptIn(t, fleet, seed, func(s scene) {
			s.operator.desire(0, []string{"A1", "A2", "B1", "B2", "C1"})
			s.take(s.addController(s.byName["A3"], &wire.Controller{Name: "owner", Pool: "pool"}, 0))
			beside := s.addController(s.byName["B2"], &wire.Controller{Name: "beside", Pool: "pool"}, 100)
			apart := s.addController(s.byName["B3"], &wire.Controller{Name: "apart", Pool: "pool"}, 1)
			s.runFor(12 * time.Second)
			s.network.split(s.region(0), s.sites)
			s.await(3*time.Second, "an heir", func() bool { return beside.holds(key) || apart.holds(key) })
			require.True(t, apart.holds(key))
		})
	}
}
