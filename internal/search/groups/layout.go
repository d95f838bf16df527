// Package groups derives from the topology, with no agreement between nodes, a region's gossip
// groups, the nodes that should serve each, and which groups a query must pull.
package groups

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"example.com/kestrel/internal/search/quantity"
	"example.com/kestrel/internal/search/table"
	"example.com/kestrel/internal/topology"
)

// ID names a group on the wire. It follows from the group's bounds, so nodes with different
// configurations never mistake each other's groups. It is never zero.
type ID uint32

// Group holds a region's hosts with Low <= attribute < High.
type Group struct {
	ID ID
	// Index is the group's place in [Layout.Groups].
	Index     int
	Name      string
	Low, High float64
	// Candidates are the nodes to use as members, best first.
	Candidates []string
}

// Attribute is an attribute that has groups, which are in rising order.
type Attribute struct {
	Name   string
	Word   table.Word
	Unit   quantity.Unit
	Groups []*Group
}

// Layout is one node's immutable view of search.
type Layout struct {
	Fleet        *topology.Topology
	Self, Region string
	// Roster has the sites of the region by name, and RosterHash tells it from any other.
	Roster     []string
	RosterHash uint64
	// Attributes is never empty. The lowest group of the first also holds the hosts that lack it,
	// so that its groups together hold every host.
	Attributes []Attribute
	Groups     []*Group
	// Vacant is the last group. It holds the empty batches of sites without hosts, which spares
	// them one for every other group.
	Vacant  *Group
	Members int
	// Relays are the region's nodes that carry queries to other regions.
	Relays []string
	// Porters are the nodes to hand batches to, best first. PorterCount of them are in use.
	Porters     []string
	PorterCount int

	positions    map[string]int
	byID         map[ID]*Group
	counterparts map[string][]string
}

// NewLayout lays out the region of a site. The topology must be valid and hold the site.
func NewLayout(fleet *topology.Topology, self string) *Layout {
	config := fleet.Search.WithDefaults()
	l := &Layout{
		Fleet: fleet, Self: self, Region: fleet.RegionOf(self), Members: config.Members,
		positions: map[string]int{}, byID: map[ID]*Group{}, counterparts: map[string][]string{},
	}
	l.Roster = siteNames(fleet, l.Region)
	l.RosterHash = xxhash.Sum64String(strings.Join(l.Roster, " "))
	for i, site := range l.Roster {
		l.positions[site] = i
	}
	for _, attribute := range config.Attributes {
		l.addAttribute(attribute)
	}
	l.Vacant = l.addGroup("vacant sites", "vacant sites", 0, 0)
	l.rankCandidates()
	return l
}

func siteNames(fleet *topology.Topology, name string) []string {
	region, _ := fleet.Region(name)
	names := make([]string, len(region.Sites))
	for i, site := range region.Sites {
		names[i] = site.Name
	}
	slices.Sort(names)
	return names
}

func (l *Layout) addAttribute(config topology.SearchAttribute) {
	edges, unit, err := config.Values()
	if err != nil {
		panic(err)
	}
	attribute := Attribute{Name: config.Name, Word: table.Attribute(config.Name), Unit: unit}
	bounds := slices.Concat([]float64{math.Inf(-1)}, edges, []float64{math.Inf(1)})
	for i := range len(edges) + 1 {
		identity := fmt.Sprint(config.Name, " ", bounds[i], bounds[i+1], len(l.Groups) == 0)
		attribute.Groups = append(attribute.Groups, l.addGroup(rangeName(config, i), identity, bounds[i], bounds[i+1]))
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

func (l *Layout) addGroup(name, identity string, low, high float64) *Group {
	group := &Group{ID: ID(xxhash.Sum64String(identity)) | 1, Index: len(l.Groups), Name: name, Low: low, High: high}
	l.Groups = append(l.Groups, group)
	l.byID[group.ID] = group
	return group
}

// Group returns the group with an ID, or nil.
func (l *Layout) Group(id ID) *Group { return l.byID[id] }

// SameGroups reports whether another layout has the same groups in the same order.
func (l *Layout) SameGroups(other *Layout) bool {
	return slices.EqualFunc(l.Groups, other.Groups, func(a, b *Group) bool { return a.ID == b.ID })
}

// Position returns a site's place in the roster.
func (l *Layout) Position(site string) (int, bool) {
	position, ok := l.positions[site]
	return position, ok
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
