package groups

import (
	"cmp"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/core/rendezvous"
	"example.com/kestrel/internal/core/search/query"
)

// groupSteps are the numbers of sites from which a shard has one more group, unless the topology
// says how many. Each group costs its members, and a message in every query that it can match.
var groupSteps = []int{0, 0, 101, 151}

// Shard is a region's sites, or in a very large region a part of them.
type Shard struct {
	Region string
	// Index is the shard's place in its region.
	Index int
	// Sites are sorted, and Roster tells them from any others.
	Sites  []string
	Roster uint64
	// Grid tells the ranges of the Groups from any others.
	Groups []*Group
	Grid   uint64
	// Porters take the sites' batches, and hand each group its part.
	Porters Team
}

// Position returns a site's place in the shard.
func (s *Shard) Position(site string) (int, bool) { return slices.BinarySearch(s.Sites, site) }

// Matching appends the groups that can hold a match.
func (s *Shard) Matching(found []*Group, q *query.Query) []*Group {
	if q.NamesSites() && !q.MayMatchNewSite(s.Region) && !slices.ContainsFunc(s.Sites, func(site string) bool { return q.MayMatchSite(site, s.Region) }) {
		return found
	}
	for _, group := range s.Groups {
		if group.MayMatch(q) {
			found = append(found, group)
		}
	}
	return found
}

// divide cuts a ranking of a region's sites into equal runs, so a new site moves few others.
func divide(fleet *topology.Topology, region string) []*Shard {
	found, _ := fleet.Region(region)
	config, attributes := fleet.Search.WithDefaults(), attributesOf(fleet)
	names := rendezvous.Ranked("shard", found.SiteNames())
	shards := make([]*Shard, (len(names)+config.SitesPerShard-1)/config.SitesPerShard)
	for i := range shards {
		sites := names[i*len(names)/len(shards) : (i+1)*len(names)/len(shards)]
		slices.Sort(sites)
		steps, _ := slices.BinarySearch(groupSteps, len(sites)+1)
		s := &Shard{
			Region: region, Index: i, Sites: sites, Roster: xxhash.Sum64String(strings.Join(sites, " ")),
			Groups: cut(attributes, cmp.Or(config.Groups, steps)),
		}
		var grid []string
		for _, group := range s.Groups {
			group.Shard, grid = s, append(grid, group.Name)
		}
		s.Grid = xxhash.Sum64String(strings.Join(grid, "\n"))
		s.staff(config.Members)
		shards[i] = s
	}
	return shards
}
