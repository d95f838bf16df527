package steward

import (
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

const (
	// freshFor is how long an answer to a probe counts.
	freshFor = 10 * time.Second
	// steadyAfter is how long sites of a region must keep answering before a healthy group moves a
	// voter there. Timing each site instead would crowd the few that were probed first.
	steadyAfter = 30 * time.Second
	// shunFor is how long a site that a group found away is given no replica, even if it answers.
	shunFor = 30 * time.Second

	// In each pass that needs sites, a steward probes in each of a group's best regions the sites
	// that should be chosen first (more, if it repairs many groups at once), and a few of those that did not answer last time.
	exploredRegions = 6
	hopefulProbes   = 12
	retriedProbes   = 4
)

// scout keeps track of which sites could take a replica. It probes only while some group needs
// one, and then only a few sites of each region.
type scout struct {
	sites   map[string]siteHealth
	regions map[string]regionHealth
	// explored and wanted hold the regions and sites to probe after this pass.
	explored, wanted map[string]bool
	// asked holds when each site was last due.
	asked map[string]time.Time
	// diskSpace holds what each site last said of its disk and memory.
	diskSpace map[string]*wire.Echo_Room
}

type siteHealth struct {
	answered        bool
	probed, shunned time.Time
}

// regionHealth is a region's unbroken run of answers.
type regionHealth struct{ first, last time.Time }

func newScout() scout {
	return scout{
		sites: map[string]siteHealth{}, regions: map[string]regionHealth{}, explored: map[string]bool{}, wanted: map[string]bool{},
		asked: map[string]time.Time{}, diskSpace: map[string]*wire.Echo_Room{},
	}
}

// explore asks for probes of sites that a group could use.
func (s *scout) explore(v *view, id group.ID) {
	regions := v.planner.For(id).Rank(v.home(id))
	for _, region := range regions[:min(len(regions), exploredRegions)] {
		if s.explored[region] {
			continue
		}
		s.explored[region] = true
		var hopeful, failed []string
		for _, site := range v.planner.Candidates(group.ID(v.own.Group), region) {
			switch health, probed := s.sites[site]; {
			case !v.open[site], !v.planner.JustHolds(id, site):
			case probed && !health.answered:
				failed = append(failed, site)
			default:
				hopeful = append(hopeful, site)
			}
		}
		slices.SortStableFunc(failed, func(a, b string) int { return s.sites[a].probed.Compare(s.sites[b].probed) })
		for _, site := range slices.Concat(hopeful[:min(len(hopeful), max(hopefulProbes, 2*atOnce(repairing, len(v.own.Quorums))))], failed[:min(len(failed), retriedProbes)]) {
			s.watch(site)
		}
	}
}

// watch asks for a probe of one site.
func (s *scout) watch(site string) { s.wanted[site] = true }

// due lists the sites to probe, and starts the next pass's list. Quick passes probe no more than others.
func (s *scout) due(now time.Time) []string {
	sites := slices.DeleteFunc(slices.Sorted(maps.Keys(s.wanted)), func(site string) bool { return now.Sub(s.asked[site]) < passPeriod })
	for _, site := range sites {
		s.asked[site] = now
	}
	clear(s.wanted)
	clear(s.explored)
	return sites
}

// record takes the outcome of a probe.
func (s *scout) record(now time.Time, site, region string, answered bool) {
	s.sites[site] = siteHealth{answered, now, s.sites[site].shunned}
	if run := s.regions[region]; answered {
		if now.Sub(run.last) > freshFor {
			run.first = now
		}
		s.regions[region] = regionHealth{run.first, now}
	}
}

func (s *scout) shun(now time.Time, site string) {
	s.sites[site] = siteHealth{probed: s.sites[site].probed, shunned: now.Add(shunFor)}
}

func (s *scout) answers(now time.Time, site string) bool {
	health := s.sites[site]
	return health.answered && now.Sub(health.probed) <= freshFor && !now.Before(health.shunned)
}

// hasSpace reports whether a site could take a replica of some size, and the second copy that it may need, and not be
// short of disk. The reserve already holds a copy of its largest. One that has not said is taken to.
func (s *scout) hasSpace(site string, bytes int64) bool {
	space := s.diskSpace[site]
	return space == nil || space.Free-space.Reserve >= bytes+max(bytes-space.Largest, 0)
}

// fits reports whether the replica would fit at all, with a quarter of the reserve left.
func (s *scout) fits(site string, bytes int64) bool {
	space := s.diskSpace[site]
	return space == nil || space.Free-space.Reserve/4 >= bytes
}

// doubts reports whether a site has lately failed to answer.
func (s *scout) doubts(now time.Time, site string) bool {
	health := s.sites[site]
	return now.Before(health.shunned) || !health.answered && now.Sub(health.probed) <= shunFor
}

func (s *scout) steady(now time.Time, site, region string) bool {
	return s.answers(now, site) && now.Sub(s.regions[region].first) >= steadyAfter
}
