package drill

import (
	"cmp"
	"slices"
	"time"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/core/placement"
	"example.com/kestrel/internal/lab/load"
)

// majority is that of five voters. So many of six leave the rest none either.
const majority = 3

// sites is a set of sites, and so of their nodes and controllers, by their place in the topology.
type sites = []int32

// layout says where a new cluster's groups are. Scenarios aim their faults by it.
type layout struct {
	topology *topology.Topology
	fleet    []load.Site
	number   map[string]int32
	// cells and parents are in the order of their regions, with the root first among the parents.
	cells, parents []placement.Group
	cellOf         map[string]placement.Group
}

func newLayout(fleet *topology.Topology) *layout {
	l := &layout{topology: fleet, number: map[string]int32{}, cellOf: map[string]placement.Group{}}
	for site := range fleet.Sites() {
		l.number[site.Name] = int32(len(l.fleet))
		l.fleet = append(l.fleet, load.Site{Name: site.Name, Region: site.Region, Addr: site.Addr, Weight: int(site.Weight)})
	}
	for _, group := range placement.Genesis(fleet) {
		if !group.ID.IsCell() {
			l.parents = append(l.parents, group)
			continue
		}
		l.cells = append(l.cells, group)
		for _, home := range group.Homes {
			l.cellOf[home] = group
		}
	}
	return l
}

// loadAt is the part of a load that runs at some sites. A region's neighbours are the two nearest.
func (l *layout) loadAt(set sites, workload load.Workload) load.Config {
	neighbours := map[string][]string{}
	for _, region := range l.topology.Regions {
		var others []string
		for _, other := range l.topology.Regions {
			if other.Name != region.Name {
				others = append(others, other.Name)
			}
		}
		slices.SortStableFunc(others, func(a, b string) int {
			return cmp.Compare(l.topology.RoundTrip(region.Name, a), l.topology.RoundTrip(region.Name, b))
		})
		neighbours[region.Name] = others[:2]
	}
	return load.Config{Workload: workload, Fleet: l.fleet, Neighbours: neighbours, Sites: set}
}

func (l *layout) where(match func(load.Site) bool) (found sites) {
	for i, site := range l.fleet {
		if match(site) {
			found = append(found, int32(i))
		}
	}
	return found
}

func (l *layout) all() sites { return l.where(func(load.Site) bool { return true }) }

func (l *layout) regionName(region int) string { return l.topology.Regions[region].Name }

func (l *layout) region(regions ...int) (found sites) {
	for _, region := range regions {
		found = append(found, l.where(func(site load.Site) bool { return site.Region == l.regionName(region) })...)
	}
	return found
}

func (l *layout) voters(group placement.Group) (found sites) {
	for _, voter := range group.Voters {
		found = append(found, l.number[voter])
	}
	return found
}

// firstLeader is the site that leads the first cell: the worst one to lose alone.
func (l *layout) firstLeader() sites { return l.voters(l.cells[0])[:1] }

// votersAmong counts the group's voters that are in the set.
func (l *layout) votersAmong(group placement.Group, set sites) int {
	return len(slices.DeleteFunc(l.voters(group), func(voter int32) bool { return !slices.Contains(set, voter) }))
}

// outvoted picks the sites of one side whose home cells have a majority on the other side.
func (l *layout) outvoted(side, other sites) sites {
	return slices.DeleteFunc(slices.Clone(side), func(site int32) bool {
		cell := l.cellOf[l.fleet[site].Name]
		return l.votersAmong(cell, other) <= len(cell.Voters)/2
	})
}

func without(set, unwanted sites) sites {
	return slices.DeleteFunc(slices.Clone(set), func(site int32) bool { return slices.Contains(unwanted, site) })
}

// withoutReplica lists the sites that are no group's voter.
func (l *layout) withoutReplica() sites {
	var voters sites
	for _, group := range slices.Concat(l.cells, l.parents) {
		voters = append(voters, l.voters(group)...)
	}
	return without(l.all(), voters)
}

// quorumRoundTrip is the time for a leader in the region to hear from a majority, without the
// voters of the region lost, if that is not empty.
func (l *layout) quorumRoundTrip(group placement.Group, region, lost string) time.Duration {
	var trips []time.Duration
	for _, voter := range group.Voters {
		if to := l.topology.RegionOf(voter); to != lost {
			trips = append(trips, l.topology.RoundTrip(region, to))
		}
	}
	slices.Sort(trips)
	return trips[min(len(group.Voters)/2, len(trips)-1)]
}

// quorumRoundTrips is the least that a write in each site's home can take.
func (l *layout) quorumRoundTrips() (trips []time.Duration) {
	for _, site := range l.fleet {
		trips = append(trips, l.quorumRoundTrip(l.cellOf[site.Name], site.Region, ""))
	}
	return trips
}

// survivorsRoundTrip is the least that a commit takes in the first region's cells once it is lost.
func (l *layout) survivorsRoundTrip() time.Duration {
	cell := l.cells[0]
	var trips []time.Duration
	for _, voter := range cell.Voters {
		if region := l.topology.RegionOf(voter); region != cell.Region {
			trips = append(trips, l.quorumRoundTrip(cell, region, cell.Region))
		}
	}
	return slices.Min(trips)
}
