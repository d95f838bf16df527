package placement

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/group"
)

func TestAShortlistHasSitesAsGoodAsAnyInTheRegion(t *testing.T) {
	fleet := topologytest.Reference(3, wholeRegion+10)
	random := rand.New(rand.NewPCG(1, 1))
	p := NewPlanner(fleet, 5)
	placed := map[group.ID][]string{}
	for range 900 {
		home := random.IntN(3)
		id := group.Cell(home+1, 1+random.IntN(200))
		share := uint64(1 + random.IntN(20))
		usable := func(site string) bool { return tieBreak(id, site)>>32%share == 0 }
		merit := func(site string) [3]int {
			c := p.candidate(id, site)
			return [3]int{c.load, c.leads, c.siblings}
		}
		p.Remove(id, placed[id])
		for _, region := range fleet.Regions {
			all := p.sorted(id, region.Name, slices.DeleteFunc(region.StartedNames(), func(site string) bool { return !usable(site) }))
			few := p.best(id, region.Name, nil, usable)
			for i := range min(len(all), 5) {
				require.Equal(t, merit(all[i]), merit(few[i]))
			}
		}
		placed[id] = p.Voters(id, fleet.Regions[home].Name, nil, usable)
		p.Add(id, placed[id])
	}
}

func TestASeatCostsNoMoreInALargerRegion(t *testing.T) {
	looks := func(sites int) (looks int) {
		fleet := topologytest.Reference(4, sites)
		up := func(site string) bool { return fleet.RegionOf(site) != "r0" }
		p := NewPlanner(fleet, 5)
		p = p.From(p.PoolOf(up).Everywhere)
		for serial := range 20 {
			id := group.Cell(1, serial+1)
			voters := p.Voters(id, "r0", nil, func(site string) bool {
				looks++
				return up(site)
			})
			require.Len(t, voters, 5)
			p.Add(id, voters)
		}
		return looks
	}
	require.Less(t, looks(3000), 2*looks(300))
}
