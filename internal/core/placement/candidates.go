package placement

import (
	"cmp"
	"encoding/binary"
	"hash/fnv"
	"math"
	"slices"

	"example.com/kestrel/internal/core/group"
)

// Candidates lists a region's sites, those that should take the group's next replica first: those on which
// its work would wait least, of those the least loaded, and of those the ones that are least busy when the group is, or at any time. Ties
// fall differently for each group, so that parents that plan at the same time choose different sites.
func (p *Planner) Candidates(id group.ID, region string) []string {
	found, _ := p.fleet.Region(region)
	sites := make([]string, len(found.Sites))
	for i, site := range found.Sites {
		sites[i] = site.Name
	}
	return p.sorted(id, region, sites)
}

// best lists, in that order, usable candidates that do not vote in the group yet. In a large region it lists only the first.
func (p *Planner) best(id group.ID, region string, voters []string, usable func(site string) bool) []string {
	unfit := func(site string) bool { return slices.Contains(voters, site) || !usable(site) }
	if found, _ := p.fleet.Region(region); len(found.Sites) <= wholeRegion {
		return slices.DeleteFunc(p.Candidates(id, region), unfit)
	}
	// Slow machines have shed their replicas, and would fill the list.
	few := p.shortlist(id, region, func(site string) bool { return !unfit(site) && p.waits.hasTime(site) })
	if len(few) == 0 && p.waits.known() {
		few = p.shortlist(id, region, func(site string) bool { return !unfit(site) })
	}
	return slices.DeleteFunc(p.sorted(id, region, few), unfit)
}

type candidate struct {
	name                         string
	load, siblings, leads, heavy int
	tie                          uint64
	// grade is how much longer than at the best candidate a replica's work would wait, in steps that are worth a move.
	grade int
}

func (p *Planner) candidate(id group.ID, name string) candidate {
	site, _ := p.fleet.Site(name)
	region := p.factsOf(site.Region)
	return candidate{
		name: name, load: p.replicas[name] + region.duties[name],
		siblings: p.siblings[siblingsAt{id.RegionNumber(), name}], leads: p.leads[name],
		// In whole multiples of the mean, which leaves ties to be broken.
		heavy: int(weight(site) * region.sites / region.weight), tie: tieBreak(id, name),
	}
}

func (p *Planner) sorted(id group.ID, region string, sites []string) []string {
	all := make([]candidate, len(sites))
	least := math.MaxInt
	for i, site := range sites {
		all[i] = p.candidate(id, site)
		least = min(least, all[i].load)
	}
	p.grade(id, region, all)
	large := p.large(region)
	// To lead, and to fail over together with another cell, each count as one more replica.
	cost := func(c candidate) int {
		if large {
			return c.load + c.leads + c.siblings
		}
		return c.load
	}
	slices.SortFunc(all, func(a, b candidate) int {
		return cmp.Or(a.grade-b.grade, excess(a.load, least)-excess(b.load, least), cost(a)-cost(b),
			a.siblings-b.siblings, a.leads-b.leads, a.heavy-b.heavy, cmp.Compare(a.tie, b.tie))
	})
	names := make([]string, len(all))
	for i, c := range all {
		names[i] = c.name
	}
	return names
}

// grade leaves the free proxies last, however much time they have.
func (p *Planner) grade(id group.ID, region string, all []candidate) {
	if !p.waits.known() {
		return
	}
	seat := p.waits.likelySeat(id, region, p.placed[id])
	delays, least := make([]float64, len(all)), math.Inf(1)
	for i, c := range all {
		if delays[i] = p.waits.delay(seat, c.name); c.load < proxyDuty {
			least = min(least, delays[i])
		}
	}
	for i := range all {
		if all[i].grade = proxyDuty; all[i].load < proxyDuty {
			all[i].grade = int((delays[i] - least) / max(least*(worthFactor-1)/2, worthSeconds))
		}
	}
}

// excess is zero if a site can take one more replica and not be uneven with the least loaded.
func excess(load, least int) int { return max(load+1-least-(unevenBy-1), 0) }

// leadingSite chooses the candidate that leads least, of those that can take a replica. The first is among the best.
func (p *Planner) leadingSite(id group.ID, candidates []string) string {
	candidates = slices.DeleteFunc(slices.Clone(candidates), func(site string) bool { return p.waits.muchSlower(site, candidates[0]) })
	least := math.MaxInt
	for _, site := range candidates {
		least = min(least, p.load(site))
	}
	rivals := func(site string) int { return p.leads[site] + p.siblings[siblingsAt{id.RegionNumber(), site}] }
	return slices.MinFunc(candidates, func(a, b string) int {
		return cmp.Or(excess(p.load(a), least)-excess(p.load(b), least), rivals(a)-rivals(b))
	})
}

func (p *Planner) load(site string) int {
	return p.replicas[site] + p.factsOf(p.fleet.RegionOf(site)).duties[site]
}

// regionFacts is what the planner has worked out about a region.
type regionFacts struct {
	// duties has the other work of each site, counted in replicas.
	duties        map[string]int
	sites, weight uint64
}

func (p *Planner) factsOf(region string) *regionFacts {
	if facts := p.facts[region]; facts != nil {
		return facts
	}
	found, _ := p.fleet.Region(region)
	duties := map[string]int{}
	facts := &regionFacts{duties: duties, sites: uint64(len(found.Sites))}
	p.facts[region] = facts
	for _, site := range found.Sites {
		facts.weight += weight(site)
	}
	if len(found.Sites) >= largeRegion {
		for _, site := range RolesOf(p.fleet, region).All() {
			duties[site] = searchDuty
		}
	}
	if started := found.StartedNames(); len(found.Sites) >= roomyRegion {
		for _, site := range started[max(len(started)-freeProxies, 0):] {
			duties[site] = proxyDuty
		}
	}
	return facts
}

// Evened returns the voters of a counted group with at most one of them swapped for a usable site
// of the same region, if that makes the load more even and is no matter of time.
func (p *Planner) Evened(id group.ID, voters []string, usable func(site string) bool) []string {
	if !Movable(len(voters)) {
		return voters
	}
	for i, voter := range slices.Backward(voters) {
		if p.load(voter) < unevenBy {
			continue
		}
		for _, site := range p.best(id, p.fleet.RegionOf(voter), voters, usable) {
			if p.load(site)+unevenBy > p.load(voter) || !p.Holds(id, site) {
				continue
			}
			if next := replaced(voters, i, site); p.waits.indifferent(id, voters, next) {
				return next
			}
		}
	}
	return voters
}

func replaced(voters []string, at int, site string) []string {
	return slices.Replace(slices.Clone(voters), at, at+1, site)
}

func tieBreak(id group.ID, site string) uint64 {
	hash := fnv.New64a()
	hash.Write([]byte(site))
	hash.Write(binary.LittleEndian.AppendUint64(nil, uint64(id)))
	return hash.Sum64()
}
