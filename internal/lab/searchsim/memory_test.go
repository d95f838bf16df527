package searchsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/search/gossip"
	"example.com/kestrel/internal/core/search/query"
	"example.com/kestrel/internal/lab/searchcheck"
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
