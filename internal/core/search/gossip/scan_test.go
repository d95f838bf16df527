package gossip

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/search/groups"
	"example.com/kestrel/internal/core/search/query"
	"example.com/kestrel/internal/lab/searchcheck"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/table"
)

// BenchmarkColdScan takes many members in turn, since a real one finds none of its batches in the processor's cache.
func BenchmarkColdScan(b *testing.B) {
	const sites, hosts = 225, 20
	fleet := topologytest.Reference(1, sites)
	n := &Node{layout: groups.NewLayout(fleet, "r0-s0"), random: rand.New(rand.NewPCG(1, 1))}
	members := make([]*member, 400)
	for i := range members {
		members[i] = &member{}
		n.regroup(members[i], n.layout.Own.Groups[0])
	}
	world := searchcheck.World{Sites: make([]searchcheck.Site, sites)}
	var builder table.Builder
	attrs, labels := map[string]float64{}, map[string]string{}
	for position, site := range n.layout.Own.Sites {
		rows := make([]table.Row, hosts)
		for i := range rows {
			report := world.Report(position*hosts+i, searchcheck.Round{})
			report.Fill(attrs, labels)
			rows[i] = builder.Row(searchcheck.HostID(position*hosts+i), attrs, labels)
			rows[i].Site = site
		}
		for _, m := range members {
			held := &batch{site: site, parts: [][]byte{table.Encode(rows, 0)}}
			held.read()
			m.put(position, held)
		}
	}
	for name, request := range map[string]*kestrelv1.SearchRequest{
		"limit":   {Query: "cpu < 50% and ram_free > 4GB", Limit: 100},
		"rare":    {Query: "cpu > 90 and ram_free < 1.2GiB and arch = arm64"},
		"labels":  {Query: "cpu between 30 and 70 and arch != amd64 and tier in (core)"},
		"gpus":    {Query: "gpus >= 2 and ram_free > 16GiB"},
		"ordered": {Query: "cpu < 50", OrderBy: "ram_free", Descending: true, Limit: 10},
	} {
		q, err := query.Compile(request)
		require.NoError(b, err)
		b.Run(name, func(b *testing.B) {
			for turn := 0; b.Loop(); turn++ {
				n.recycle(n.scan(members[turn%len(members)], q, clock.Never).rows)
			}
		})
	}
}
