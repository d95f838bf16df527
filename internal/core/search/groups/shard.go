package groups

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/core/liveness/relays"
	"example.com/kestrel/internal/core/rendezvous"
)

const (
	// MaxMembers bounds a shard's candidates, and so its width under load.
	MaxMembers = 12

	sitesPerRelay = 16
	minRelays     = 2
	maxRelays     = 12
	// keptMembers of each far shard have a relay's connections held open: the one in use and its stand-in.
	keptMembers = 2

	// In a region of roomyRegion sites, those that carry renewals are the last choice for any role.
	roomyRegion = 7
	renewalDuty = MaxMembers + 1
)

// Shard is a part of a region's sites. Its members hold every group of those sites.
type Shard struct {
	Region string
	// Index is the shard's place in its region.
	Index int
	// Sites are sorted, and Hash tells them from any others.
	Sites []string
	Hash  uint64
	// Candidates are the nodes to use as members, best first.
	Candidates []string

	// renewing has the duty of the region's sites that carry renewals.
	renewing map[string]int
}

// Position returns a site's place in the shard.
func (s *Shard) Position(site string) (int, bool) { return slices.BinarySearch(s.Sites, site) }

// Servers returns the usual members of a region's shards, and its relays.
func Servers(fleet *topology.Topology, region string) (members, relays []string) {
	shards := divide(fleet, region)
	for _, shard := range shards {
		members = append(members, shard.Candidates[:min(fleet.Search.WithDefaults().Members, len(shard.Candidates))]...)
	}
	return members, chooseRelays(shards)
}

// divide cuts a ranking of a region's sites into equal runs, so a new site moves few others.
func divide(fleet *topology.Topology, region string) []*Shard {
	found, _ := fleet.Region(region)
	names, most := rendezvous.Ranked("shard", found.SiteNames()), fleet.Search.WithDefaults().SitesPerShard
	renewing := map[string]int{}
	if len(names) >= roomyRegion {
		for _, site := range relays.Of(fleet, region).Busy() {
			renewing[site] = renewalDuty
		}
	}
	shards := make([]*Shard, (len(names)+most-1)/most)
	for i := range shards {
		sites := names[i*len(names)/len(shards) : (i+1)*len(names)/len(shards)]
		slices.Sort(sites)
		shards[i] = &Shard{
			Region: region, Index: i, Sites: sites, Hash: xxhash.Sum64String(strings.Join(sites, " ")),
			Candidates: idlest("member", sites, renewing, MaxMembers), renewing: renewing,
		}
	}
	return shards
}

// chooseRelays prefers the nodes that are least likely to be members too.
func chooseRelays(shards []*Shard) []string {
	var roster []string
	duty := map[string]int{}
	for _, shard := range shards {
		roster = append(roster, shard.Sites...)
		for rank, name := range shard.Candidates {
			duty[name] = MaxMembers - rank
		}
		maps.Copy(duty, shard.renewing)
	}
	return idlest("relay", roster, duty, min(max(len(roster)/sitesPerRelay, minRelays), maxRelays))
}

// idlest returns up to so many sites, the least duty first and then by their affinity to a role.
func idlest(role string, sites []string, duty map[string]int, most int) []string {
	ranking := rendezvous.Ranked(role, sites)
	slices.SortStableFunc(ranking, func(a, b string) int { return cmp.Compare(duty[a], duty[b]) })
	return slices.Clone(ranking[:min(most, len(ranking))])
}

// Shards returns the shards of a region, or nil. Those of other regions are worked out on first
// use, because few nodes need them.
func (l *Layout) Shards(region string) []*Shard {
	shards, known := l.shards[region]
	if !known {
		if l.HasRegion(region) {
			shards = divide(l.Fleet, region)
			l.shards[region] = shards
		}
	}
	return shards
}

// Kept returns the nodes of other regions that this one should stay connected to. Few connections
// carry all queries between regions, so they stay open and out of slow start.
func (l *Layout) Kept() []string {
	if !slices.Contains(l.Relays, l.Self) {
		return nil
	}
	var kept []string
	for _, region := range l.Fleet.Regions {
		for _, shard := range l.Shards(region.Name) {
			if region.Name != l.Region {
				members := rendezvous.Ranked(l.Self, shard.Candidates[:min(l.Members, len(shard.Candidates))])
				kept = append(kept, members[:min(keptMembers, len(members))]...)
			}
		}
	}
	return kept
}

// watched deals the usual members of the next region out to those of this one. The regions form a
// ring, so the time of any reaches all.
func (l *Layout) watched() (watched []string) {
	own, _ := Servers(l.Fleet, l.Region)
	place := slices.Index(own, l.Self)
	if place < 0 {
		return nil
	}
	regions := l.Fleet.Regions
	first := slices.IndexFunc(regions, func(region topology.Region) bool { return region.Name == l.Region })
	for step := 1; step < len(regions); step++ {
		if next := regions[(first+step)%len(regions)]; len(next.Sites) > 0 {
			members, _ := Servers(l.Fleet, next.Name)
			for i := place; i < len(members); i += len(own) {
				watched = append(watched, members[i])
			}
			break
		}
	}
	return watched
}
