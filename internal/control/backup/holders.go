package backup

import (
	"cmp"
	"maps"
	"slices"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

// holder is the cell that a home seems to belong to, by the newest word that anyone has.
//
// That says where to read a home, and which homes a recovery asks about. It never lets one be served: see takeover.go.
type holder struct {
	cell  group.ID
	epoch uint64
	// state is nil if the home has gone to the cell, by the word of others, and the cell shows no copy.
	state *wire.HomeState
	// older is the newest whole copy that is left, if the cell shows none or has the home closed.
	older *holder
	// astray says that the cell has long shown no copy, although it answers.
	astray bool
	// survived says that the state is a survivor's. That is read to the end of its log, which may not have committed.
	survived bool
}

// rank orders claims under one epoch: a cell's that serves the home, a survivor's that does, a frozen copy, hearsay.
func (h holder) rank() int {
	switch {
	case h.state == nil:
		return 0
	case h.state.Phase == wire.HomeState_FROZEN:
		return 1
	case h.survived:
		return 2
	}
	return 3
}

// saved returns the copy that a salvage reads.
func (h holder) saved() holder {
	if h.older != nil {
		return *h.older
	}
	return h
}

// claims keeps the best claim to each home.
type claims map[string]holder

// add lets the revision decide between two survivors. Say that a move under epoch 3 was called off after its last page had
// reached the log of one voter of the target. That voter and the old cell both show epoch 3, but only the old cell took writes.
func (c claims) add(name string, h holder) {
	best, claimed := c[name]
	if !claimed || cmp.Or(cmp.Compare(h.epoch, best.epoch), h.rank()-best.rank(), cmp.Compare(h.state.GetRevision(), best.state.GetRevision())) > 0 {
		c[name] = h
	}
}

// findHolders gives each home to the claim with the highest epoch.
func (s *survey) findHolders() {
	s.holders = claims{}
	mapped, copies := s.atlas.Homes(), claims{}
	for name, entry := range mapped {
		h := holder{cell: group.ID(entry.Group), epoch: entry.Epoch}
		// The maps are older than the accounts, so this is no move: a restore placed the home, and got no further.
		if h.epoch == placedEpoch && s.answers(h.cell) && s.accounts[h.cell].home(name) == nil {
			h.state = justAdded(name)
		}
		s.holders.add(name, h)
	}
	for _, id := range slices.Sorted(maps.Keys(s.accounts)) {
		for _, home := range s.accounts[id].stats.GetHomes() {
			own, frozen := holder{cell: id, epoch: home.Epoch, state: home, survived: !s.answers(id)}, home.Phase == wire.HomeState_FROZEN
			if frozen || home.Phase == wire.HomeState_SERVING {
				copies.add(home.Name, own)
			}
			switch {
			case home.Phase == wire.HomeState_SERVING || home.Restoring || frozen && !s.overtaken(home, mapped[home.Name]):
				s.holders.add(home.Name, own)
			case frozen || home.Phase == wire.HomeState_MOVED:
				s.holders.add(home.Name, holder{cell: group.ID(home.Target), epoch: home.Epoch})
			}
		}
	}
	for name, newest := range copies {
		if h := s.holders[name]; h.state == nil || awaited(h.state) {
			h.older = &newest
			s.holders[name] = h
		}
	}
}

// overtaken reports whether a frozen copy's target may have served the home since: by its own word or a map's, or since it is retired.
func (s *survey) overtaken(frozen *wire.HomeState, mapped *wire.HomeEntry) bool {
	target := group.ID(frozen.Target)
	// A target that had served it would have used the next epoch for a freeze of its own.
	return s.accounts[target].home(frozen.Name).GetEpoch() > frozen.Epoch+1 ||
		mapped.GetGroup() == frozen.Target && mapped.GetEpoch() == frozen.Epoch ||
		s.atlas.Retired(target)
}

// unserved reports whether no cell that answers has a home, or will come to by itself.
func (s *survey) unserved(name string) bool {
	h, known := s.holders[name]
	own := s.accounts[h.cell].home(name)
	switch {
	case !known || !s.answers(h.cell):
		return true
	case own.GetBar() > h.epoch:
		return true
	case h.state == nil:
		// The home is on its way, unless it has been there and left for a cell that is gone.
		return own.GetEpoch() > h.epoch || own.GetEpoch() == h.epoch && own.GetPhase() == wire.HomeState_REFUSED
	}
	return h.state.Phase == wire.HomeState_FROZEN && !s.answers(group.ID(h.state.Target))
}

// stranded reports whether a home waits for a recovery that has begun.
func (s *survey) stranded(name string) bool {
	h, known := s.holders[name]
	waitsForSilentCell := s.silent(h.cell) || s.silent(group.ID(h.state.GetTarget()))
	return known && s.unserved(name) && !waitsForSilentCell && len(recoveries(s.atlas.Root())) > 0 && (s.answers(h.cell) || s.atlas.Retired(h.cell))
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
