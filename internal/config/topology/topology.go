// Package topology describes a fleet: its regions, their sites and the round trips between them.
package topology

import (
	"iter"
	"time"
)

// Site is an edge location and the addresses of its node.
type Site struct {
	Name   string
	Region string
	// Addr serves the client API, PeerAddr other nodes (TCP and UDP), HTTPAddr metrics and JSON.
	Addr, PeerAddr, HTTPAddr string
	// Weight is the expected load of the site's home, relative to other sites. Zero counts as one.
	Weight uint32
	// Awaited says that the site was added to a running cluster and has not answered yet. It gets no role.
	Awaited bool
}

// Region is a set of sites that can fail together.
type Region struct {
	Name string
	// Realm is empty, or names a set of regions in which homes can be made to stay.
	Realm string
	Sites []Site
	// RoundTrips holds the round trip to every other region, by name.
	RoundTrips map[string]time.Duration
}

// SiteNames lists the region's sites in their order.
func (r Region) SiteNames() []string {
	names := make([]string, len(r.Sites))
	for i, site := range r.Sites {
		names[i] = site.Name
	}
	return names
}

// StartedNames is SiteNames without the sites that are awaited, unless all are.
func (r Region) StartedNames() (names []string) {
	for _, site := range r.Sites {
		if !site.Awaited {
			names = append(names, site.Name)
		}
	}
	if len(names) == 0 {
		return r.SiteNames()
	}
	return names
}

// Topology is an immutable description of a fleet.
type Topology struct {
	// Cluster is the fleet's name, for people to read.
	Cluster  string
	Settings Settings
	Search   Search
	Regions  []Region

	sites   map[string]*Site
	regions map[string]Region
}

// New indexes regions, which the caller must not change afterwards, under the default settings.
func New(regions []Region) *Topology {
	t := &Topology{
		Cluster: defaultCluster,
		Regions: regions,
		sites:   map[string]*Site{},
		regions: map[string]Region{},
	}
	for _, region := range regions {
		t.regions[region.Name] = region
		for i := range region.Sites {
			t.sites[region.Sites[i].Name] = &region.Sites[i]
		}
	}
	return t
}

// Edited returns a copy with each site as edit leaves it, and without those for which it returns false
// or the regions that are then empty.
func (t *Topology) Edited(edit func(*Site) (keep bool)) *Topology {
	var regions []Region
	for _, region := range t.Regions {
		var sites []Site
		for _, site := range region.Sites {
			if edit(&site) {
				sites = append(sites, site)
			}
		}
		if region.Sites = sites; len(sites) > 0 {
			regions = append(regions, region)
		}
	}
	edited := New(regions)
	edited.Cluster, edited.Settings, edited.Search = t.Cluster, t.Settings, t.Search
	return edited
}

// Site finds a site by name.
func (t *Topology) Site(name string) (Site, bool) {
	site, ok := t.sites[name]
	if !ok {
		return Site{}, false
	}
	return *site, true
}

// Sites yields every site, region by region.
func (t *Topology) Sites() iter.Seq[Site] {
	return func(yield func(Site) bool) {
		for _, region := range t.Regions {
			for _, site := range region.Sites {
				if !yield(site) {
					return
				}
			}
		}
	}
}

// SiteCount is the number of sites in the fleet.
func (t *Topology) SiteCount() int { return len(t.sites) }

// Region finds a region by name.
func (t *Topology) Region(name string) (Region, bool) {
	region, ok := t.regions[name]
	return region, ok
}

// RegionOf names the region of a site, or is empty for an unknown site.
func (t *Topology) RegionOf(site string) string {
	found, _ := t.Site(site)
	return found.Region
}

// RoundTrip is the round trip between two regions, and zero inside one.
func (t *Topology) RoundTrip(from, to string) time.Duration { return t.regions[from].RoundTrips[to] }

// LongestRoundTrip is that between the two regions that are farthest apart.
func (t *Topology) LongestRoundTrip() (longest time.Duration) {
	for _, region := range t.Regions {
		for _, roundTrip := range region.RoundTrips {
			longest = max(longest, roundTrip)
		}
	}
	return longest
}
