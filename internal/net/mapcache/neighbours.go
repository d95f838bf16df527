package mapcache

import (
	"slices"

	"example.com/kestrel/internal/config/topology"
)

// crossLinks bounds how many sites of a large region pick the same site of a small one.
const crossLinks = 4

// neighbours lists the five or fewer sites that a site compares versions with: three round its
// region's ring, at distances that make the ring's diameter small, and one in each of two other
// regions. About as many sites list it in turn, however large the fleet is.
func neighbours(fleet *topology.Topology, self string) []string {
	home := slices.IndexFunc(fleet.Regions, func(r topology.Region) bool { return r.Name == fleet.RegionOf(self) })
	if home < 0 {
		return nil
	}
	ring := fleet.Regions[home].Sites
	at := slices.IndexFunc(ring, func(s topology.Site) bool { return s.Name == self })

	var sites []string
	add := func(site string) {
		if site != self && !slices.Contains(sites, site) {
			sites = append(sites, site)
		}
	}
	stride := 2
	for stride*stride*stride < len(ring) {
		stride++
	}
	for _, distance := range []int{1, stride, stride * stride} {
		add(ring[(at+distance)%len(ring)].Name)
	}
	if others := len(fleet.Regions) - 1; others > 0 {
		for link := range 2 {
			if far := fleet.Regions[(home+1+(2*at+link)%others)%len(fleet.Regions)].Sites; at < crossLinks*len(far) {
				add(far[at%len(far)].Name)
			}
		}
	}
	return sites
}
