package lease

import "example.com/kestrel/internal/wire"

// census adds to a cell's statistics what only operators and surveyors ask for.
func (s *State) census(query *wire.StatsQuery, stats *wire.Stats) *wire.Stats {
	stats.Episodes = s.history.latest(int(query.GetEpisodes()))
	s.effort += len(s.attached) * scannedEffort
	stats.OffDuty = s.saved.OffDuty
	if query.GetSurvey() {
		s.survey(query.Prefixes, stats)
	}
	if !query.GetControllers() {
		return stats
	}
	for _, c := range s.attached {
		stats.Controllers = append(stats.Controllers, &wire.Stats_Attached{
			Session: uint64(c.id), Controller: c.Controller, Held: uint32(c.held), Inherited: uint32(c.inherited),
			Room: uint32(c.room()), TotalCapacity: c.TotalCapacity, Draining: c.Draining, Samples: samples(c.records),
		})
	}
	for _, described := range stats.Pools {
		if p := s.pools[described.Name]; p != nil {
			described.Samples = samples(p.orphans)
		}
	}
	return stats
}

// samples describes the first and the last of some records.
func samples(records *recordTree) (found []*wire.Stats_Sample) {
	first, _ := records.Min()
	last, _ := records.Max()
	for _, r := range []*record{first, last}[:min(2, records.Len())] {
		found = append(found, &wire.Stats_Sample{Key: r.key, Lot: uint32(len(r.mates()))})
	}
	return found
}
