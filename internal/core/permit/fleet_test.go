package permit_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/lab/permitsim"
	"example.com/kestrel/internal/shared/limits"
)

func settledFleet() *permitsim.Fleet {
	fleet := permitsim.New(permitsim.Shape{Regions: 5, Sites: 40, Cells: 4, Controllers: 3})
	fleet.Run(6 * time.Second)
	return fleet
}

func TestLatenessAddsNoMessageAndEndsNoSession(t *testing.T) {
	for _, lag := range []time.Duration{200 * time.Millisecond, 400 * time.Millisecond} {
		fleet := settledFleet()
		fleet.Run(3 * time.Second)
		calm := fleet.Datagrams
		for _, site := range fleet.All() {
			site.Lag = lag
		}
		for range 4 {
			fleet.Run(3 * time.Second)
			t.Logf("every message %v late: %.2f times the calm's", lag, float64(fleet.Datagrams)/float64(calm))
			require.LessOrEqual(t, fleet.Datagrams, calm*21/20)
			require.Zero(t, fleet.Ended())
		}
	}
}

// A known issue: as lateness sets in, it looks like a sponsor's death, and so the quiet third ones are asked.
func TestTheOnsetOfLatenessStillAddsMessagesToAQuietCalm(t *testing.T) {
	fleet := settledFleet()
	fleet.Run(15 * time.Second)
	fleet.Run(3 * time.Second)
	calm := fleet.Datagrams
	for _, site := range fleet.All() {
		site.Lag = 400 * time.Millisecond
	}
	fleet.Run(3 * time.Second)
	require.Greater(t, fleet.Datagrams, calm*21/20, "the known issue is gone")
	require.Less(t, fleet.Datagrams, calm*23/20)
	for range 3 {
		fleet.Run(3 * time.Second)
		require.LessOrEqual(t, fleet.Datagrams, calm*21/20)
		require.Zero(t, fleet.Ended())
	}
}

func TestADarkRegionsSessionsEndInEveryCellWithinTheirTTL(t *testing.T) {
	fleet := settledFleet()
	for index := range fleet.Sites {
		fleet.Site(2, index).Cut = true
	}
	fleet.Run(limits.DefaultTTL - 2*limits.RenewalPeriod - limits.MostEmbargo/2)
	require.Zero(t, fleet.Ended())
	fleet.Run(2 * limits.RenewalPeriod)
	require.Equal(t, fleet.Attachments()/5, fleet.Ended())
}
