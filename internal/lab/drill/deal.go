package drill

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"example.com/kestrel/internal/config/topology"
	quorums "example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/placement"
)

// Rough costs in percent of a core, with the packets, as measured on the small fleet. Only their proportions matter.
const (
	siteCost, searchCost = 2, 5
	// These are for each site's worth of records: its own, or those of a cell.
	ownerCost, leaderCost, followerCost = 4, 3, 0.8
	// After the loss of a region, its cells' new leaders, the followers that send the values and the
	// last voters take a burst. The other sites share the heirs' part.
	successorCost, senderCost, survivorCost, heirCost = 10, 8, 3, 6
	// Voters of one group that shared a machine would replicate over no network.
	sameGroupCost = 100
	groupOccasion = "group "
)

// burden is what a site or machine has to do at each occasion: in the calm, after the loss of one
// region, or for one group. Two sites get in each other's way only at the occasions that they share.
type burden map[string]float64

func (b burden) overlap(other burden) (sum float64) {
	// In order, so that rounding cannot make two plans differ.
	for _, occasion := range slices.Sorted(maps.Keys(b)) {
		sum += b[occasion] * other[occasion]
	}
	return sum
}

// size is the work at the busiest occasion.
func (b burden) size() (most float64) {
	for occasion, cost := range b {
		if !strings.HasPrefix(occasion, groupOccasion) {
			most = max(most, cost)
		}
	}
	return most
}

// worths gives each site's share of the records, where the mean is one.
func worths(fleet *topology.Topology) map[string]float64 {
	bySite, total := map[string]float64{}, 0.0
	for site := range fleet.Sites() {
		bySite[site.Name] = float64(max(site.Weight, 1))
		total += bySite[site.Name]
	}
	for site := range bySite {
		bySite[site] *= float64(len(bySite)) / total
	}
	return bySite
}

func burdens(fleet *topology.Topology) map[string]burden {
	worth, calm, bySite := worths(fleet), map[string]float64{}, map[string]burden{}
	for site, share := range worth {
		calm[site], bySite[site] = siteCost+ownerCost*share, burden{}
	}
	for _, region := range fleet.Regions {
		for _, site := range placement.RolesOf(fleet, region.Name).All() {
			calm[site] += searchCost
		}
	}
	// losses has, for each region, the occasions at which it takes a burst.
	losses := map[string]map[string]bool{}
	for _, quorum := range placement.Genesis(fleet) {
		size, bursts := 0.0, []float64{successorCost, senderCost}
		for _, home := range quorum.Homes {
			size += worth[home]
		}
		for rank, voter := range quorum.Voters {
			bySite[voter][groupOccasion+quorum.ID.String()] = sameGroupCost
			if voter == quorums.Witness(quorum.Voters) {
				continue
			}
			if calm[voter] += size * followerCost; rank == 0 {
				calm[voter] += size * (leaderCost - followerCost)
			}
			if region, loss := fleet.RegionOf(voter), "loss of "+quorum.Region; region != quorum.Region && size > 0 {
				if losses[region] == nil {
					losses[region] = map[string]bool{}
				}
				losses[region][loss] = true
				bySite[voter][loss] += size * bursts[0]
				bursts = append(bursts[1:], survivorCost)
			}
		}
	}
	for site, b := range bySite {
		b["calm"] = calm[site]
		for loss := range losses[fleet.RegionOf(site)] {
			b[loss] = b["calm"] + cmp.Or(b[loss], heirCost)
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
	size := func(site topology.Site) float64 { return bySite[site.Name].size() }
	for r, region := range fleet.Regions {
		loads, counts := map[string]burden{}, map[string]int{}
		for _, host := range machines[r] {
			loads[host] = burden{}
		}
		for _, site := range slices.SortedStableFunc(slices.Values(region.Sites), func(a, b topology.Site) int { return cmp.Compare(size(b), size(a)) }) {
			own := bySite[site.Name]
			crowding := map[string]float64{}
			for host, load := range loads {
				crowding[host] = own.overlap(load)
			}
			host := slices.MinFunc(machines[r], func(a, b string) int { return cmp.Compare(crowding[a], crowding[b]) })
			seats[site.Name] = seat{host, counts[host]}
			counts[host]++
			for occasion, cost := range own {
				loads[host][occasion] += cost
			}
		}
	}
	return seats
}
