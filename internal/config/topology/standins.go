package topology

import (
	"cmp"
	"slices"
	"time"
)

// MaxStandIns is how many sites stand in for another, whose controllers take their sessions there.
const MaxStandIns = 3

// NearestFirst lists the regions, beginning with one and the others of its realm.
func (t *Topology) NearestFirst(here string) []Region {
	distance := func(region Region) time.Duration {
		if region.Name == here {
			return -1
		}
		if realm := t.regions[here].Realm; realm != "" && region.Realm != realm {
			return MaxRoundTrip + 1 + t.RoundTrip(here, region.Name)
		}
		return t.RoundTrip(here, region.Name)
	}
	regions := slices.Clone(t.Regions)
	slices.SortStableFunc(regions, func(a, b Region) int { return cmp.Compare(distance(a), distance(b)) })
	return regions
}

// StandIns returns a few other sites of a site's region, or of the nearest others if it has too few.
func (t *Topology) StandIns(name string) (sites []Site) {
	for _, region := range t.NearestFirst(t.RegionOf(name)) {
		at := slices.IndexFunc(region.Sites, func(site Site) bool { return site.Name == name })
		// Earlier sites come first: a restart in the topology's order has finished with them.
		for _, site := range slices.Backward(slices.Concat(region.Sites[at+1:], region.Sites[:max(at, 0)])) {
			if sites = append(sites, site); len(sites) == MaxStandIns {
				return sites
			}
		}
	}
	return sites
}
