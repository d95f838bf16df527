package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/shared/limits"
)

// With the shortest TTL the reports are in hand before the election ends.
func TestANewLeaderCommitsAnExpiryInOneRoundTrip(t *testing.T) {
	for seed := range uint64(6) {
		scriptIn(t, threeRegions(), seed, func(s scene) {
			s.owner("A2", limits.MinimumTTL)
			s.waiter("B2")
			s.network.split(s.region(0), s.sites)
			s.await(3*time.Second, "a new leader", func() bool { return s.cell.leader() != nil && s.cell.leader().region != 0 })
			took := s.await(time.Second, "the expiry", func() bool { return s.counts.Expiries > 0 })
			require.Less(t, took, s.network.RoundTrip("B", "C")*3/2, "seed %d", seed)
		})
	}
}
