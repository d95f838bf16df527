package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/placement"
	"example.com/kestrel/internal/net/transport/transporttest"
	"example.com/kestrel/internal/node/route"
	"example.com/kestrel/internal/wire"
)

func newSurveyConfig(t *testing.T, fleet *topology.Topology, site string) Config {
	table, hub := route.NewTable(), transporttest.NewHub()
	t.Cleanup(hub.Close)
	for _, g := range placement.Genesis(fleet) {
		table.Learn(g.ID, g.Voters, 0)
	}
	config := Config{Site: site, Network: hub.Join(site), Topology: func() *topology.Topology { return fleet }}
	config.Caller = route.NewCaller(route.Config{Site: site, Network: config.Network, Topology: config.Topology, Table: table})
	t.Cleanup(config.Caller.Close)
	return config
}

func TestAFarRegionOfALargeFleetFindsRecordsWithoutAnHeir(t *testing.T) {
	v, now := newSurveyor(newSurveyConfig(t, topologytest.Reference(5, smallFleet/4), "r4-s0")), time.Now()
	v.members[1] = &enrolment{PoolMember: &wire.PoolMember{Pool: "pool"}, seenAt: now}

	cells, far := v.scope(now)
	require.Contains(t, far, group.Cell(1, 1))
	var asked []group.ID
	for wait := time.Duration(0); wait < farPeriod; wait += surveyPeriod {
		asked = append(asked, v.due(cells, far, now.Add(wait))...)
	}
	require.Subset(t, asked, far)

	for i, pool := range []*wire.Stats_Pool{{Name: "pool", Orphans: 1}, {Name: "other", Orphans: 1}, {Name: "pool", Records: 1}} {
		v.record(group.Cell(1, i+1), &wire.Stats{Pools: []*wire.Stats_Pool{pool}}, true)
	}
	wider, _ := v.scope(now)
	require.ElementsMatch(t, append(cells, group.Cell(1, 1)), wider)
}

func TestADeadCellsLastWordOfADrainKeepsNobodyOutOfThePlans(t *testing.T) {
	for _, survivorAnswers := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			v := newSurveyor(newSurveyConfig(t, topologytest.Reference(3, 3), "r0-s0"))
			dead, healthy := group.Cell(1, 1), group.Cell(2, 1)
			v.members[1] = &enrolment{PoolMember: &wire.PoolMember{Pool: "pool", Capacity: 10}, site: "r0-s0"}
			draining := &wire.Stats{Pools: []*wire.Stats_Pool{{Name: "pool", Rooms: []*wire.Stats_Pool_Room{{Session: 1, Draining: true}}}}}
			orphans := &wire.Stats{Pools: []*wire.Stats_Pool{{Name: "pool", Records: 8, Waiting: []*wire.Stats_Lots{{Size: 8, Count: 1}}}}}
			plan := func() int {
				v.record(healthy, orphans, true)
				v.replan([]group.ID{dead, healthy})
				return v.members[1].plan[healthy]
			}
			v.record(dead, draining, true)
			require.Zero(t, plan())
			if time.Sleep(drainsLast); survivorAnswers {
				v.record(dead, draining, false)
			}
			require.GreaterOrEqual(t, plan(), 8)
		})
	}
}

func TestALargeRegionWithLateSurveyorsDoesNotSurveyFromEveryNode(t *testing.T) {
	for sites, wantSolo := range map[int]bool{crowdedRegion: true, 200: false} {
		fleet := topologytest.Reference(3, sites)
		g, waited := &Server{config: newSurveyConfig(t, fleet, "r0-s5")}, time.Duration(0)
		for choice := 0; waited < standInFor && g.reporter.surveyor != g.config.Site; choice++ {
			g.reporter.choose(g, choice, time.Now())
			waited += g.reporter.patience
		}
		require.Equal(t, wantSolo, g.reporter.surveyor == g.config.Site, "%d sites", sites)
		require.Less(t, g.reporter.choice, 7)
	}
}
