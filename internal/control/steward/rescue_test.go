package steward

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/config/topology/topologytest"
)

func TestASecondLostRegionStopsNoGroupOfSix(t *testing.T) {
	for _, second := range []string{"r1", "r2", "r3", "r4"} {
		base := topologytest.Reference(5, 60)
		base.Settings.VoterSpread = topology.SixVoters
		f := newFleet(t, base)
		f.records = 33000
		f.stopRegion("r0")
		f.run(missedAfter + passPeriod)
		copies := map[string]int{}
		for _, g := range f.groups {
			for _, site := range g.desired {
				if f.up(site) && !slices.Contains(g.voters, site) {
					copies[site]++
				}
			}
		}
		require.LessOrEqual(t, slices.Max(slices.Collect(maps.Values(copies))), 2, "copies to one site at once")
		f.run(30*time.Second - missedAfter - passPeriod)
		f.stopRegion(second)
		for id, g := range f.groups {
			require.True(t, f.hasMajority(id), "%v has %v without r0 and %s", id, g.voters, second)
		}
	}
}
