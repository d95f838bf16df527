package backup

import (
	"cmp"
	"slices"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

// holder is the cell that a home belongs to.
//
// The newest word decides that, whoever has it. But word is no copy: a home's records are those of
// the highest epoch that survives, in whichever cell or salvage.
type holder struct {
	cell  group.ID
	epoch uint64
	// state is nil if the home has gone to the cell, by the word of others, and the cell shows no copy.
	state *wire.HomeState
	// older is the newest whole copy that is left, if the cell shows none or has the home closed.
	older *holder
	// astray says that the cell has long shown no copy, although it answers.
	astray bool
	// rather is set if the home may never have reached the cell, which cannot be asked. It would then be in this one.
	rather group.ID
	// survived says that the state is a survivor's. While its arrival is unproven, origins are the other cells that may have it.
	survived bool
	origins  []group.ID
}

// rank orders claims under one epoch: a cell's that serves the home, its survivor's, an unproven arrival, a frozen copy, hearsay.
func (h holder) rank() int {
	switch {
	case h.state == nil:
		return 0
	case h.state.Phase == wire.HomeState_FROZEN:
		return 1
	case len(h.origins) > 0:
		return 2
	case h.survived:
		return 3
	}
	return 4
}

// saved returns the copy that a salvage reads.
func (h holder) saved() holder {
	if h.older != nil {
		return *h.older
	}
	return h
}

// served reports whether a copy was surely served under its epoch.
func (h holder) served() bool {
	return h.state != nil && h.state.Phase == wire.HomeState_SERVING && len(h.origins) == 0
}

// claims keeps the best claim to each home.
type claims map[string]holder

func (c claims) add(name string, h holder) {
	if best, claimed := c[name]; !claimed || cmp.Or(cmp.Compare(h.epoch, best.epoch), h.rank()-best.rank()) > 0 {
		c[name] = h
	}
}

// findHolders gives each home to the claim with the highest epoch.
func (s *survey) findHolders() {
	s.holders = claims{}
	mapped, copies := s.atlas.Homes(), claims{}
	trails := s.trails(mapped)
	for name, entry := range mapped {
		h := holder{cell: group.ID(entry.Group), epoch: entry.Epoch}
		// The maps are older than the accounts, so this is no move: a restore placed the home, and got no further.
		if h.epoch == placedEpoch && s.answers(h.cell) && s.accounts[h.cell].home(name) == nil {
			h.state = justAdded(name)
		}
		s.holders.add(name, h)
	}
	for id, a := range s.accounts {
		for _, home := range a.stats.GetHomes() {
			own, frozen := holder{cell: id, epoch: home.Epoch, state: home, survived: !s.answers(id)}, home.Phase == wire.HomeState_FROZEN
			if own.survived && home.Phase == wire.HomeState_SERVING {
				own.origins = trails[home.Name].origins(id, home.Epoch)
			}
			if frozen || home.Phase == wire.HomeState_SERVING {
				copies.add(home.Name, own)
			}
			switch later := s.salvageAfter(home); {
			// The survivor has missed the home's departure, of which only that salvage may tell.
			case home.Phase == wire.HomeState_SERVING && !s.answers(id) && later != nil:
				s.holders.add(home.Name, holder{cell: group.ID(later.Group), epoch: home.Epoch + 1})
			// A map has the thaw.
			case len(own.origins) > 0 && mapped[home.Name].GetEpoch() == home.Epoch:
			case home.Phase == wire.HomeState_SERVING || home.Restoring || frozen && !s.overtaken(home, mapped[home.Name]):
				s.holders.add(home.Name, own)
			case frozen || home.Phase == wire.HomeState_MOVED:
				s.holders.add(home.Name, holder{cell: group.ID(home.Target), epoch: home.Epoch})
			}
		}
	}
	s.doubtArrivals()
	s.followMoves()
	for name, newest := range copies {
		if h := s.holders[name]; h.state == nil || awaited(h.state) {
			h.older = &newest
			s.holders[name] = h
		}
	}
}

// followMoves gives a home that no live cell shows to the last cell without a majority that it may have moved to. That cell may return and serve it.
func (s *survey) followMoves() {
	follow := func(name string, to group.ID, epoch uint64) {
		if s.silent(to) {
			s.holders[name] = holder{cell: to, epoch: epoch, rather: s.holders[name].cell}
		}
	}
	for name, h := range s.holders {
		if h.state.GetPhase() == wire.HomeState_FROZEN && !s.answers(h.cell) {
			follow(name, group.ID(h.state.Target), h.epoch)
		}
	}
	for _, m := range s.atlas {
		for _, end := range m.Whereabouts {
			switch h, to := s.holders[end.Name], group.ID(end.Group); {
			case to == h.cell || h.state != nil && s.answers(h.cell):
			case end.Epoch > h.epoch:
				follow(end.Name, to, end.Epoch)
			// A move that is refused before its freeze leaves its epoch to the next.
			case end.Epoch == h.epoch && h.rather != 0:
				h.origins = append(h.origins, to)
				s.holders[end.Name] = h
			}
		}
	}
}

// forwards lists the homes that are known to be elsewhere than the maps say, other than in some cell.
func (s *survey) forwards(except group.ID) (entries []*wire.HomeEntry) {
	mapped := s.atlas.Homes()
	for _, name := range s.homes(func(_ string, h holder) bool { return h.rather == 0 }) {
		h := s.lastProven(name)
		if h == nil || h.cell == except || s.atlas.Retired(h.cell) {
			continue
		}
		if h.state.GetPhase() == wire.HomeState_FROZEN {
			// That epoch is its target's.
			h.epoch--
		}
		if !h.state.GetRestoring() && uint64(h.cell) != mapped[name].GetGroup() && h.epoch > mapped[name].GetEpoch() {
			entries = append(entries, &wire.HomeEntry{Name: name, Group: uint64(h.cell), Epoch: h.epoch})
		}
	}
	return entries
}

// overtaken reports whether a frozen copy's target may have served the home since, by its own word, a map's or its salvage's.
func (s *survey) overtaken(frozen *wire.HomeState, mapped *wire.HomeEntry) bool {
	target := group.ID(frozen.Target)
	// A target that had served it would have used the next epoch for a freeze of its own.
	return s.accounts[target].home(frozen.Name).GetEpoch() > frozen.Epoch+1 ||
		mapped.GetGroup() == frozen.Target && mapped.GetEpoch() == frozen.Epoch ||
		s.salvageAfter(frozen) != nil
}

// salvageAfter returns a retirement whose salvage has a later copy of the home than this one.
func (s *survey) salvageAfter(home *wire.HomeState) *wire.RetiredCell {
	for _, retired := range slices.Backward(s.atlas.Root().GetRetired()) {
		// A move's target serves under the epoch of the freeze.
		saved, has := savedEpoch(retired, home.Name)
		if has && (saved > home.Epoch || saved == home.Epoch && (home.Phase == wire.HomeState_FROZEN || slices.Contains(retired.ServedHomes, home.Name))) {
			return retired
		}
	}
	return nil
}

// savedEpoch is that of a salvage's copy of a home, if it has one.
func savedEpoch(retired *wire.RetiredCell, home string) (epoch uint64, has bool) {
	if i := slices.Index(retired.Homes, home); i >= 0 && i < len(retired.HomeEpochs) {
		return retired.HomeEpochs[i], true
	}
	return 0, false
}

// leadsNowhere reports whether the word on a home names a cell that is gone, or that has been offered the home again since.
func (s *survey) leadsNowhere(home string) bool {
	h := s.holders[home]
	return h.state == nil && (s.atlas.Retired(h.cell) || s.accounts[h.cell].home(home).GetEpoch() > h.epoch)
}

// expects reports whether a home's cell answers, and so may yet show the home.
func (s *survey) expects(h holder) bool { return s.answers(h.cell) && !h.astray }

// disbelieveWord gives up waiting for the homes that their cells do not show, so that a salvage takes what is left of them.
func (s *survey) disbelieveWord() {
	for name, h := range s.holders {
		h.astray = h.state == nil
		s.holders[name] = h
	}
}
