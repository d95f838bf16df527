package lease

import (
	"fmt"
	"strings"

	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/wire"
)

// Blank implements replica.Salvageable.
func (s *State) Blank() replica.Machine { return New() }

// Cursor finds the first key of a saved state at or after a key, or "" if there is none. It is
// called with rising keys.
type Cursor func(from string) (key string, value []byte, err error)

func (c Cursor) scan(prefix string, visit func(key string, value []byte) error) error {
	for from := prefix; ; {
		key, value, err := c(from)
		if err != nil || !strings.HasPrefix(key, prefix) {
			return err
		}
		if err := visit(key, value); err != nil {
			return err
		}
		from = key + "\x00"
	}
}

// ReadHomes reads the fence counter and the homes of a saved state.
func ReadHomes(cursor Cursor) (*wire.Stats, error) {
	saved, stats := &wire.SavedCell{}, &wire.Stats{}
	if err := cursor.scan(cellKey, cellLoader(saved)); err != nil {
		return nil, err
	}
	stats.Fence = saved.Fence
	return stats, cursor.scan(homePrefix, func(_ string, value []byte) error {
		home := &wire.HomeState{}
		stats.Homes = append(stats.Homes, home)
		return home.UnmarshalVT(value)
	})
}

// ReadRecords visits a home's records in a saved state, in key order and with their values. The
// values lie apart from the rest, so they need a cursor of their own.
func ReadRecords(records, values Cursor, home string, visit func(*wire.SavedRecord) error) error {
	return records.scan(recordPrefix+home+"/", func(key string, encoded []byte) error {
		saved := &wire.SavedRecord{}
		if err := saved.UnmarshalVT(encoded); err != nil {
			return err
		}
		if saved.Key = key[len(recordPrefix):]; saved.Version > 0 {
			found, value, err := values(valuePrefix + saved.Key)
			if err != nil {
				return err
			}
			if found != valuePrefix+saved.Key {
				return fmt.Errorf("record %q has no value", saved.Key)
			}
			saved.Value = value
		}
		return visit(saved)
	})
}

// beginRestore closes a home until the last page of a backup is installed. The check that it is
// empty and the closing are one step, so no record can be created in between and overwritten.
func (s *State) beginRestore(h *home, step *wire.MoveStep) *wire.Result {
	page := step.Page
	switch {
	case page.GetSource() == 0 || Fence(page.Fence) > MaxFence:
		return failure(wire.Code_INVALID, "the step has no valid page")
	case h.bars(step.Epoch):
		return barred(h)
	case page.Restore:
		return s.revive(h, step)
	case h == nil:
	// All closed homes have one source, and a home whose closing was called off may be closed again.
	case h.Source == page.Source && (h.Phase != wire.HomeState_REFUSED || step.Epoch <= h.Epoch || !s.has(repeatedRestores)):
		return &wire.Result{}
	case h.serving() && h.Records > 0:
		return failure(wire.Code_HELD, "home %q has records", step.Home)
	case step.Epoch <= h.Epoch:
		return failure(wire.Code_WRONG_CELL, "home %q has moved", step.Home)
	default:
		h.Phase = wire.HomeState_INSTALLING
	}
	h = s.begin(h, step)
	h.Source, h.Restoring, h.Revision = page.Source, true, max(h.Revision, page.Revision)
	s.saved.Fence = max(s.saved.Fence, page.Fence)
	s.changed[homeTopic(h.Name)] = struct{}{}
	return &wire.Result{}
}

// revive restores a frozen home from its own records, once the cell that it was moving to is retired.
// That cell may have served it, so unlike a thaw this ends its leases and queues, and takes a new floor.
func (s *State) revive(h *home, step *wire.MoveStep) *wire.Result {
	if h == nil || h.Phase != wire.HomeState_FROZEN || h.Target != step.Target || step.Epoch <= h.Epoch {
		return failure(wire.Code_WRONG_CELL, "home %q is not frozen for that cell", step.Home)
	}
	for _, r := range s.recordsOf(h, maxRecords) {
		s.closeGrant(r)
		s.reindex(r, func() {
			if owner := r.parked.owner; owner != nil && r.bundle != "" {
				r.edit().lastOwner = SessionID(owner.Session)
			}
			r.park(nil, nil)
			r.edit().next = succession{}
			r.recalled, r.inherited, r.together, r.gathering = false, false, false, false
			r.edit().unanswered, r.withdrawn, r.edit().unheard = 0, false, nil
		})
	}
	s.events.forget(h)
	h.Epoch, h.Source, h.Revision = step.Epoch, step.Page.Source, max(h.Revision, step.Page.Revision)
	s.saved.Fence = max(s.saved.Fence, step.Page.Fence)
	s.serve(h)
	s.changed[homeTopic(h.Name)] = struct{}{}
	return &wire.Result{}
}
