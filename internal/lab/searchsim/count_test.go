package searchsim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/search/gossip"
	"example.com/kestrel/internal/lab/searchcheck"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/table"
	"example.com/kestrel/internal/wire/searchwire"
)

// settled is how long hosts must have reported for the groups to add them up.
const settled = 13 * time.Second

// counts has what a run of counts of all hosts gave.
type counts struct{ whole, flagged, tooMany, tooFew, mostRows int }

// countAll keeps counting, from every site in turn, a fleet of which so many hosts report all the time.
func (s *Sim) countAll(hosts int, every time.Duration) *counts {
	var c counts
	var ask func(turn int)
	ask = func(turn int) {
		s.Ask(s.Sites[turn%len(s.Sites)], &kestrelv1.SearchRequest{Count: true}, func(a Answer) {
			switch {
			case a.Count > hosts:
				c.tooMany++
			case len(a.Missing) > 0:
				c.flagged++
			case a.Count < hosts:
				c.tooFew++
			default:
				c.whole++
			}
			c.mostRows = max(c.mostRows, a.Sent)
		})
		s.after(every, nil, func() { ask(turn + 1) })
	}
	ask(0)
	return &c
}

func (s *Sim) recounts() (sum uint64) {
	for _, site := range s.Sites {
		sum += site.kestrel().Counters.Recounts
	}
	return sum
}

func flappingFleet(tamper Tamper) *Sim {
	s := New(Config{Seed: 1, Fleet: topologytest.Reference(3, 6), Hosts: 3600, Start: Kestrel(tamper)})
	for _, site := range s.Sites {
		site.Mood = searchcheck.Flapping
	}
	s.Run(settled)
	return s
}

func TestACountSendsSumsAndNoHosts(t *testing.T) {
	s := flappingFleet(nil)
	answer := s.await(t, "r0-s0", &kestrelv1.SearchRequest{Count: true})
	require.Empty(t, answer.Missing)
	require.Equal(t, s.Hosts, answer.Count)
	require.Equal(t, 3, answer.Sent, "one sum for each region")
	require.Equal(t, s.Hosts, int(answer.Census.Expected))

	answer = s.await(t, "r0-s0", &kestrelv1.SearchRequest{Count: true, Sites: []string{"r1-s2", "r2-s0"}})
	require.Equal(t, 400, answer.Count)
	require.Equal(t, 7, s.await(t, "r0-s0", &kestrelv1.SearchRequest{Count: true, Limit: 7}).Count)
	require.Equal(t, s.Hosts, s.await(t, "r0-s0", &kestrelv1.SearchRequest{Count: true, MaxAgeMs: 2500}).Count)
	require.NotEmpty(t, s.await(t, "r0-s0", &kestrelv1.SearchRequest{Count: true, MaxAgeMs: 500}).Missing)
}

func TestAHostThatCrossesAnEdgeCountsOnce(t *testing.T) {
	run := func(tamper Tamper) (*counts, uint64) {
		s := flappingFleet(tamper)
		// The groups then often hold different batches.
		s.Lag = 30 * time.Millisecond
		c := s.countAll(s.Hosts, 20*time.Millisecond)
		s.Run(6 * time.Second)
		return c, s.recounts()
	}
	c, recounts := run(nil)
	require.Zero(t, c.tooMany+c.tooFew+c.flagged, "%+v", *c)
	require.Greater(t, c.whole, 250)
	require.Positive(t, recounts)

	c, _ = run(func(_ *gossip.Node, m *searchwire.Message, _ clock.Time) {
		for i := range m.Answer.GetTally().GetBatches() {
			m.Answer.Tally.Batches[i] = 1
		}
	})
	require.Positive(t, c.tooMany, "the planted bug: all batches pass for the same")
	require.Positive(t, c.tooFew)
}

// roam has a host report once a second, to each site of a route in turn and then to its last.
func (s *Sim) roam(id string, sender uint64, route []string, serial uint64) {
	site := s.Site(route[min(int(serial), len(route)-1)])
	report := gossip.Report{Row: new(table.Builder).Row(id, map[string]float64{"cpu": float64(40 + 20*(serial%2))}, nil)}
	report.Order = gossip.Order{Sender: sender, Serial: serial + 1}
	for earlier, name := range route[:min(int(serial), len(route))] {
		if name != site.Name {
			report.SerialElsewhere = uint64(earlier) + 1
		}
	}
	s.sendReports(site, []gossip.Report{report}, s.read(&site.client), reportAttempts)
	s.after(time.Second, nil, func() { s.roam(id, sender, route, serial+1) })
}

func TestAHostThatMovesToAnotherSiteCountsOnce(t *testing.T) {
	stay := func(site string, seconds int) []string { return slices.Repeat([]string{site}, seconds) }
	home := stay("r0-s1", 14)
	for name, route := range map[string][]string{
		"in its region":     slices.Concat(home, stay("r0-s2", 1)),
		"to another region": slices.Concat(home, stay("r2-s2", 1)),
		"for one report":    slices.Concat(home, stay("r1-s2", 1), stay("r0-s1", 1)),
		"and back":          slices.Concat(home, stay("r1-s2", 3), stay("r0-s1", 1)),
		"and back later":    slices.Concat(home, stay("r1-s2", 6), stay("r0-s1", 1)),
		"and on":            slices.Concat(home, stay("r1-s2", 1), stay("r2-s3", 2), stay("r0-s4", 1)),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run := func(tamper Tamper) *counts {
				s := New(Config{Seed: 1, Fleet: topologytest.Reference(3, 6), Hosts: 3600, Start: Kestrel(tamper)})
				s.roam("rover", 7, route, 0)
				s.Run(settled)
				c := s.countAll(s.Hosts+1, 50*time.Millisecond)
				s.Run(time.Duration(len(route)) * time.Second)
				return c
			}
			c := run(nil)
			require.Zero(t, c.tooMany+c.tooFew, "%+v", *c)
			require.Greater(t, c.whole, 50)
			require.Less(t, c.mostRows, 3600/2, "only the rover and contested sites travel as rows")

			c = run(func(_ *gossip.Node, m *searchwire.Message, _ clock.Time) {
				for _, batch := range batchesOf(m) {
					batch.Newcomers = nil
				}
			})
			require.Positive(t, c.tooMany, "the planted bug: no site marks its newcomers")
		})
	}
}

func TestAHostWhoseEarlierReportsHaveExpiredCountsAsSoonAsItsSiteIsWhole(t *testing.T) {
	for _, hosts := range []int{900, 3600} {
		s := New(Config{Seed: 1, Fleet: topologytest.Reference(2, 3), Hosts: hosts})
		s.Run(settled)
		c := s.countAll(s.Hosts, 50*time.Millisecond)
		s.PauseClient(s.Site("r1-s1"), 7*time.Second)
		s.Run(12 * time.Second)
		require.Zero(t, c.tooMany+c.tooFew, "%+v", *c)
		require.Greater(t, c.whole, 80)
	}
}

func TestNoHostCountsTwiceWhileNodesCutTheShardsDifferently(t *testing.T) {
	s := New(Config{Seed: 1, Fleet: topologytest.Reference(1, 12), Hosts: 4800})
	s.Run(settled)
	c := s.countAll(s.Hosts, 20*time.Millisecond)
	for _, sites := range []int{6, 4, 12, 3, 6} {
		fleet := topology.New(s.Fleet.Regions)
		fleet.Search.SitesPerShard = sites
		s.spread(fleet)
		s.Run(5 * time.Second)
	}
	require.Zero(t, c.tooMany+c.tooFew, "%+v", *c)
	require.Positive(t, c.whole)
}

func TestCountsKeepThePromiseThroughStorms(t *testing.T) {
	counting := slices.IndexFunc(searchcheck.Mix, func(q searchcheck.Query) bool { return q.Count })
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			replay := fmt.Sprintf("go test ./internal/lab/searchsim -run CountsKeep -seed %d -seeds 1", seed)
			config := small(seed)
			config.Hosts, config.Queries = 2400, 0
			s := New(config)
			s.Run(settled)
			var ask func()
			ask = func() {
				s.askMix(s.Sites[s.random.IntN(len(s.Sites))], counting)
				s.after(200*time.Millisecond, nil, ask)
			}
			ask()
			c := s.countAll(s.Hosts, 200*time.Millisecond)
			s.Storm(30 * time.Second)
			s.Run(20 * time.Second)
			summary := s.Check(0, 0)
			require.Empty(t, summary.Examples, replay)
			require.Positive(t, summary.CheckedComplete, replay)
			require.Zero(t, c.tooMany+c.tooFew, "%+v: %s", *c, replay)
			require.Positive(t, c.whole, replay)
		})
	}
}
