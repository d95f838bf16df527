package gateway

import (
	"testing"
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

func TestAFarRegionOfALargeFleetFindsRecordsWithoutAnHeir(t *testing.T) {
	const site = "r4-s0"
	fleet, table, hub := topologytest.Reference(5, smallFleet/4), route.NewTable(), transporttest.NewHub()
	defer hub.Close()
	for _, g := range placement.Genesis(fleet) {
		table.Learn(g.ID, g.Voters, 0)
	}
	config := Config{Site: site, Network: hub.Join(site), Topology: func() *topology.Topology { return fleet }}
	config.Caller = route.NewCaller(route.Config{Site: site, Network: config.Network, Topology: config.Topology, Table: table})
	defer config.Caller.Close()
	v, now := newSurveyor(config), time.Now()
	v.members[1] = &enrolment{PoolMember: &wire.PoolMember{Pool: "pool"}, seenAt: now}

	cells, far := v.scope(now)
	require.Contains(t, far, group.Cell(1, 1))
	var asked []group.ID
	for wait := time.Duration(0); wait < farPeriod; wait += surveyPeriod {
		asked = append(asked, v.due(cells, far, now.Add(wait))...)
	}
	require.Subset(t, asked, far)

	for i, pool := range []*wire.Stats_Pool{{Name: "pool", Orphans: 1}, {Name: "other", Orphans: 1}, {Name: "pool", Records: 1}} {
		v.record(group.Cell(1, i+1), &wire.Stats{Pools: []*wire.Stats_Pool{pool}})
	}
	wider, _ := v.scope(now)
	require.ElementsMatch(t, append(cells, group.Cell(1, 1)), wider)
}
