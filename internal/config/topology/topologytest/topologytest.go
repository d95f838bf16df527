// Package topologytest makes fleets for tests. Regions are named r0, r1, ... and sites r0-s0, r0-s1, ...
package topologytest

import (
	"fmt"
	"time"

	"example.com/kestrel/internal/config/topology"
)

// Fleet has a region of each size. It asks for the round trip between regions a and b with a < b.
func Fleet(sizes []int, roundTrip func(a, b int) time.Duration) *topology.Topology {
	regions := make([]topology.Region, len(sizes))
	for r, size := range sizes {
		region := topology.Region{Name: fmt.Sprintf("r%d", r), RoundTrips: map[string]time.Duration{}}
		for other := range sizes {
			if other != r {
				region.RoundTrips[fmt.Sprintf("r%d", other)] = roundTrip(min(r, other), max(r, other))
			}
		}
		for s := range size {
			name := fmt.Sprintf("%s-s%d", region.Name, s)
			region.Sites = append(region.Sites, topology.Site{
				Name: name, Region: region.Name,
				Addr: name + ".test:7400", PeerAddr: name + ".test:7401", HTTPAddr: name + ".test:7402",
			})
		}
		regions[r] = region
	}
	return topology.New(regions)
}

// Reference has up to five equal regions, 80 to 250 ms apart.
func Reference(regions, sites int) *topology.Topology {
	milliseconds := [][]time.Duration{{0, 80, 100, 170, 250}, {2: 90, 130, 210}, {3: 120, 180}, {4: 110}}
	sizes := make([]int, regions)
	for i := range sizes {
		sizes[i] = sites
	}
	return Fleet(sizes, func(a, b int) time.Duration { return milliseconds[a][b] * time.Millisecond })
}

// Grown has 3,000 sites in eight regions of different sizes. The first five lie as in Reference. The
// last three are 80 ms from the first three, and as far as those from all others.
func Grown() *topology.Topology {
	five := Reference(5, 1)
	return Fleet([]int{200, 300, 350, 400, 450, 400, 450, 450}, func(a, b int) time.Duration {
		return max(five.RoundTrip(five.Regions[a%5].Name, five.Regions[b%5].Name), 80*time.Millisecond)
	})
}
