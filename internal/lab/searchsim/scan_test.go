package searchsim

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/search/gossip"
	"example.com/kestrel/internal/shared/table"
)

type plainHost struct {
	id     string
	site   *Site
	attrs  map[string]float64
	labels map[string]string
}

// plainQuery is a query's text and, apart from it, its meaning.
type plainQuery struct {
	text    string
	matches func(plainHost) bool
}

// Values are few, so that many lie exactly on an edge or a bound.
var (
	someNumber    = rapid.Map(rapid.IntRange(-1, 9), func(n int) float64 { return float64(n) / 2 })
	someAttribute = rapid.SampledFrom([]string{"a", "b", "c"})
	someText      = rapid.SampledFrom([]string{"x", "y", "z"})
)

func drawQuery(t *rapid.T, depth int) plainQuery {
	name, bound, text := someAttribute.Draw(t, "name"), someNumber.Draw(t, "bound"), someText.Draw(t, "text")
	number := func(format string, holds func(float64) bool) plainQuery {
		return plainQuery{fmt.Sprintf(format, name, bound), func(h plainHost) bool {
			value, ok := h.attrs[name]
			return ok && holds(value)
		}}
	}
	terms := []plainQuery{
		number("%s < %v", func(v float64) bool { return v < bound }),
		number("%s <= %v", func(v float64) bool { return v <= bound }),
		number("%s > %v", func(v float64) bool { return v > bound }),
		number("%s >= %v", func(v float64) bool { return v >= bound }),
		number("%s in (%v, 1)", func(v float64) bool { return v == bound || v == 1 }),
		number("-1 < %s < %v", func(v float64) bool { return v < bound }),
		{"exists " + name, func(h plainHost) bool { _, ok := h.attrs[name]; return ok }},
		{"tag = " + text, func(h plainHost) bool { return h.labels["tag"] == text }},
		{"tag not in (x, " + text + ")", func(h plainHost) bool { return h.labels["tag"] != text && h.labels["tag"] != "x" }},
		{"region = r1", func(h plainHost) bool { return h.site.Region == "r1" }},
		{"site != r0-s1", func(h plainHost) bool { return h.site.Name != "r0-s1" }},
	}
	shape := rapid.IntRange(0, 3).Draw(t, "shape")
	if depth == 0 || shape == 0 {
		return rapid.SampledFrom(terms).Draw(t, "term")
	}
	left, right := drawQuery(t, depth-1), drawQuery(t, depth-1)
	return []plainQuery{
		1: {"not (" + left.text + ")", func(h plainHost) bool { return !left.matches(h) }},
		2: {"(" + left.text + ") and (" + right.text + ")", func(h plainHost) bool { return left.matches(h) && right.matches(h) }},
		3: {"(" + left.text + ") or (" + right.text + ")", func(h plainHost) bool { return left.matches(h) || right.matches(h) }},
	}[shape]
}

func TestSearchAgreesWithAPlainScan(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fleet := topologytest.Fleet([]int{3, 2}, func(int, int) time.Duration { return 20 * time.Millisecond })
		fleet.Search.Attributes = []topology.SearchAttribute{{Name: "a", Edges: []string{"1", "2.5"}}, {Name: "b", Edges: []string{"0", "3"}}}
		fleet.Search.SitesPerShard = rapid.IntRange(1, 3).Draw(t, "sites per shard")
		s := New(Config{Seed: rapid.Uint64().Draw(t, "seed"), Fleet: fleet})
		hosts := make([]plainHost, rapid.IntRange(0, 60).Draw(t, "hosts"))
		// The hosts move between groups before they settle.
		for second := range 7 {
			for i := range hosts {
				if second == 0 || second == 3 {
					hosts[i] = plainHost{
						fmt.Sprint("h", i), s.Sites[i%len(s.Sites)], rapid.MapOf(someAttribute, someNumber).Draw(t, "attrs"),
						rapid.MapOf(rapid.Just("tag"), someText).Draw(t, "labels"),
					}
				}
				row, err := table.NewRow(hosts[i].id, hosts[i].attrs, hosts[i].labels)
				require.NoError(t, err)
				s.sendReports(hosts[i].site, []gossip.Report{{Row: row}}, s.read(&hosts[i].site.client), reportAttempts)
			}
			s.Run(time.Second)
		}
		for range 10 {
			compareWithScan(t, s, hosts)
		}
	})
}

func compareWithScan(t *rapid.T, s *Sim, hosts []plainHost) {
	q := drawQuery(t, 3)
	request := &kestrelv1.SearchRequest{
		Query: q.text, Limit: rapid.Uint32Range(0, 12).Draw(t, "limit"),
		OrderBy: rapid.SampledFrom([]string{"", "a", "b", "c"}).Draw(t, "order"),
	}
	request.Descending = request.OrderBy != "" && rapid.Bool().Draw(t, "descending")
	rank := func(attrs map[string]float64) float64 {
		value, ok := attrs[request.OrderBy]
		if !ok {
			return math.Inf(1)
		} else if request.Descending {
			return -value
		}
		return value
	}
	want := slices.DeleteFunc(slices.Clone(hosts), func(h plainHost) bool { return !q.matches(h) })
	slices.SortFunc(want, func(a, b plainHost) int { return cmp.Compare(rank(a.attrs), rank(b.attrs)) })

	var answer *Answer
	s.Ask(s.Sites[rapid.IntRange(0, len(s.Sites)-1).Draw(t, "asker")], request, func(a Answer) { answer = &a })
	s.Run(50 * time.Millisecond)
	require.NotNil(t, answer, q.text)
	require.Empty(t, answer.Missing, q.text)
	require.Len(t, answer.Rows, min(len(want), cmp.Or(int(request.Limit), len(want))), q.text)
	unseen := slices.Clone(want)
	for i, row := range answer.Rows {
		place := slices.IndexFunc(unseen, func(h plainHost) bool { return h.id == row.ID })
		require.GreaterOrEqual(t, place, 0, "%s returned %s, which does not match or came before", q.text, row.ID)
		require.Equal(t, unseen[place].attrs, row.Attrs())
		require.Equal(t, rank(want[i].attrs), rank(row.Attrs()), "%s: place %d", q.text, i)
		unseen = slices.Delete(unseen, place, place+1)
	}
}
