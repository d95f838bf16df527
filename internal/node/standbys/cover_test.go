package standbys

import (
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/placement"
	"example.com/kestrel/internal/lab/bubble"
	"example.com/kestrel/internal/wire"
)

// coverage is what a fleet's surveyors have come to.
type coverage struct {
	// short counts the cells that lack room outside their own region, and restless the plans that still change.
	cells, short, restless int
}

// cover lets the surveyors plan for one controller at each site, against cells that have what the plans offer.
func cover(t *testing.T, regions, sites, sitesPerCell, records, capacity int) (result coverage) {
	bubble.Test(t, func(t *testing.T) {
		fleet, random := topologytest.Reference(regions, sites), rand.New(rand.NewPCG(1, 2))
		fleet.Settings.SitesPerCell = sitesPerCell
		var cells []placement.Group
		surveyors, members := map[string]*Surveyor{}, map[uint64]*enrolment{}
		for _, region := range fleet.Regions {
			surveyors[region.Name] = NewSurveyor(newSurveyConfig(t, fleet, region.Sites[0].Name))
		}
		for _, cell := range placement.Genesis(fleet) {
			if cell.ID.IsCell() {
				cells = append(cells, cell)
			}
			for _, site := range cell.Homes {
				session := random.Uint64()
				members[session] = &enrolment{PoolMember: &wire.PoolMember{Pool: "pool", Capacity: uint32(capacity), HomeCell: uint64(cell.ID)}, site: site}
				surveyors[fleet.RegionOf(site)].members[session] = members[session]
			}
		}
		account := func(cell placement.Group) (pool *wire.Stats_Pool, abroad int) {
			pool = &wire.Stats_Pool{Name: "pool", Records: uint64(records * len(cell.Homes)), Largest: uint32(records)}
			for _, region := range fleet.Regions {
				share := &wire.Stats_Pool_Share{Region: region.Name}
				for _, e := range surveyors[region.Name].members {
					share.Room += uint64(e.plan[cell.ID])
					share.Heirs += uint32(min(e.plan[cell.ID], 1))
				}
				if pool.Shares = append(pool.Shares, share); region.Name == cell.Region {
					share.Held = pool.Records
				} else {
					abroad += int(share.Room)
				}
			}
			return pool, abroad
		}
		for round := range 30 {
			time.Sleep(surveyPeriod)
			before := map[uint64]enrolment{}
			for session, e := range members {
				before[session] = *e
			}
			for _, cell := range cells {
				pool, _ := account(cell)
				for _, v := range surveyors {
					v.record(cell.ID, &wire.Stats{Pools: []*wire.Stats_Pool{pool}}, led)
				}
			}
			for _, v := range surveyors {
				v.replan(v.config.Caller.Table().Cells())
			}
			for session, e := range members {
				if round >= 20 && !maps.Equal(e.plan, before[session].plan) {
					result.restless++
				}
			}
		}
		for _, cell := range cells {
			if pool, abroad := account(cell); abroad < int(pool.Records) {
				result.short++
			}
		}
		result.cells = len(cells)
	})
	return result
}

func TestPlansComeToRestWhereRegionsMakeUpForEachOther(t *testing.T) {
	for _, c := range []struct{ sites, records int }{{10, 10}, {40, 650}} {
		result := cover(t, 3, c.sites, 1, c.records, 2*c.records)
		t.Logf("%d of %d cells would have to call for room", result.short, result.cells)
		require.Zero(t, result.restless, c)
	}
}

// A known issue.
func TestPlansStillChangeForEverInSomePoolsWithLittleToSpare(t *testing.T) {
	require.Positive(t, cover(t, 5, 40, 20, 650, 975).restless, "the known issue is gone: demand none")
}
