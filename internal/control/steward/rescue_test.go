package steward

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/group"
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

func TestARescueWaitsForAnotherRegionsFailoverButNotForLong(t *testing.T) {
	for _, lasts := range []time.Duration{4 * time.Second, time.Minute} {
		f := newHostedFleet(t, 15, 15, 15, 15)
		f.run(2 * time.Minute)
		var bystander *modelGroup
		for _, placed := range f.atlas.Cells() {
			if regions := f.regions(placed.ID); regions[2] == "r0" {
				bystander = f.groups[placed.ID]
			}
		}
		before, lostAt := bystander.desired, f.now
		f.stopRegion("r0")
		for slices.Equal(before, bystander.desired) {
			for id, g := range f.groups {
				g.failingOver = id.IsCell() && id.RegionNumber() == 1 && f.now.Sub(lostAt) < lasts
			}
			f.run(passPeriod)
		}
		require.InDelta(t, min(max(lasts, missedAfter), failoverLasts).Seconds()+1, f.now.Sub(lostAt).Seconds(), passPeriod.Seconds())
	}
}

func TestARescueTakesNoSiteThatAnsweredBeforeItsRegionWasLost(t *testing.T) {
	f := newFleet(t, topologytest.Reference(4, 10))
	g := f.groups[firstCell]
	region, _ := f.base.Region("r0")
	for _, site := range region.SiteNames() {
		f.repairers[group.Region(1)].scout.record(f.now, site, "r0", true)
	}
	founders := g.desired
	f.stopRegion("r0")
	for slices.Equal(founders, g.desired) {
		f.run(passPeriod)
	}
	for _, site := range g.desired {
		require.True(t, f.up(site) || slices.Contains(founders, site), site)
	}
}
