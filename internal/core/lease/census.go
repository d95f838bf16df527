package lease

import (
	"cmp"
	"slices"

	"example.com/kestrel/internal/wire"
)

// A list of holdings looks at no more records than this, which is many times what a cell should have.
const maxListed = 1 << 18

// census adds to a cell's statistics what only operators and surveyors ask for.
func (s *State) census(query *wire.StatsQuery, stats *wire.Stats) *wire.Stats {
	stats.Episodes = s.history.latest(int(query.GetEpisodes()))
	s.effort += len(s.attached) * scannedEffort
	stats.OffDuty, stats.DutyOrders = s.saved.OffDuty, s.saved.DutyOrders
	if s.has(drainsByOwnSite) {
		retiring := setOf(s.saved.Retiring)
		stats.Retiring = s.saved.Retiring
		stats.OnlyDrained = slices.DeleteFunc(slices.Clone(s.saved.OffDuty), func(site string) bool { return retiring[site] })
	}
	if query.GetQuotas() {
		stats.Quotas, stats.QuotasVersion = s.QuotaUse(), s.QuotasVersion()
	}
	if query.GetDrains() {
		stats.Drains = s.saved.Drains
	}
	for _, whose := range query.GetCount() {
		named, counted := s.drained(whose), &wire.Result{}
		s.countDrained(whose, counted)
		counted.Undrained = slices.ContainsFunc(s.attached, func(c *session) bool { return named(c.Controller) && !c.Draining })
		stats.Counted = append(stats.Counted, counted)
		s.effort += len(s.attached) * scannedEffort
	}
	if query.GetSurvey() {
		s.survey(query.Prefixes, stats)
		s.sumOffers(stats)
		stats.Owed = s.owedIn(query.OwedRegions)
	}
	if query.GetHoldings() {
		s.listHoldings(query.Prefixes, stats)
	}
	if !query.GetControllers() {
		return stats
	}
	for _, c := range s.attached {
		stats.Controllers = append(stats.Controllers, &wire.Stats_Attached{
			Session: uint64(c.id), Controller: c.Controller, Held: uint32(c.held), Inherited: uint32(c.inherited),
			Room: uint32(c.room()), TotalCapacity: c.TotalCapacity, Draining: c.Draining,
		})
	}
	return stats
}

// listHoldings adds every held or orphaned lot to a cell's statistics.
func (s *State) listHoldings(prefixes []string, stats *wire.Stats) {
	type holder struct{ site, pool string }
	cuts, tallies, seen := s.stretchesOf(prefixes), map[holder]*tally{}, map[lotName]bool{}
	add := func(site string, lot []*record) {
		name := holder{site, lot[0].pool}
		if tallies[name] == nil {
			tallies[name] = newTally(cuts)
			stats.Holdings = append(stats.Holdings, &wire.Stats_Holdings{Site: name.site, Pool: name.pool})
		}
		tallies[name].add(lot, false)
	}
	// One site stands for its region, or a cell with scattered records would have a list for each owner.
	firsts := map[string]string{}
	named := func(site string) string {
		region := s.regionOf(site)
		firsts[region] = cmp.Or(firsts[region], site)
		return firsts[region]
	}
	looked, single := 0, make([]*record, 1)
	s.ordered.Ascend(func(r *record) bool {
		site := ""
		if r.held() {
			site = named(r.owner.Controller.Site)
		}
		switch {
		case r.parked != nil || !r.held() && !r.orphan:
		case r.bundle == "":
			single[0] = r
			add(site, single)
		case seen[r.lotName()]:
		case r.orphan:
			seen[r.lotName()] = true
			add(site, r.unownedLot())
		default:
			seen[r.lotName()] = true
			add(site, s.leavingLot(r))
		}
		looked++
		return looked < maxListed
	})
	for _, holdings := range stats.Holdings {
		holdings.Lots = tallies[holder{holdings.Site, holdings.Pool}].lots
	}
	stats.HoldingsComplete = looked == s.records.len()
	s.effort += looked * scannedEffort
}
