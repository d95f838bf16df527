package drill

import (
	"cmp"
	"slices"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/core/placement"
)

// Rough costs in percent of a core, under the fleet workload. Only their proportions matter.
const (
	siteCost, costPerWeight = 3, 1
	followerCost            = 5
	leaderCost              = 16
	roleCost                = 10
	// After the loss of a region, its cells' likeliest successors and their other voters take a burst.
	successorCost, survivorCost = 60, 30
	// Voters of one group that shared a machine would replicate over no network.
	sameGroupCost = 100
)

const calm = "calm"

// burden is what a site or machine has to do at each occasion: in the calm, after the loss of one
// region, or for one group. Two sites get in each other's way only at the occasions that they share.
type burden map[string]int

func (b burden) overlap(other burden) (sum int) {
	for occasion, cost := range b {
		sum += cost * other[occasion]
	}
	return sum
}

func burdens(fleet *topology.Topology) map[string]burden {
	bySite := map[string]burden{}
	for site := range fleet.Sites() {
		bySite[site.Name] = burden{calm: siteCost + costPerWeight*max(int(site.Weight), 1)}
	}
	for _, region := range fleet.Regions {
		for _, site := range placement.RolesOf(fleet, region.Name).All() {
			bySite[site][calm] += roleCost
		}
	}
	for _, group := range placement.Genesis(fleet) {
		burst := successorCost
		for rank, voter := range group.Voters {
			b := bySite[voter]
			b["group "+group.ID.String()] = sameGroupCost
			switch {
			case !group.ID.IsCell():
			case rank == 0:
				b[calm] += leaderCost
			case fleet.RegionOf(voter) == group.Region:
				b[calm] += followerCost
			default:
				b[calm] += followerCost
				b["loss of "+group.Region] += burst
				burst = survivorCost
			}
		}
	}
	return bySite
}

// seat is a site's machine, and its place among that machine's sites.
type seat struct {
	host  string
	index int
}

// deal seats each site on a machine of its region. Sites on one machine share a link and cores, as
// they would not in a real fleet, so each goes, the busiest first, where it is least in the way.
func deal(fleet *topology.Topology, machines [][]string) map[string]seat {
	bySite, seats := burdens(fleet), map[string]seat{}
	size := func(site topology.Site) int { return bySite[site.Name].overlap(bySite[site.Name]) }
	for r, region := range fleet.Regions {
		loads, counts := map[string]burden{}, map[string]int{}
		for _, host := range machines[r] {
			loads[host] = burden{}
		}
		for _, site := range slices.SortedStableFunc(slices.Values(region.Sites), func(a, b topology.Site) int { return cmp.Compare(size(b), size(a)) }) {
			own := bySite[site.Name]
			host := slices.MinFunc(machines[r], func(a, b string) int { return cmp.Compare(own.overlap(loads[a]), own.overlap(loads[b])) })
			seats[site.Name] = seat{host, counts[host]}
			counts[host]++
			for occasion, cost := range own {
				loads[host][occasion] += cost
			}
		}
	}
	return seats
}
