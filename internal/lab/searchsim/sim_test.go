package searchsim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/search/gossip"
	"example.com/kestrel/internal/core/search/query"
	"example.com/kestrel/internal/lab/searchcheck"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/table"
	"example.com/kestrel/internal/wire/searchwire"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed to simulate")
	seeds     = flag.Uint64("seeds", 6, "how many seeds to simulate")

	coldSites = flag.Int("sites", 12, "the sites in each region of a fleet that starts cold")
)

const warmUp = 6 * time.Second

func small(seed uint64) Config {
	sizes := [][]int{{8, 5, 2}, {16, 1}, {6}, {4, 4, 4, 4}}[seed%4]
	fleet := topologytest.Fleet(sizes, func(a, b int) time.Duration { return time.Duration(60*(a+b)) * time.Millisecond })
	fleet.Search.Groups = []int{0, 4, 0, 6, 3, 0, 4}[seed%7]
	fleet.Search.SitesPerShard = []int{100, 4, 8, 100, 3}[seed%5]
	// With few hosts some sites are vacant.
	return Config{Seed: seed, Fleet: fleet, Hosts: []int{200, 200, 10}[seed%3], Queries: 25}
}

func TestStormsNeverBreakThePromiseAndLeaveNoTrace(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			replay := fmt.Sprintf("go test ./internal/lab/searchsim -run Storms -seed %d -seeds 1", seed)
			s := New(small(seed))
			s.Run(warmUp)
			s.Storm(40 * time.Second)
			s.Run(15 * time.Second)
			healed := s.Now()
			s.Run(5 * time.Second)
			summary := s.Check(healed, s.Now())
			require.Empty(t, summary.Examples, replay)
			require.Positive(t, summary.CheckedComplete, replay)
			require.Positive(t, summary.Calm.Answered, replay)
			require.Zero(t, summary.Calm.Incomplete, replay)
		})
	}
}

func TestASeedReplays(t *testing.T) {
	run := func(seed uint64) uint64 {
		s := New(small(seed))
		s.Storm(15 * time.Second)
		return s.Trace()
	}
	require.Equal(t, run(4), run(4))
	require.NotEqual(t, run(4), run(16))
}

func batchesOf(message *searchwire.Message) []*searchwire.Batch {
	if message.Offer != nil {
		return []*searchwire.Batch{message.Offer.Batch}
	}
	return append(message.Gossip.GetBatches(), message.Delivery.GetBatches()...)
}

// dropHosts plants a bug that takes some hosts out of the parts of offers.
func dropHosts(drop func(node *gossip.Node, part int, row *table.Row) bool) Tamper {
	return func(node *gossip.Node, message *searchwire.Message, now clock.Time) {
		for i, part := range message.Offer.GetBatch().GetParts() {
			rows, err := table.Decode(part, now)
			must(err)
			message.Offer.Batch.Parts[i] = table.Encode(slices.DeleteFunc(rows, func(row table.Row) bool { return drop(node, i, &row) }), now)
		}
	}
}

func inOneRange(_ *gossip.Node, _ int, row *table.Row) bool {
	return query.Range{Attribute: table.Attribute("cpu"), Low: 50, High: 75}.Holds(row)
}

func lingering(node *gossip.Node, part int, row *table.Row) bool {
	groups := node.Layout().Own.Groups
	return part < len(groups) && !groups[part].Holds(row)
}

func TestTheCheckerNoticesPlantedBugs(t *testing.T) {
	for name, bug := range map[string]struct {
		rule    searchcheck.Rule
		tamper  Tamper
		skipCut bool
	}{
		"stamping on arrival": {rule: searchcheck.Stale, tamper: func(node *gossip.Node, m *searchwire.Message, now clock.Time) {
			m.YourReading = node.Reading(now).Microseconds()
		}},
		"no last cut":     {rule: searchcheck.Stale, skipCut: true},
		"a range is lost": {rule: searchcheck.Hidden, tamper: dropHosts(inOneRange)},
		"the best are lost": {rule: searchcheck.Skipped, tamper: dropHosts(func(_ *gossip.Node, _ int, row *table.Row) bool {
			return query.Range{Attribute: table.Attribute("cpu"), Low: 0, High: 10}.Holds(row)
		})},
		"never partial": {rule: searchcheck.Hidden, tamper: func(_ *gossip.Node, m *searchwire.Message, _ clock.Time) {
			for _, batch := range batchesOf(m) {
				batch.Partial = false
			}
		}},
		"silent sites count as covered": {rule: searchcheck.Hidden, tamper: func(_ *gossip.Node, m *searchwire.Message, _ clock.Time) {
			if m.Answer != nil {
				m.Answer.Coverage = nil
			}
		}},
		"members ignore the query": {rule: searchcheck.Mismatch, tamper: func(_ *gossip.Node, m *searchwire.Message, _ clock.Time) {
			if m.Request != nil {
				m.Request.Search.Query = ""
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(30) {
				config := small(12 * seed)
				config.Start, config.SkipLastCut = Kestrel(bug.tamper), bug.skipCut
				s := New(config)
				s.Run(warmUp)
				s.Storm(40 * time.Second)
				if s.Check(0, 0).Violations[bug.rule] > 0 {
					return
				}
			}
			t.Fatalf("30 storms never showed that %s", bug.rule)
		})
	}
}
