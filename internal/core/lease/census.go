package lease

import (
	"cmp"
	"slices"

	"example.com/kestrel/internal/wire"
)

// A page of holdings looks at no more records than this.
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
		s.listHoldings(query.Prefixes, query.HoldingsFrom, maxListed, stats)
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

// listHoldings adds to a cell's statistics the held and orphaned lots that begin among so many records, from a key on.
func (s *State) listHoldings(prefixes []string, from string, most int, stats *wire.Stats) {
	type holder struct{ site, pool string }
	cuts, tallies, seen := s.stretchesOf(prefixes), map[holder]*tally{}, map[lotName]bool{}
	add := func(site string, lot []*record) {
		if lot[0].key < from {
			// An earlier page has it.
			return
		}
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
	s.ordered.AscendGreaterOrEqual(&record{key: from}, func(r *record) bool {
		if looked == most {
			stats.HoldingsNext = r.key
			return false
		}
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
		return true
	})
	for _, holdings := range stats.Holdings {
		holdings.Lots = tallies[holder{holdings.Site, holdings.Pool}].lots
	}
	stats.HoldingsFrom, stats.HoldingsComplete = from, looked == s.records.len()
	s.effort += looked * scannedEffort
}
