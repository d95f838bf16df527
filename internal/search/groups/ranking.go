package groups

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"
)

const (
	// MaxMembers bounds a group's candidates, and so its width under load.
	MaxMembers = 12

	sitesPerPorter = 32
	minPorters     = 2

	sitesPerRelay = 24
	minRelays     = 2
	maxRelays     = 8
	// spares stand in for silent relays and porters.
	spares = 4
	// keptCounterparts have their connections held open: the one in use and its stand-in.
	keptCounterparts = 2
)

// Affinity is a rendezvous hash: ranking nodes by it changes little when nodes come and go.
func Affinity(key, node string) uint64 {
	mixed := (xxhash.Sum64String(key) ^ xxhash.Sum64String(node)>>1) * 0x9e3779b97f4a7c15
	return (mixed ^ mixed>>32) * 0xd6e8feb86659fd93
}

func ranked(key string, nodes []string) []string {
	affinities := make(map[string]uint64, len(nodes))
	for _, node := range nodes {
		affinities[node] = Affinity(key, node)
	}
	return slices.SortedStableFunc(slices.Values(nodes), func(a, b string) int {
		return cmp.Compare(affinities[b], affinities[a])
	})
}

func relaysOf(roster []string) (relays, standIns []string) {
	ranking := ranked("relay", roster)
	count := min(max(len(roster)/sitesPerRelay, minRelays), maxRelays, len(roster))
	return slices.Clone(ranking[:count]), slices.Clone(ranking[count:min(count+spares, len(roster))])
}

// rankCandidates deals the nodes out to the groups in turn, so that no node has two duties while
// another has none. The busiest node then receives one group's batches.
func (l *Layout) rankCandidates() {
	l.Relays, _ = relaysOf(l.Roster)
	duties := map[string]int{}
	for _, relay := range l.Relays {
		duties[relay]++
	}
	deal := func(ranking *[]string) string {
		best := slices.MinFunc(*ranking, func(a, b string) int { return cmp.Compare(duties[a], duties[b]) })
		*ranking = slices.DeleteFunc(*ranking, func(node string) bool { return node == best })
		duties[best]++
		return best
	}
	porters := ranked("porter", l.Roster)
	l.PorterCount = min(max(len(l.Roster)/sitesPerPorter, minPorters), len(l.Roster))
	for range l.PorterCount {
		l.Porters = append(l.Porters, deal(&porters))
	}
	l.Porters = append(l.Porters, porters[:min(spares, len(porters))]...)
	rankings := make([][]string, len(l.Groups))
	for i, group := range l.Groups {
		rankings[i] = ranked(group.Name, l.Roster)
	}
	for range min(MaxMembers, len(l.Roster)) {
		for i, group := range l.Groups {
			group.Candidates = append(group.Candidates, deal(&rankings[i]))
		}
	}

	// Each relay has its own counterpart in every other region. Few connections then carry all
	// queries between regions, and they stay open and out of slow start.
	turn := slices.Index(l.Relays, l.Self)
	if turn < 0 {
		turn = l.positions[l.Self]
	}
	for _, region := range l.Fleet.Regions {
		if relays, standIns := relaysOf(siteNames(l.Fleet, region.Name)); region.Name != l.Region && len(relays) > 0 {
			first := turn % len(relays)
			l.counterparts[region.Name] = slices.Concat(relays[first:], relays[:first], standIns)
		}
	}
}

// Counterparts returns the nodes to send another region's queries to, best first.
func (l *Layout) Counterparts(region string) []string { return l.counterparts[region] }

// Kept returns the nodes of other regions that this one should stay connected to.
func (l *Layout) Kept() []string {
	if !slices.Contains(l.Relays, l.Self) {
		return nil
	}
	var kept []string
	for _, region := range l.Fleet.Regions {
		counterparts := l.counterparts[region.Name]
		kept = append(kept, counterparts[:min(keptCounterparts, len(counterparts))]...)
	}
	return kept
}
