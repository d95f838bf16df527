package searchsim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/search/gossip"
	"example.com/kestrel/internal/lab/searchcheck"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/table"
	"example.com/kestrel/internal/wire/searchwire"
)

// placingStorm has placement tools ask while hosts flap, then through a storm in which some die and return, and then in the calm.
func placingStorm(seed uint64, tamper Tamper) *searchcheck.Summary {
	config := small(seed)
	config.Placing, config.Start = true, Kestrel(tamper)
	s := New(config)
	moods := func(mood searchcheck.Mood) {
		for _, site := range s.Sites {
			site.Mood = mood
		}
	}
	moods(searchcheck.Flapping)
	s.Run(2 * warmUp)
	s.Sites[0].Mood = searchcheck.Dying
	s.Run(10 * time.Second)
	s.Storm(30 * time.Second)
	moods(searchcheck.Calm)
	s.Run(15 * time.Second)
	healed := s.Now()
	s.Run(3 * time.Second)
	return s.Check(healed, s.Now())
}

func TestPlacementsQueriesKeepTheirPromises(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			replay := fmt.Sprintf("go test ./internal/lab/searchsim -run PlacementsQueries -seed %d -seeds 1", seed)
			summary := placingStorm(seed, nil)
			require.Empty(t, summary.Examples, replay)
			require.Positive(t, summary.Calm.Answered, replay)
			require.Zero(t, summary.Calm.Incomplete, replay)
		})
	}
}

func TestTheCheckerNoticesBugsInPlacement(t *testing.T) {
	inRequests := func(change func(*kestrelv1.SearchRequest)) func(*searchwire.Message) {
		return func(m *searchwire.Message) {
			if m.Request != nil {
				change(m.Request.Search)
			}
		}
	}
	for name, bug := range map[string]struct {
		rule   searchcheck.Rule
		tamper func(*searchwire.Message)
	}{
		"members spread over regions": {searchcheck.Hidden, inRequests(func(r *kestrelv1.SearchRequest) {
			if r.Per != "" {
				r.Per = "region"
			}
		})},
		"members send the worst": {searchcheck.Skipped, inRequests(func(r *kestrelv1.SearchRequest) { r.Descending = false })},
		"members forget what is near": {searchcheck.Skipped, inRequests(func(r *kestrelv1.SearchRequest) {
			if r.Near != "" {
				r.Query += " and site != " + r.Near
			}
		})},
		"members add up another attribute": {searchcheck.WrongTotal, inRequests(func(r *kestrelv1.SearchRequest) {
			if r.Sum != nil {
				r.Sum = []string{"disk_free"}
			}
		})},
		"silent hosts are not counted": {searchcheck.WrongCensus, func(m *searchwire.Message) {
			if census := m.Answer.GetCensus(); census != nil {
				census.Silent = 0
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			summary := placingStorm(0, func(_ *gossip.Node, m *searchwire.Message, _ clock.Time) { bug.tamper(m) })
			require.Positive(t, summary.Violations[bug.rule])
		})
	}
}

func sitesOf(answer Answer) (sites []string) {
	for _, row := range answer.Rows {
		sites = append(sites, row.Site)
	}
	return sites
}

func TestAPlainLimitTakesOneHostOfEachSiteInTurn(t *testing.T) {
	s := warm(2, 8, 800, 0)
	for range 20 {
		sites := sitesOf(s.await(t, "r0-s0", &kestrelv1.SearchRequest{Query: "cpu < 50", Limit: 8}))
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(sites))), 8)
	}
}

func TestNearHostsComeFirstAndDifferEachTime(t *testing.T) {
	s := warm(3, 4, 120, 0)
	require.Less(t, s.Fleet.RoundTrip("r0", "r1"), s.Fleet.RoundTrip("r0", "r2"))
	firsts := map[string]bool{}
	for range 20 {
		answer := s.await(t, "r2-s0", &kestrelv1.SearchRequest{Near: "r0-s1", Limit: 90})
		require.Equal(t, slices.Repeat([]string{"r0-s1"}, 10), sitesOf(answer)[:10])
		for i, site := range sitesOf(answer) {
			require.Equal(t, fmt.Sprint("r", i/40), s.Fleet.RegionOf(site))
		}
		firsts[answer.Rows[0].ID] = true
	}
	require.Greater(t, len(firsts), 5)
}

func TestAChoiceAmongTheBestReachesThemAll(t *testing.T) {
	s := warm(2, 4, 400, 0)
	chosen := map[string]bool{}
	for range 100 {
		s.Ask(s.Sites[0], &kestrelv1.SearchRequest{OrderBy: "disk_free", Limit: 1, AmongBest: 10}, func(a Answer) { chosen[a.Rows[0].ID] = true })
	}
	s.Run(time.Second)
	require.Len(t, chosen, 10)
}

func TestANearAnswerIsFlaggedOnlyForPlacesThatCouldHaveBetteredIt(t *testing.T) {
	s := warm(3, 4, 120, 0)
	s.Site("r1-s1").Side = 1
	s.Run(10 * time.Second)
	gaps := func(near string, limit uint32) []string {
		return missing(s.await(t, "r0-s0", &kestrelv1.SearchRequest{Near: near, Limit: limit}))
	}
	require.Equal(t, []string{"r1/r1-s1 SILENT"}, gaps("r1-s1", 3))
	require.Equal(t, []string{"r1/r1-s1 SILENT"}, gaps("r1-s2", 35))
	require.Empty(t, gaps("r1-s2", 3))
	require.Empty(t, gaps("r2-s0", 35))
}

func TestAHostOfUnknownRoomFlagsOnlyQueriesForRoom(t *testing.T) {
	s := warm(2, 3, 0, 0)
	site, builder := s.Site("r1-s1"), table.Builder{}
	s.sendReports(site, []gossip.Report{{Row: builder.Row("web", nil, nil), LeftUnknown: true, Last: true}}, s.read(&site.client), reportAttempts)
	s.Run(time.Second)
	forRoom := &kestrelv1.SearchRequest{Query: "cores_left > 0"}
	require.Equal(t, []string{"r1/r1-s1 LEFT_UNKNOWN"}, missing(s.await(t, "r0-s0", forRoom)))
	require.Empty(t, missing(s.await(t, "r0-s0", &kestrelv1.SearchRequest{})))
	s.step(site, func(now clock.Time) {
		site.kestrel().CompleteLeft(func(r *gossip.Report) { r.Row = builder.Row("web", map[string]float64{"cores_left": 1}, nil) }, now)
	})
	s.Run(time.Second)
	answer := s.await(t, "r0-s0", forRoom)
	require.Empty(t, missing(answer))
	require.Greater(t, answer.Ages[0], 4*time.Second)
}
