package searchsim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/search/gossip"
	"example.com/kestrel/internal/core/search/query"
	"example.com/kestrel/internal/lab/searchcheck"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/table"
)

func TestWhatDoesNotFitInMemoryIsFlagged(t *testing.T) {
	for name, memory := range map[string]Memory{"answers": {JobBytes: 20 << 10}, "batches": {BatchBytes: 20 << 10}} {
		t.Run(name, func(t *testing.T) {
			s := New(Config{Seed: 1, Fleet: topologytest.Reference(2, 6), Hosts: 1200, Queries: 50, Memory: memory})
			s.Run(2 * warmUp)
			require.Empty(t, s.Check(0, 0).Examples)
			require.NotEmpty(t, s.await(t, "r0-s0", &kestrelv1.SearchRequest{}).Missing)
			require.NotEmpty(t, s.await(t, "r0-s0", &kestrelv1.SearchRequest{OrderBy: "cpu", Limit: 300}).Missing)
		})
	}
}

func TestASiteOfTheLargestSizeIsHeardWhileItsHostsFlap(t *testing.T) {
	s := New(Config{Seed: 1, Fleet: topologytest.Reference(1, 8), Memory: Memory{BatchBytes: 128 << 20}})
	porters := s.Sites[0].kestrel().Layout().Own.Porters.Usual()
	site := s.Sites[slices.IndexFunc(s.Sites, func(site *Site) bool { return !slices.Contains(porters, site.Name) })]
	var counts []int
	for round := range 12 {
		if round >= 6 {
			s.Ask(s.Site(porters[0]), &kestrelv1.SearchRequest{Count: true}, func(answer Answer) {
				require.Empty(t, answer.Missing)
				counts = append(counts, answer.Count)
			})
		}
		var builder table.Builder
		reports := make([]gossip.Report, gossip.MaxSiteHosts)
		for i := range reports {
			attrs, labels := map[string]float64{"cpu": float64(round % 2 * 99)}, map[string]string{"note": fmt.Sprintf("%0980d", i)}
			reports[i].Row = builder.Row(fmt.Sprint(i), attrs, labels)
		}
		s.step(site, func(now clock.Time) { must(site.Node.Report(reports, site.Node.Epoch(), site.Node.Reading(now), now)) })
		s.Run(time.Second)
	}
	require.Equal(t, slices.Repeat([]int{gossip.MaxSiteHosts}, 6), counts)
}

func TestQueriesOfOneIdentityLeaveRoomForAnother(t *testing.T) {
	s := warm(2, 4, 80, 0)
	for _, site := range s.Sites[4:] {
		site.Side = 1
	}
	site := s.Sites[0]
	start := func(identity string) bool {
		q, err := query.Compile(&kestrelv1.SearchRequest{Query: searchcheck.Mix[0].Where, Regions: []string{"r1"}})
		require.NoError(t, err)
		return site.kestrel().Search(identity, q, s.read(&site.server), func(gossip.Result) {})
	}
	for round := range 2 {
		started := 0
		for start("greedy") {
			started++
		}
		require.Equal(t, maxJobs*2/3, started, round)
		require.True(t, start("modest"))
		s.Run(3 * time.Second)
	}
}
