// Package groups derives from the topology, with no agreement between nodes, the gossip groups, the
// shards of each region and the nodes that should serve them, and which groups a query must pull.
package groups

import (
	"math"
	"slices"
	"time"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/core/rendezvous"
	"example.com/kestrel/internal/shared/quantity"
	"example.com/kestrel/internal/shared/table"
)

// Group holds a shard's hosts with Low <= attribute < High.
type Group struct {
	// Index is the group's place in [Layout.Groups].
	Index     int
	Name      string
	Low, High float64
}

// Attribute is an attribute that has groups, which are in rising order.
type Attribute struct {
	Name   string
	Word   table.Word
	Unit   quantity.Unit
	Groups []*Group
}

// Layout is one node's view of search. Its exported fields never change. [Layout.Shards] and the
// methods that return shards or their members belong to one goroutine; any may call the others.
type Layout struct {
	Fleet        *topology.Topology
	Self, Region string
	// Attributes is never empty. The lowest group of the first also holds the hosts that lack it,
	// so that its groups together hold every host.
	Attributes []Attribute
	Groups     []*Group
	Members    int
	// Own is the shard of the node's site.
	Own *Shard
	// Relays are the region's nodes that carry queries to other regions, this node's favourite first.
	Relays []string
	// Watched are the members of the next region that this node sends heartbeats.
	Watched []string

	shards map[string][]*Shard
}

// NewLayout lays out the fleet for a site. The topology must be valid and hold the site.
func NewLayout(fleet *topology.Topology, self string) *Layout {
	config := fleet.Search.WithDefaults()
	l := &Layout{
		Fleet: fleet, Self: self, Region: fleet.RegionOf(self), Members: config.Members,
		shards: map[string][]*Shard{},
	}
	for _, attribute := range config.Attributes {
		l.addAttribute(attribute)
	}
	l.Own, l.Relays = l.ShardOf(self), rendezvous.Ranked(self, chooseRelays(l.Shards(l.Region)))
	l.Watched = l.watched()
	return l
}

// ShardOf returns the shard of a site of the node's region, or nil.
func (l *Layout) ShardOf(site string) *Shard {
	for _, shard := range l.Shards(l.Region) {
		if _, ok := shard.Position(site); ok {
			return shard
		}
	}
	return nil
}

func (l *Layout) addAttribute(config topology.SearchAttribute) {
	edges, unit, err := config.Values()
	if err != nil {
		panic(err)
	}
	attribute := Attribute{Name: config.Name, Word: table.Attribute(config.Name), Unit: unit}
	bounds := slices.Concat([]float64{math.Inf(-1)}, edges, []float64{math.Inf(1)})
	for i := range len(edges) + 1 {
		group := &Group{Index: len(l.Groups), Name: rangeName(config, i), Low: bounds[i], High: bounds[i+1]}
		l.Groups, attribute.Groups = append(l.Groups, group), append(attribute.Groups, group)
	}
	l.Attributes = append(l.Attributes, attribute)
}

func rangeName(config topology.SearchAttribute, i int) string {
	switch {
	case len(config.Edges) == 0:
		return config.Name
	case i == 0:
		return config.Name + " <" + config.Edges[0]
	case i == len(config.Edges):
		return config.Name + " >=" + config.Edges[i-1]
	}
	return config.Name + " " + config.Edges[i-1] + "-" + config.Edges[i]
}

// GroupOf returns the group of an attribute that holds a row, or nil.
func (l *Layout) GroupOf(attribute int, row *table.Row) *Group {
	value, ok := row.Number(l.Attributes[attribute].Word)
	if !ok && attribute > 0 {
		return nil
	}
	for _, group := range l.Attributes[attribute].Groups {
		if !ok || value < group.High {
			return group
		}
	}
	return nil
}

// File appends, for each group, the rows of a block that it holds.
func (l *Layout) File(filed []table.Set, block *table.Block) []table.Set {
	for _, attribute := range l.Attributes {
		column := block.Attribute(attribute.Word)
		rest := column.Rows
		for _, group := range attribute.Groups {
			rows := column.Between(rest, group.Low, math.Nextafter(group.High, math.Inf(-1)))
			if rest &^= rows; group.Index == 0 {
				rows |= block.All &^ column.Rows
			}
			filed = append(filed, rows)
		}
	}
	return filed
}

// RoundTrip is the expected round trip to a site, and zero inside the region.
func (l *Layout) RoundTrip(site string) time.Duration {
	return l.Fleet.RoundTrip(l.Region, l.Fleet.RegionOf(site))
}

// Unit returns the unit of an attribute that has groups.
func (l *Layout) Unit(name string) (unit quantity.Unit, grouped bool) {
	for i := range l.Attributes {
		if l.Attributes[i].Name == name {
			return l.Attributes[i].Unit, true
		}
	}
	return quantity.Plain, false
}

// HasSite reports whether the fleet has a site.
func (l *Layout) HasSite(name string) bool { return l.Fleet.RegionOf(name) != "" }

// HasRegion reports whether the fleet has a region.
func (l *Layout) HasRegion(name string) bool {
	_, ok := l.Fleet.Region(name)
	return ok
}
