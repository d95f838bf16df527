package stream

import (
	"fmt"
	"time"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

// HomeSearch follows one request's home from cell to cell.
type HomeSearch struct {
	Home string
	// Lost says that neither the map nor a cell knows where the home is.
	Lost bool
	// lead is where a cell said that the home is going or has gone, and is tried before the map.
	lead   *wire.HomeState
	misses int
	closed bool
}

// Cell is where to look next.
func (s *HomeSearch) Cell(known Map) (group.ID, bool) {
	if s.lead != nil {
		return group.ID(s.lead.Target), true
	}
	return known.Home(s.Home)
}

// Miss takes a WRONG_CELL answer, and returns how long to pause before the next try.
//
// A frozen home's target is tried as well as its old cell, because it may already serve, and
// whoever was to tell the old cell may have died.
func (s *HomeSearch) Miss(known Map, state *wire.HomeState) time.Duration {
	s.misses++
	s.closed = state.GetRestoring()
	s.Lost = state == nil && s.lead == nil
	s.lead = nil
	if state.GetTarget() != 0 && (state.Phase == wire.HomeState_MOVED || state.Phase == wire.HomeState_FROZEN) {
		s.lead = state
		if len(known.Members(group.ID(state.Target)).Suggested) == 0 {
			known.Suggest(group.ID(state.Target), state.TargetVoters)
		}
		if state.Phase == wire.HomeState_MOVED {
			s.Found(known)
		}
	}
	return min(time.Duration(s.misses-1)*2*grain, maxMovePause)
}

// Obstacle says why the home was not served, after a Miss.
func (s *HomeSearch) Obstacle() string {
	if s.closed {
		return "is closed until it is restored from a backup"
	}
	if s.Lost {
		return "has not been created yet, or is moving between cells"
	}
	return "is moving between cells"
}

// Explain adds to the error of a try that the one before found the home closed. The time may have run out in either.
func (s *HomeSearch) Explain(err error) error {
	if s.closed {
		return fmt.Errorf("%w; when it last answered, it said that home %q %s", err, s.Home, s.Obstacle())
	}
	return err
}

// Found records the lead, once it is known to be right.
func (s *HomeSearch) Found(known Map) {
	if s.lead != nil {
		known.SetHome(s.Home, group.ID(s.lead.Target), s.lead.Epoch)
	}
}
