package lease

import (
	"maps"
	"slices"

	"example.com/kestrel/internal/wire"
)

// This file has the code that only an earlier release's state or log reaches.

// loadSize is for the records that 0.3.0 saved without their values' sizes.
func (s *State) loadSize(key string, value []byte) error {
	if r := s.records.find(key[len(valuePrefix):]); r != nil {
		s.account(r, 0, len(value))
	}
	return nil
}

// rereadPrefixes makes the first entry of 0.6.0 narrow every session, whose prefixes now cover less.
func (s *State) rereadPrefixes() {
	if s.saved.WholePrefixes || !s.has(wholePrefixes) {
		return
	}
	s.saved.WholePrefixes = true
	for _, id := range slices.Sorted(maps.Keys(s.sessions)) {
		if c := s.sessions[id]; len(c.Controller.Prefixes) > 0 {
			s.recertify(c, c.Controller.Prefixes)
		}
	}
}

// applyKeeps voids the expiries that were under way for some sessions. Only logs from before release 0.6.0 have keeps.
func (s *State) applyKeeps(command *wire.Command) {
	if command.KeepAll {
		s.saved.Round = s.index
	}
	for _, keep := range command.Keep {
		if session := s.inRound(keep); session != nil {
			session.Round = s.index
			s.unsaved.session(session.id)
		}
	}
}

// VotersChanged voids the expiries of logs from before release 0.6.0, which were counted against other voters.
func (s *State) VotersChanged(index uint64) {
	s.saved.Round = index
}

// cancelledIn is the receipt that entries before 0.5.0 leave for an acquire that was cancelled before
// it arrived. It moves with its home, since the acquire may still be following that from cell to cell.
func cancelledIn(h *home) *wire.Result {
	return &wire.Result{Code: wire.Code_CANCELLED, Home: &wire.HomeState{Name: h.Name}}
}
