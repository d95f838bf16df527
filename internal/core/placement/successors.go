package placement

import (
	"cmp"
	"slices"
	"time"

	"example.com/kestrel/internal/config/topology"
)

const (
	// A region's cells are shared among at most so many successors. Each more would have heirs
	// stand by with one more cell, and the burst is by then bounded by a cell's own voters.
	maxSuccessors = 3
	// A further successor may be this much farther from the first backup than the second backup is,
	// because the failover pays for that round trip three times.
	successorTolerance = 15 * time.Millisecond
	// Room is counted in so many parts of the largest successor's, so that a few new sites move no voter.
	roomParts = 6
)

// successors returns the cycle in which a region's cells take their successors: its two backups and
// any region as near, each as often as it has room. Every start of the cycle is in proportion too.
func successors(fleet *topology.Topology, rank []string) []string {
	if len(rank) < 3 {
		return nil
	}
	type candidate struct {
		topology.Region
		parts, taken int
	}
	var candidates []*candidate
	largest := 0
	for _, name := range rank[1:] {
		region, _ := fleet.Region(name)
		near := fleet.RoundTrip(rank[1], name) <= fleet.RoundTrip(rank[1], rank[2])+successorTolerance
		if near && len(region.Sites) >= 2 && len(candidates) < maxSuccessors {
			candidates, largest = append(candidates, &candidate{Region: region}), max(largest, len(region.Sites))
		}
	}
	total := 0
	for _, c := range candidates {
		c.parts = (roomParts*len(c.Sites) + largest/2) / largest
		total += c.parts
	}
	cycle := make([]string, total)
	for i := range cycle {
		// This is Sainte-Laguë's method of sharing out seats.
		next := slices.MaxFunc(candidates, func(a, b *candidate) int { return cmp.Compare(a.parts*(2*b.taken+1), b.parts*(2*a.taken+1)) })
		cycle[i] = next.Name
		next.taken++
	}
	return cycle
}

// Succession returns, for a group's voters in their order, the region of the preferred leader and
// the one that leads once that is lost: the next with two voters, or else just the next.
func Succession(fleet *topology.Topology, voters []string) (leads, succeeds string) {
	var others []string
	for _, site := range voters {
		switch region := fleet.RegionOf(site); {
		case leads == "" || region == leads:
			leads = region
		case slices.Contains(others, region):
			return leads, region
		default:
			others = append(others, region)
		}
	}
	if len(others) == 0 {
		return leads, ""
	}
	return leads, others[0]
}
