package placement

import (
	"cmp"

	"github.com/google/btree"

	"example.com/kestrel/internal/core/group"
)

// A region has cells in proportion to its sites, so to compare all its sites for each seat costs the square of its size.
// Beyond wholeRegion sites, a seat's candidates are therefore the best few at each load, from a ranking that is kept up to date.
const (
	wholeRegion = 256
	fewSites    = 8
)

// Pool holds every site that some choices of voters may take. It only saves time: sites outside it are not looked at.
type Pool struct {
	sitesIn  func(region string) []string
	rankings map[rankingOf]*ranking
}

// rankingOf names a region's sites, as candidates for the groups of a numbered region.
type rankingOf struct {
	region string
	family int
}

type ranking struct {
	family int
	sites  *btree.BTreeG[candidate]
}

// PoolOf makes a pool of the sites that pass a test. Its answers must not change while the pool is used.
func (p *Planner) PoolOf(admits func(site string) bool) *Pool {
	return &Pool{rankings: map[rankingOf]*ranking{}, sitesIn: func(region string) (sites []string) {
		found, _ := p.fleet.Region(region)
		for _, site := range found.Sites {
			if admits(site.Name) {
				sites = append(sites, site.Name)
			}
		}
		return sites
	}}
}

// PoolOfOne makes a pool of one site.
func (p *Planner) PoolOfOne(site string) *Pool {
	return &Pool{sitesIn: func(region string) []string {
		if region != p.fleet.RegionOf(site) {
			return nil
		}
		return []string{site}
	}}
}

// From returns a planner with the same counts, that looks for each region's new voters only in a pool.
func (p *Planner) From(pool func(region string) *Pool) *Planner {
	narrowed := *p
	narrowed.pool = pool
	return &narrowed
}

// Everywhere is the argument of [Planner.From] for one pool in all regions.
func (pool *Pool) Everywhere(string) *Pool { return pool }

// byLoad orders the sites of one load as [Planner.sorted] does, but for ties.
func byLoad(a, b candidate) bool {
	return cmp.Or(a.load-b.load, a.leads+a.siblings-b.leads-b.siblings, a.siblings-b.siblings, a.heavy-b.heavy,
		cmp.Compare(a.tie, b.tie), cmp.Compare(a.name, b.name)) < 0
}

// shortlist returns usable sites of a region, among which are the best for a group's next seats.
func (p *Planner) shortlist(id group.ID, region string, usable func(site string) bool) (sites []string) {
	pool := p.pool(region)
	if pool.rankings == nil {
		return pool.sitesIn(region)
	}
	ranked := p.rankingIn(pool, rankingOf{region, id.RegionNumber()})
	least := 0
	for load := 0; ; load++ {
		taken := 0
		ranked.sites.AscendGreaterOrEqual(candidate{load: load}, func(c candidate) bool {
			if taken > 0 && c.load > load {
				return false
			}
			if usable(c.name) {
				sites = append(sites, c.name)
				load = c.load
				taken++
			}
			return taken < fewSites
		})
		if taken == len(sites) {
			least = load
		}
		// A site with one replica more can be the better one, if it leads less. One with two more cannot.
		if taken == 0 || len(sites) >= fewSites && excess(load+1, least) > 0 {
			return sites
		}
	}
}

func (p *Planner) rankingIn(pool *Pool, of rankingOf) *ranking {
	if pool.rankings[of] == nil {
		ranked := &ranking{of.family, btree.NewG(fewSites, byLoad)}
		for _, site := range pool.sitesIn(of.region) {
			ranked.sites.ReplaceOrInsert(p.candidate(group.Region(of.family), site))
		}
		pool.rankings[of] = ranked
		p.rankings[of.region] = append(p.rankings[of.region], ranked)
	}
	return pool.rankings[of]
}

// recount changes a site's counts, and moves it in the rankings that have it.
func (p *Planner) recount(site string, change func()) {
	var held []*ranking
	for _, ranked := range p.rankings[p.fleet.RegionOf(site)] {
		if _, found := ranked.sites.Delete(p.candidate(group.Region(ranked.family), site)); found {
			held = append(held, ranked)
		}
	}
	change()
	for _, ranked := range held {
		ranked.sites.ReplaceOrInsert(p.candidate(group.Region(ranked.family), site))
	}
}
