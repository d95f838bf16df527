package groups

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/core/search/query"
	"example.com/kestrel/internal/shared/quantity"
	"example.com/kestrel/internal/shared/table"
)

// Attribute is an attribute whose values may be cut into ranges.
type Attribute struct {
	Name string
	Unit quantity.Unit

	// bounds rise from minus to plus infinity, and edges spell those between.
	bounds []float64
	edges  []string
}

func attributesOf(fleet *topology.Topology) (attributes []Attribute) {
	for _, config := range fleet.Search.WithDefaults().Attributes {
		edges, unit, err := config.Values()
		if err != nil {
			panic(err)
		}
		bounds := slices.Concat([]float64{math.Inf(-1)}, edges, []float64{math.Inf(1)})
		attributes = append(attributes, Attribute{config.Name, unit, bounds, config.Edges})
	}
	return attributes
}

// Group is the hosts of a shard that lie in one range of each attribute. A shard's groups do not
// overlap, and every host is in one.
type Group struct {
	Shard *Shard
	// Index is the group's place in its shard.
	Index int
	Name  string
	// Team holds the group's hosts.
	Team

	ranges []query.Range
}

// MayMatch is false only if no host of the group can match a query.
func (g *Group) MayMatch(q *query.Query) bool { return q.MayMatchRanges(g.ranges) }

// Holds reports whether a report lies in the group's ranges.
func (g *Group) Holds(row *table.Row) bool {
	for _, r := range g.ranges {
		if !r.Holds(row) {
			return false
		}
	}
	return true
}

// Filter is [Group.Holds] for all the rows of a block.
func (g *Group) Filter(block *table.Block) table.Set {
	rows := block.All
	for _, r := range g.ranges {
		rows = r.Filter(block, rows)
	}
	return rows
}

// box has, for each attribute, the places of two of its bounds.
type box struct {
	spans [][2]int
	// next is the attribute whose turn it is to be cut.
	next int
}

// cut halves the space of all reports until it has so many groups, or has no edge left. The
// attributes take turns, each at its middle edge, and lower halves go first.
func cut(attributes []Attribute, count int) (groups []*Group) {
	var whole box
	for _, attribute := range attributes {
		whole.spans = append(whole.spans, [2]int{0, len(attribute.bounds) - 1})
	}
	open, done := []box{whole}, []box(nil)
	for ; len(open) > 0; open = open[1:] {
		if halves := open[0].halve(); halves != nil && len(open)+len(done) < count {
			open = append(open, halves...)
		} else {
			done = append(done, open[0])
		}
	}
	slices.SortFunc(done, func(a, b box) int {
		return slices.CompareFunc(a.spans, b.spans, func(a, b [2]int) int { return cmp.Compare(a[0], b[0]) })
	})
	for i, b := range done {
		groups = append(groups, b.group(i, attributes))
	}
	return groups
}

func (b box) halve() []box {
	for turn := range b.spans {
		i := (b.next + turn) % len(b.spans)
		if middle := (b.spans[i][0] + b.spans[i][1]) / 2; middle > b.spans[i][0] {
			low, high := box{slices.Clone(b.spans), i + 1}, box{slices.Clone(b.spans), i + 1}
			low.spans[i][1], high.spans[i][0] = middle, middle
			return []box{low, high}
		}
	}
	return nil
}

func (b box) group(index int, attributes []Attribute) *Group {
	g := &Group{Index: index}
	var names []string
	for i, a := range attributes {
		switch low, high := b.spans[i][0], b.spans[i][1]; {
		case low == 0 && high > len(a.edges):
			continue
		case low == 0:
			names = append(names, a.Name+" <"+a.edges[high-1])
		case high > len(a.edges):
			names = append(names, a.Name+" >="+a.edges[low-1])
		default:
			names = append(names, a.Name+" "+a.edges[low-1]+"-"+a.edges[high-1])
		}
		g.ranges = append(g.ranges, query.Range{Attribute: table.Attribute(a.Name), Low: a.bounds[b.spans[i][0]], High: a.bounds[b.spans[i][1]]})
	}
	g.Name = cmp.Or(strings.Join(names, ", "), "all")
	return g
}
