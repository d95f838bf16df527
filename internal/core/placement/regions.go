package placement

import (
	"cmp"
	"slices"
	"time"

	"example.com/kestrel/internal/config/topology"
)

// Rank orders all regions by how much a group led from home wants voters there: home itself, the
// two backups, then the rest. The order ignores which regions are up, so a repair keeps the voters
// that survive.
func Rank(fleet *topology.Topology, home string) []string {
	// Starting after home makes equally distant regions take turns as backups.
	at := slices.IndexFunc(fleet.Regions, func(r topology.Region) bool { return r.Name == home })
	var others []string
	for i := range fleet.Regions {
		if name := fleet.Regions[(at+1+i)%len(fleet.Regions)].Name; name != home {
			others = append(others, name)
		}
	}
	if len(others) < 2 {
		return append([]string{home}, others...)
	}

	var first, second string
	var best time.Duration
	for _, a := range others {
		for _, b := range others {
			if cost := backupCost(fleet, home, a, b); a != b && (first == "" || cost < best) {
				first, second, best = a, b, cost
			}
		}
	}
	others = slices.DeleteFunc(others, func(name string) bool { return name == first || name == second })
	// Further regions matter once home is lost and the first backup leads.
	distance := func(name string) time.Duration {
		return fleet.RoundTrip(home, name) + fleet.RoundTrip(first, name) + fleet.RoundTrip(second, name)
	}
	slices.SortStableFunc(others, func(a, b string) int { return cmp.Compare(distance(a), distance(b)) })
	return append([]string{home, first, second}, others...)
}

// backupCost adds up a commit's round trip with every region up (which counts most), with the
// first backup lost, and with home lost.
func backupCost(fleet *topology.Topology, home, first, second string) time.Duration {
	return 4*fleet.RoundTrip(home, first) + fleet.RoundTrip(home, second) + 2*fleet.RoundTrip(first, second)
}

// Central is the region that leads the root quorum: the one nearest to all others.
func Central(fleet *topology.Topology) string {
	total := func(region topology.Region) (sum time.Duration) {
		for _, roundTrip := range region.RoundTrips {
			sum += roundTrip
		}
		return sum
	}
	return slices.MinFunc(fleet.Regions, func(a, b topology.Region) int { return cmp.Compare(total(a), total(b)) }).Name
}
