package searchsim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/search/gossip"
	"example.com/kestrel/internal/core/search/groups"
	"example.com/kestrel/internal/lab/searchcheck"
	"example.com/kestrel/internal/shared/clock"
)

func warm(regions, sites, hosts int, queries float64) *Sim {
	s := New(Config{Seed: 1, Fleet: topologytest.Reference(regions, sites), Hosts: hosts, Queries: queries})
	s.Run(warmUp)
	return s
}

func (s *Sim) await(t *testing.T, site string, request *kestrelv1.SearchRequest) Answer {
	var answer *Answer
	s.Ask(s.Site(site), request, func(a Answer) { answer = &a })
	s.Run(1100 * time.Millisecond)
	require.NotNil(t, answer, "no answer within 1.1 s")
	return *answer
}

func missing(answer Answer) (names []string) {
	for _, cover := range answer.Missing {
		names = append(names, cover.Region+"/"+cover.Site+" "+cover.Gap.String())
	}
	return names
}

func (s *Sim) traffic(duration time.Duration) (bytes, messages int64) {
	for _, site := range s.Sites {
		site.Received, site.Messages = 0, 0
	}
	s.Run(duration)
	for _, site := range s.Sites {
		bytes, messages = bytes+site.Received, messages+site.Messages
	}
	return bytes, messages
}

func TestAnAnswerNamesWhatIsMissing(t *testing.T) {
	s := warm(3, 6, 180, 0)
	s.Kill(s.Site("r1-s3"))
	for _, site := range s.Sites[12:] {
		site.Side = 1
	}
	s.Run(3 * time.Second)
	require.Equal(t, []string{"r1/r1-s3 SILENT", "r2/ UNREACHABLE"}, missing(s.await(t, "r0-s0", &kestrelv1.SearchRequest{})))
	require.Empty(t, s.await(t, "r0-s0", &kestrelv1.SearchRequest{Sites: []string{"r1-s2"}}).Missing)

	s.Restart(s.Site("r1-s3"))
	s.Run(1500 * time.Millisecond)
	request := &kestrelv1.SearchRequest{Regions: []string{"r1"}}
	require.Equal(t, []string{"r1/r1-s3 PARTIAL"}, missing(s.await(t, "r0-s0", request)))
	s.Run(gossip.SilenceLimit - time.Second)
	require.Empty(t, s.await(t, "r0-s0", request).Missing)

	request.MaxAgeMs = 100
	require.Contains(t, missing(s.await(t, "r0-s0", request)), "r1/ TOO_OLD")
}

func TestASiteWhoseHostsAllFallSilentIsFlaggedUntilTheyAreDeclaredGone(t *testing.T) {
	s := warm(1, 3, 60, 0)
	s.PauseClient(s.Site("r0-s1"), time.Hour)
	s.Run(5 * time.Second)
	for range 8 {
		require.Equal(t, []string{"r0/r0-s1 PARTIAL"}, missing(s.await(t, "r0-s0", &kestrelv1.SearchRequest{})))
	}
	s.Run(10 * time.Minute)
	require.Equal(t, []string{"r0/r0-s1 LOST_HOSTS"}, missing(s.await(t, "r0-s0", &kestrelv1.SearchRequest{})))
	s.forgetSilent(s.Site("r0-s1"))
	s.Run(2 * time.Second)
	require.Empty(t, s.await(t, "r0-s0", &kestrelv1.SearchRequest{}).Missing)
}

func TestAGroupOutlivesAllItsMembersAndARegionItsPortersAndRelays(t *testing.T) {
	s := warm(2, 20, 400, 0)
	layout := groups.NewLayout(s.Fleet, "r1-s0")
	var want []string
	for _, name := range slices.Concat(layout.Own.Groups[0].Usual(), layout.Own.Porters.Usual(), layout.Relays) {
		s.Kill(s.Site(name))
		want = append(want, "r1/"+name+" SILENT")
	}
	s.Run(4 * time.Second)
	answer := s.await(t, "r0-s0", &kestrelv1.SearchRequest{Query: "cpu < 20"})
	require.ElementsMatch(t, want, missing(answer))
}

func TestASiteCutOffFindsItsOwnHosts(t *testing.T) {
	s := warm(1, 20, 200, 0)
	s.Site("r0-s7").Side = 1
	s.Run(8 * time.Second)
	answer := s.await(t, "r0-s7", &kestrelv1.SearchRequest{})
	require.Len(t, answer.Rows, 10)
	require.Len(t, answer.Missing, 19)
}

func TestTheRosterCanChange(t *testing.T) {
	s := warm(2, 6, 120, 0)
	regions := slices.Clone(s.Fleet.Regions)
	regions[1].Sites = regions[1].Sites[:5]
	whole := s.Fleet
	s.Kill(s.Site("r1-s5"))
	for _, c := range []struct {
		fleet   *topology.Topology
		wait    time.Duration
		missing []string
	}{
		// The site's hosts are alive. That an operator calls them gone does not end the time in which they could move.
		{topology.New(regions), 2 * time.Second, []string{"/ OTHER_SITES"}},
		{topology.New(regions), 6500 * time.Millisecond, nil},
		{whole, 2 * time.Second, []string{"r1/r1-s5 SILENT"}},
	} {
		for _, site := range s.Sites {
			s.step(site, func(now clock.Time) {
				site.Node.SetTopology(c.fleet, now)
				must(site.kestrel().ForgetSilent(now))
			})
		}
		s.Run(c.wait)
		answer := s.await(t, "r0-s0", &kestrelv1.SearchRequest{})
		require.Equal(t, c.missing, missing(answer))
		require.Len(t, answer.Rows, 110)
	}
}

func TestAMisspeltNameIsNotAnEmptyAnswer(t *testing.T) {
	s := warm(2, 4, 800, 0)
	require.ErrorContains(t, s.await(t, "r0-s0", &kestrelv1.SearchRequest{Query: "cpu < 50 and ram_fre > 1"}).Misspelling,
		`position 14: no host searched has reported a numeric attribute named "ram_fre"`)
	// The names are known although no host in the pulled group need have them.
	answer := s.await(t, "r0-s0", &kestrelv1.SearchRequest{Query: "cpu > 99.9 and gpus > 100 and gpu = none"})
	require.NoError(t, answer.Misspelling)
	require.Empty(t, answer.Rows)
}

func TestLimitedAnswersDiffer(t *testing.T) {
	s := warm(1, 10, 500, 0)
	firsts := map[string]bool{}
	for range 20 {
		answer := s.await(t, "r0-s0", &kestrelv1.SearchRequest{Query: "cpu < 50", Limit: 1})
		require.True(t, answer.LimitReached)
		firsts[answer.Rows[0].ID] = true
	}
	require.Greater(t, len(firsts), 15)
}

func TestFlappingHidesNothingAndAtMostDoublesTraffic(t *testing.T) {
	s := warm(2, 10, 1000, 40)
	start := s.Now()
	calm, _ := s.traffic(10 * time.Second)
	for _, site := range s.Sites {
		site.Mood = searchcheck.Flapping
	}
	s.Run(7 * time.Second)
	flapping, _ := s.traffic(10 * time.Second)
	require.Less(t, flapping, 2*calm)
	summary := s.Check(start, s.Now())
	require.Empty(t, summary.Examples)
	require.Zero(t, summary.Calm.Incomplete)
}

func TestLossRarelyFlagsAnAnswer(t *testing.T) {
	s := warm(3, 20, 600, 100)
	start := s.Now()
	s.Lost = .01
	s.Run(20 * time.Second)
	figures := s.Check(start, s.Now()).Calm.Figures()
	require.Less(t, figures.IncompletePercent, 1.0)
	require.Less(t, float64(figures.Age.P99), 2500.0)
}

// Two losses in a row flag a whole second's answers, so one run says little of the rate.
func TestLossRarelyFlagsAnAnswerOverManyRuns(t *testing.T) {
	t.Parallel()
	const runs = 12
	var percent float64
	for seed := range uint64(runs) {
		s := New(Config{Seed: seed + 1, Fleet: topologytest.Reference(3, 20), Hosts: 600, Queries: 100})
		s.Run(warmUp)
		start := s.Now()
		s.Lost = .01
		s.Run(20 * time.Second)
		figures := s.Check(start, s.Now()).Calm.Figures()
		require.Less(t, float64(figures.Age.P99), 2500.0)
		percent += figures.IncompletePercent / runs
	}
	require.Less(t, percent, 1.0)
}

func TestAFleetWithoutHostsIsNearlySilent(t *testing.T) {
	s := warm(2, 50, 0, 0)
	_, messages := s.traffic(10 * time.Second)
	require.Less(t, messages, int64(3*10*len(s.Sites)), "over three messages a second for each site")
	answer := s.await(t, "r0-s0", &kestrelv1.SearchRequest{Query: "cpu < 50"})
	require.Empty(t, answer.Missing)
}
