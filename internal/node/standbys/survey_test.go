package standbys

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/placement"
	"example.com/kestrel/internal/core/standby"
	"example.com/kestrel/internal/lab/bubble"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/net/route/routetest"
	"example.com/kestrel/internal/wire"
)

func newSurveyConfig(t testing.TB, fleet *topology.Topology, site string) Config {
	caller, network := routetest.Alone(t, fleet, site)
	return Config{Site: site, Network: network, Caller: caller, Topology: func() *topology.Topology { return fleet }}
}

var led, leaderless = route.Response{Reply: &wire.Reply{Leader: "r0-s0"}}, route.Response{Reply: &wire.Reply{}}

// provided is the account of a cell of r0, whose heirs are in some regions.
func provided(regions ...string) *wire.Stats {
	pool := &wire.Stats_Pool{Name: "pool", Records: 5}
	for _, region := range regions {
		pool.Shares = append(pool.Shares, &wire.Stats_Pool_Share{Region: region, Room: 100, Heirs: 10})
	}
	return &wire.Stats{Pools: []*wire.Stats_Pool{pool}}
}

func TestAFarRegionFindsRecordsWithoutAnHeir(t *testing.T) {
	for _, sites := range []int{60, 600} {
		v, now := NewSurveyor(newSurveyConfig(t, topologytest.Reference(5, sites), "r4-s0")), time.Now()
		v.members[1] = &enrolment{PoolMember: &wire.PoolMember{Pool: "pool", Capacity: 10}, site: "r4-s0", seenAt: now}
		cells := v.scope(now)
		for _, cell := range v.due(cells, now) {
			v.record(cell, &wire.Stats{}, led)
		}
		var asked []group.ID
		for wait := surveyPeriod; wait <= restPeriod; wait += surveyPeriod {
			due := v.due(cells, now.Add(wait))
			require.LessOrEqual(t, len(due), len(cells)*3/4+manyCells)
			asked = append(asked, due...)
		}
		require.Subset(t, asked, cells)

		lot := []*wire.Stats_Lots{{Size: 1, Count: 1}}
		v.record(group.Cell(1, 1), provided("r1", "r2"), led)
		v.record(group.Cell(1, 1), &wire.Stats{Pools: []*wire.Stats_Pool{{Name: "pool", Orphans: 1, Waiting: lot}}}, led)
		v.record(group.Cell(1, 2), &wire.Stats{Pools: []*wire.Stats_Pool{{Name: "other", Orphans: 1, Waiting: lot}}}, led)
		v.record(group.Cell(1, 3), provided("r1", "r2"), led)
		v.replan(cells)
		require.Equal(t, standby.Plan{group.Cell(1, 1): 10}, v.members[1].plan)
	}
}

func TestAFarRegionLetsNearerOnesReplaceLostHeirsFirst(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		v, cell := NewSurveyor(newSurveyConfig(t, topologytest.Reference(5, 60), "r4-s0")), group.Cell(1, 1)
		v.members[1] = &enrolment{PoolMember: &wire.PoolMember{Pool: "pool", Capacity: 10}, site: "r4-s0"}
		standsBy := func(stats *wire.Stats) bool {
			v.record(cell, stats, led)
			v.replan(v.config.Caller.Table().Cells())
			return v.members[1].plan[cell] > 0
		}
		require.True(t, standsBy(provided("r0")), "no nearer region has ever had an heir")
		require.False(t, standsBy(provided("r0", "r1", "r2")))
		require.False(t, standsBy(provided("r0")))
		time.Sleep(nearerFirst)
		require.True(t, standsBy(provided("r0")))
	})
}

// BenchmarkSurveyor plans for a region whose sites have ten controllers each, in five pools.
func BenchmarkSurveyor(b *testing.B) {
	for _, sites := range []int{60, 600, 2000} {
		b.Run(fmt.Sprint(5*sites, " sites"), func(b *testing.B) {
			fleet := topologytest.Reference(5, sites)
			fleet.Settings.SitesPerCell = 5
			v := NewSurveyor(newSurveyConfig(b, fleet, "r1-s0"))
			for _, cell := range placement.Genesis(fleet) {
				leads, succeeds := placement.Succession(fleet, cell.Voters)
				stats := new(wire.Stats)
				for pool := range 5 {
					stats.Pools = append(stats.Pools, &wire.Stats_Pool{Name: fmt.Sprint(pool), Records: 6667, Largest: 667, Shares: []*wire.Stats_Pool_Share{
						{Region: leads, Held: 6667, Room: 9000, Heirs: 10}, {Region: succeeds, Room: 30000, Heirs: 10},
					}})
					for _, site := range slices.Repeat(cell.Homes, 2) {
						member := &wire.PoolMember{Pool: fmt.Sprint(pool), Capacity: 6670, HomeCell: uint64(cell.ID)}
						if leads == "r1" {
							v.members[rand.Uint64()] = &enrolment{PoolMember: member, site: site}
						}
					}
				}
				v.record(cell.ID, stats, led)
			}
			cells := v.config.Caller.Table().Cells()
			v.replan(cells)
			for b.Loop() {
				v.replan(cells)
			}
			links := map[string]bool{}
			for _, e := range v.members {
				for cell := range e.plan {
					links[e.site+cell.String()] = true
				}
			}
			b.ReportMetric(float64(len(links))/float64(sites), "cells/site")
		})
	}
}

func TestADeadCellsLastWordOfADrainKeepsNobodyOutOfThePlans(t *testing.T) {
	for _, survivorAnswers := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			v := NewSurveyor(newSurveyConfig(t, topologytest.Reference(3, 3), "r0-s0"))
			dead, healthy := group.Cell(1, 1), group.Cell(2, 1)
			v.members[1] = &enrolment{PoolMember: &wire.PoolMember{Pool: "pool", Capacity: 10}, site: "r0-s0"}
			draining := &wire.Stats{Pools: []*wire.Stats_Pool{{Name: "pool", Rooms: []*wire.Stats_Pool_Room{{Session: 1, Draining: true}}}}}
			orphans := &wire.Stats{Pools: []*wire.Stats_Pool{{Name: "pool", Records: 8, Waiting: []*wire.Stats_Lots{{Size: 8, Count: 1}}}}}
			plan := func() int {
				v.record(healthy, orphans, led)
				v.replan([]group.ID{dead, healthy})
				return v.members[1].plan[healthy]
			}
			v.record(dead, draining, led)
			require.Zero(t, plan())
			if time.Sleep(drainsLast); survivorAnswers {
				v.record(dead, draining, leaderless)
			}
			require.GreaterOrEqual(t, plan(), 8)
		})
	}
}

func TestALargeRegionWithLateSurveyorsDoesNotSurveyFromEveryNode(t *testing.T) {
	for sites, wantSolo := range map[int]bool{crowdedRegion: true, 200: false} {
		fleet := topologytest.Reference(3, sites)
		r, waited := NewReporter(newSurveyConfig(t, fleet, "r0-s5")), time.Duration(0)
		for choice := 0; waited < standInFor && r.surveyor != r.config.Site; choice++ {
			r.choose(choice, time.Now())
			waited += r.patience
		}
		require.Equal(t, wantSolo, r.surveyor == r.config.Site, "%d sites", sites)
		require.Less(t, r.choice, 7)
	}
}

func TestALargePoolLeavesNewRecordsToTheirSuccessor(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		v, cell := NewSurveyor(newSurveyConfig(t, topologytest.Reference(5, 60), "r4-s0")), group.Cell(1, 1)
		for session := range uint64(60) {
			v.members[session] = &enrolment{PoolMember: &wire.PoolMember{Pool: "pool", Capacity: 10}, site: fmt.Sprint("r4-s", session)}
		}
		heirs := func() (count int) {
			v.record(cell, provided("r0"), led)
			v.replan(v.config.Caller.Table().Cells())
			for _, e := range v.members {
				count += min(e.plan[cell], 1)
			}
			return count
		}
		require.Zero(t, heirs())
		time.Sleep(nearerFirst)
		require.Equal(t, 3, heirs())
	})
}

func TestASecondSurveyorGivesItsFewMembersNoMoreCells(t *testing.T) {
	fleet := topologytest.Reference(5, 200)
	first, second := NewSurveyor(newSurveyConfig(t, fleet, "r1-s0")), NewSurveyor(newSurveyConfig(t, fleet, "r1-s1"))
	for session := range uint64(200) {
		first.members[session] = &enrolment{PoolMember: &wire.PoolMember{Pool: "pool", Capacity: 6500}, site: fmt.Sprint("r1-s", session)}
	}
	survey := func(v *Surveyor) {
		for _, cell := range placement.Genesis(fleet) {
			here := &wire.Stats_Pool_Share{Region: "r1"}
			for _, e := range first.members {
				here.Room += uint64(e.plan[cell.ID])
				here.Heirs += uint32(min(e.plan[cell.ID], 1))
			}
			pool := &wire.Stats_Pool{Name: "pool", Records: 13000, Largest: 650, Shares: []*wire.Stats_Pool_Share{here}}
			if _, succeeds := placement.Succession(fleet, cell.Voters); succeeds != "r1" {
				pool.Shares = append(pool.Shares, &wire.Stats_Pool_Share{Region: succeeds, Room: 40000, Heirs: 20})
			}
			v.record(cell.ID, &wire.Stats{Pools: []*wire.Stats_Pool{pool}}, led)
		}
		v.replan(v.config.Caller.Table().Cells())
	}
	survey(first)
	survey(first)
	moved := *first.members[77]
	require.NotEmpty(t, moved.plan)
	second.members[77] = &moved
	survey(second)
	require.ElementsMatch(t, slices.Collect(maps.Keys(first.members[77].plan)), slices.Collect(maps.Keys(moved.plan)))

	// The others have died.
	first.members = second.members
	survey(second)
	require.GreaterOrEqual(t, len(moved.plan), 20)
}

func TestAFarCellThatIsProvidedForIsAskedRarely(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		fleet := topologytest.Fleet(slices.Repeat([]int{200}, 15), func(a, b int) time.Duration { return time.Duration(70+10*max(a-b, b-a)) * time.Millisecond })
		fleet.Settings.SitesPerCell = 5
		v, wanting := NewSurveyor(newSurveyConfig(t, fleet, "r14-s0")), group.Cell(1, 1)
		v.members[1] = &enrolment{PoolMember: &wire.PoolMember{Pool: "pool", Capacity: 10}, site: "r14-s0"}
		cells, asked := v.config.Caller.Table().Cells(), 0
		longest := map[group.ID]time.Duration{}
		for second := range 60 {
			for _, cell := range v.due(cells, time.Now()) {
				if second >= 20 {
					asked++
					longest[cell] = max(longest[cell], time.Since(v.cells[cell].at))
				}
				if _, succeeds := placement.Succession(fleet, v.place(cell, census{}).voters); cell != wanting {
					v.record(cell, provided(succeeds), led)
				} else {
					v.record(cell, provided(), led)
				}
			}
			time.Sleep(surveyPeriod)
		}
		t.Logf("%d of %d cells are asked in a second, and each at least every %v", asked/40, len(cells), slices.Max(slices.Collect(maps.Values(longest))))
		require.Len(t, longest, len(cells))
		require.Less(t, asked/40, len(cells)/3)
		require.LessOrEqual(t, longest[wanting], restPeriod)
		require.LessOrEqual(t, slices.Max(slices.Collect(maps.Values(longest))), settledPeriod)
	})
}
