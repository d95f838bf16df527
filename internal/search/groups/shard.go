package groups

import (
	"cmp"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"example.com/kestrel/internal/topology"
)

const (
	// MaxMembers bounds a shard's candidates, and so its width under load.
	MaxMembers = 12

	sitesPerRelay = 16
	minRelays     = 2
	maxRelays     = 12
	// keptMembers of each far shard have a relay's connections held open: the one in use and its stand-in.
	keptMembers = 2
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
}

// Position returns a site's place in the shard.
func (s *Shard) Position(site string) (int, bool) { return slices.BinarySearch(s.Sites, site) }

// Affinity is a rendezvous hash: ranking nodes by it changes little when nodes come and go.
func Affinity(key, node string) uint64 {
	mixed := (xxhash.Sum64String(key) ^ xxhash.Sum64String(node)>>1) * 0x9e3779b97f4a7c15
	return (mixed ^ mixed>>32) * 0xd6e8feb86659fd93
}

// Ranked sorts a copy of some nodes by falling affinity to a key.
func Ranked(key string, nodes []string) []string {
	affinities := make(map[string]uint64, len(nodes))
	for _, node := range nodes {
		affinities[node] = Affinity(key, node)
	}
	return slices.SortedStableFunc(slices.Values(nodes), func(a, b string) int {
		return cmp.Compare(affinities[b], affinities[a])
	})
}

// divide cuts a ranking of a region's sites into equal runs, so a new site moves few others.
func divide(region topology.Region, most int) []*Shard {
	names := make([]string, len(region.Sites))
	for i, site := range region.Sites {
		names[i] = site.Name
	}
	names = Ranked("shard", names)
	shards := make([]*Shard, (len(names)+most-1)/most)
	for i := range shards {
		sites := names[i*len(names)/len(shards) : (i+1)*len(names)/len(shards)]
		slices.Sort(sites)
		shards[i] = &Shard{
			Region: region.Name, Index: i, Sites: sites, Hash: xxhash.Sum64String(strings.Join(sites, " ")),
			Candidates: slices.Clone(Ranked("member", sites)[:min(MaxMembers, len(sites))]),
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
	}
	ranking := Ranked("relay", roster)
	slices.SortStableFunc(ranking, func(a, b string) int { return cmp.Compare(duty[a], duty[b]) })
	return slices.Clone(ranking[:min(max(len(roster)/sitesPerRelay, minRelays), maxRelays, len(roster))])
}

// Shards returns the shards of a region, or nil. Those of other regions are worked out on first
// use, because few nodes need them.
func (l *Layout) Shards(region string) []*Shard {
	shards, known := l.shards[region]
	if !known {
		if sites, ok := l.Fleet.Region(region); ok {
			shards = divide(sites, l.sitesPerShard)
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
				members := Ranked(l.Self, shard.Candidates[:min(l.Members, len(shard.Candidates))])
				kept = append(kept, members[:min(keptMembers, len(members))]...)
			}
		}
	}
	return kept
}
