package backup

import (
	"slices"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

// A survivor is read to the end of its log, so it may show a home's arrival that never committed. The old cell
// may then have thawed the home, under the same epoch. Only a map, or the old cell's letting go, proves an arrival.

// trail is what is known of one home's moves.
type trail struct {
	mapped *wire.HomeEntry
	notes  []*wire.HomeEntry
	// departures has the home's state in each cell that has frozen it or let it go.
	departures map[group.ID]*wire.HomeState
}

func (s *survey) trails(mapped map[string]*wire.HomeEntry) map[string]*trail {
	trails := map[string]*trail{}
	of := func(name string) *trail {
		if trails[name] == nil {
			trails[name] = &trail{mapped: mapped[name], departures: map[group.ID]*wire.HomeState{}}
		}
		return trails[name]
	}
	for _, m := range s.atlas {
		for _, note := range m.Whereabouts {
			of(note.Name).notes = append(of(note.Name).notes, note)
		}
	}
	for id, a := range s.accounts {
		for _, home := range a.stats.GetHomes() {
			if home.Target != 0 {
				of(home.Name).departures[id] = home
			}
		}
	}
	return trails
}

// origins lists the other cells that may still have the home, unless its arrival in a cell under an epoch is proven.
func (t *trail) origins(cell group.ID, epoch uint64) (origins []group.ID) {
	if t == nil || group.ID(t.mapped.GetGroup()) == cell && t.mapped.Epoch >= epoch {
		return nil
	}
	for id, left := range t.departures {
		if group.ID(left.Target) == cell && left.Epoch == epoch {
			if left.Phase == wire.HomeState_MOVED {
				return nil
			}
			origins = append(origins, id)
		}
	}
	if slices.ContainsFunc(t.notes, func(note *wire.HomeEntry) bool { return group.ID(note.Group) == cell && note.Epoch == epoch }) {
		for _, note := range t.notes {
			if group.ID(note.Group) != cell && note.Epoch+1 >= epoch {
				origins = append(origins, group.ID(note.Group))
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(origins)))
}

// doubtArrivals puts in doubt each home whose arrival is unproven, if a cell that it may have stayed in cannot be asked.
func (s *survey) doubtArrivals() {
	for name, h := range s.holders {
		if i := slices.IndexFunc(h.origins, s.silent); i >= 0 {
			h.rather = h.origins[i]
			s.holders[name] = h
		}
	}
}

// copyIn returns a cell's own whole copy of a home, or nil.
func (s *survey) copyIn(cell group.ID, name string) *holder {
	if home := s.accounts[cell].home(name); home != nil && (home.Phase == wire.HomeState_SERVING || home.Phase == wire.HomeState_FROZEN) {
		return &holder{cell: cell, epoch: home.Epoch, state: home}
	}
	return nil
}

// lastProven returns a home's holder or, in place of an unproven arrival, the copy that it came from, or nil.
// That move may yet be called off, and a map cannot take back its word on an epoch.
func (s *survey) lastProven(name string) *holder {
	h := s.holders[name]
	if len(h.origins) == 0 {
		return &h
	}
	for _, origin := range h.origins {
		if kept := s.copyIn(origin, name); kept != nil {
			return kept
		}
	}
	return nil
}

// awaitArrivals makes the cells that an unproven arrival came from wait for its cell, since theirs may be the true copies.
// To the plan of one of those, the arrival is mere word.
func (s *survey) awaitArrivals(planned group.ID, waits waiting) {
	for name, h := range s.holders {
		for _, origin := range h.origins {
			if kept := s.copyIn(origin, name); kept != nil && s.silent(origin) {
				waits[origin] = append(waits[origin], h.cell)
				if origin == planned {
					s.holders[name] = holder{cell: h.cell, epoch: h.epoch, rather: origin, older: kept}
				}
			}
		}
	}
}
