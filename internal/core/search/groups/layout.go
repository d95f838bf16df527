// Package groups derives from the topology, with no agreement between nodes, the shards of each
// region, their gossip groups, the nodes that should serve them, and which groups a query must pull.
package groups

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/core/rendezvous"
	"example.com/kestrel/internal/core/search/query"
	"example.com/kestrel/internal/shared/quantity"
)

// Layout is one node's view of search. Its exported fields never change. [Layout.Shards] and the
// methods that return shards or their members belong to one goroutine; any may call the others.
type Layout struct {
	Fleet        *topology.Topology
	Self, Region string
	// Attributes are those that groups may be cut by. There is at least one.
	Attributes []Attribute
	// Own is the shard of the node's site.
	Own *Shard
	// Relays are the region's nodes that carry queries to other regions, this node's favourite first.
	Relays []string
	// Timekeepers are the relays that ask other regions for the time, in the same order at every node. A fleet of one region has none.
	Timekeepers []string
	// Watched are the members of the next region that this node sends heartbeats.
	Watched []string
	// Roster tells the fleet's regions and sites from any others.
	Roster uint64

	shards map[string][]*Shard
}

// NewLayout lays out the fleet for a site. The topology must be valid and hold the site.
func NewLayout(fleet *topology.Topology, self string) *Layout {
	l := &Layout{
		Fleet: fleet, Self: self, Region: fleet.RegionOf(self), Attributes: attributesOf(fleet), shards: map[string][]*Shard{},
	}
	relays := chooseRelays(l.Shards(l.Region))
	l.Own, l.Relays = l.ShardOf(self), rendezvous.Ranked(self, relays)
	if slices.ContainsFunc(fleet.Regions, func(r topology.Region) bool { return r.Name != l.Region && len(r.Sites) > 0 }) {
		l.Timekeepers = relays[:min(len(relays), minRelays)]
	}
	l.Watched = l.watched()
	for site := range fleet.Sites() {
		l.Roster += xxhash.Sum64String(site.Region + " " + site.Name)
	}
	return l
}

// Shards returns the shards of a region, or nil. Those of other regions are worked out on first
// use, because few nodes need them.
func (l *Layout) Shards(region string) []*Shard {
	shards, known := l.shards[region]
	if !known && l.HasRegion(region) {
		shards = divide(l.Fleet, region)
		l.shards[region] = shards
	}
	return shards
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

// Scope returns the regions that can hold a match.
func (l *Layout) Scope(q *query.Query) []string {
	var regions []string
	for _, region := range l.Fleet.Regions {
		sites := region.Sites
		if !q.NamesSites() {
			sites = sites[:min(1, len(sites))]
		}
		if q.MayMatchNewSite(region.Name) || slices.ContainsFunc(sites, func(site topology.Site) bool { return q.MayMatchSite(site.Name, region.Name) }) {
			regions = append(regions, region.Name)
		}
	}
	return regions
}

// FirstSite is the first of the node's region that has ever run. It confirms the region's sites.
func (l *Layout) FirstSite() string {
	region, _ := l.Fleet.Region(l.Region)
	for _, site := range region.Sites {
		if !site.Awaited {
			return site.Name
		}
	}
	return ""
}

// RoundTrip is the expected round trip to a site, and zero inside the region.
func (l *Layout) RoundTrip(site string) time.Duration {
	return l.Fleet.RoundTrip(l.Region, l.Fleet.RegionOf(site))
}

// Unit returns the unit of an attribute that groups may be cut by.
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
