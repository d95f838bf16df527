package route

import (
	"context"
	"errors"
	"time"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

// maxMovePause is the longest pause between two looks for a home that is moving.
const maxMovePause = 200 * time.Millisecond

// homeSearch follows one request's home from cell to cell.
type homeSearch struct {
	home string
	// lead is where a cell said that the home is going or has gone, and is tried before the table.
	lead   *wire.HomeState
	misses int
	// lost says that neither the table nor a cell knows where the home is.
	lost bool
}

func (s *homeSearch) cell(table *Table) (group.ID, bool) {
	if s.lead != nil {
		return group.ID(s.lead.Target), true
	}
	return table.Home(s.home)
}

// miss takes a WRONG_CELL answer, and returns how long to pause before the next try.
//
// A frozen home's target is tried as well as its old cell, because it may already serve, and
// whoever was to tell the old cell may have died.
func (s *homeSearch) miss(table *Table, state *wire.HomeState) time.Duration {
	s.misses++
	s.lost = state == nil && s.lead == nil
	s.lead = nil
	if state.GetTarget() != 0 && (state.Phase == wire.HomeState_MOVED || state.Phase == wire.HomeState_FROZEN) {
		s.lead = state
		if len(table.members(group.ID(state.Target)).suggested) == 0 {
			table.Suggest(group.ID(state.Target), state.TargetVoters)
		}
		if state.Phase == wire.HomeState_MOVED {
			s.found(table)
		}
	}
	return min(time.Duration(s.misses-1)*sweepGrain, maxMovePause)
}

// found records the lead, once it is known to be right.
func (s *homeSearch) found(table *Table) {
	if s.lead != nil {
		table.SetHome(s.home, group.ID(s.lead.Target), s.lead.Epoch)
	}
}

// resolveHome asks the directory. Its silence is no error if the table has a cell to try.
func (c *Caller) resolveHome(ctx context.Context, home string, known bool) error {
	err := c.config.Table.currentResolver().ResolveHome(ctx, home)
	if errors.Is(err, ErrUnknownHome) {
		return err
	}
	if _, found := c.config.Table.Home(home); !found && !known {
		return failure(false, "cannot find home %q: the directory did not answer (%v)", home, err)
	}
	return nil
}
