// Package topology describes a fleet: its regions, their sites and the round trips between them.
package topology

import "time"

// Site is an edge location and the addresses of its node.
type Site struct {
	Name   string
	Region string
	// Addr serves the client API, PeerAddr other nodes (TCP and UDP), HTTPAddr metrics and JSON.
	Addr, PeerAddr, HTTPAddr string
}

// Region is a set of sites that can fail together.
type Region struct {
	Name  string
	Sites []Site
	// RoundTrips holds the round trip to every other region, by name.
	RoundTrips map[string]time.Duration
}

// Topology is an immutable description of a fleet.
type Topology struct {
	Regions []Region

	sites   map[string]Site
	regions map[string]Region
}

// New indexes regions, which the caller must not change afterwards.
func New(regions []Region) *Topology {
	t := &Topology{Regions: regions, sites: map[string]Site{}, regions: map[string]Region{}}
	for _, region := range regions {
		t.regions[region.Name] = region
		for _, site := range region.Sites {
			t.sites[site.Name] = site
		}
	}
	return t
}

// Site finds a site by name.
func (t *Topology) Site(name string) (Site, bool) {
	site, ok := t.sites[name]
	return site, ok
}

// Region finds a region by name.
func (t *Topology) Region(name string) (Region, bool) {
	region, ok := t.regions[name]
	return region, ok
}

// RegionOf names the region of a site, or is empty for an unknown site.
func (t *Topology) RegionOf(site string) string { return t.sites[site].Region }

// RoundTrip is the round trip between two regions, and zero inside one.
func (t *Topology) RoundTrip(from, to string) time.Duration { return t.regions[from].RoundTrips[to] }
