package permit

import (
	"cmp"
	"slices"
	"strconv"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/rendezvous"
)

const (
	// sponsorCount is how many supports a permit names.
	sponsorCount = 3
	// So many sites in a row share their sponsors. A session that goes on at a neighbour then needs no new keys.
	sitesPerSponsor = 20
	// candidateCount counts a sponsor and its stand-ins.
	candidateCount = 3
)

// Post is where a sponsor is. A cell in fewer than three regions has several in one, which Nth tells apart.
type Post struct {
	Region string
	Nth    int
}

// Posts are those of one permit.
type Posts [sponsorCount]Post

// Geography says who sponsors whom. Only speed depends on it, so nodes need not agree.
type Geography interface {
	// Posts returns those for a cell, or false if its voters are not known.
	Posts(cell group.ID) (Posts, bool)
	// Candidates lists the sites that may fill a post for the sessions of a site, best first. There is at least one.
	Candidates(origin string, post Post) []string
}

// Layout is the Geography of a topology.
type Layout struct {
	Roster   group.Roster
	Topology func() *topology.Topology

	// candidates were worked out from fleet.
	fleet      *topology.Topology
	candidates map[originPost][]string
}

type originPost struct {
	origin string
	Post
}

// Posts returns one post in each of the cell's regions. A split that parts an owner from the cell's majority
// then leaves two of its sponsors with that majority.
func (l *Layout) Posts(cell group.ID) (posts Posts, known bool) {
	voters, _ := l.Roster.Voters(cell)
	fleet := l.Topology()
	votes := map[string]int{}
	var regions []string
	for _, voter := range voters {
		region := fleet.RegionOf(voter)
		if region != "" && votes[region] == 0 {
			regions = append(regions, region)
		}
		votes[region]++
	}
	if len(regions) == 0 {
		return posts, false
	}
	slices.SortFunc(regions, func(a, b string) int { return cmp.Or(votes[b]-votes[a], cmp.Compare(a, b)) })
	for i := range posts {
		posts[i] = Post{regions[i%len(regions)], i / len(regions)}
	}
	slices.SortFunc(posts[:], func(a, b Post) int { return cmp.Or(cmp.Compare(a.Region, b.Region), a.Nth-b.Nth) })
	return posts, true
}

// Candidates implements Geography.
func (l *Layout) Candidates(origin string, post Post) []string {
	if fleet := l.Topology(); fleet != l.fleet {
		l.fleet = fleet
		l.candidates = map[originPost][]string{}
	}
	key := originPost{origin, post}
	if l.candidates[key] == nil {
		l.candidates[key] = l.rank(origin, post)
	}
	return l.candidates[key]
}

func (l *Layout) rank(origin string, post Post) (candidates []string) {
	home, _ := l.fleet.Region(l.fleet.RegionOf(origin))
	row := max(slices.Index(home.SiteNames(), origin), 0) / sitesPerSponsor
	region, _ := l.fleet.Region(post.Region)
	ranked := rendezvous.Ranked("sponsor "+home.Name+" "+strconv.Itoa(row), region.StartedNames())
	if len(ranked) == 0 {
		return []string{origin}
	}
	// Where there is room, the stand-ins of one post are none of another's.
	stride := 1
	if len(ranked) >= sponsorCount*candidateCount {
		stride = sponsorCount
	}
	for i := range min(candidateCount, len(ranked)) {
		candidates = append(candidates, ranked[(post.Nth+i*stride)%len(ranked)])
	}
	return candidates
}
