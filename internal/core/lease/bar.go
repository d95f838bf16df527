package lease

import (
	"strings"

	"example.com/kestrel/internal/wire"
)

// bar is the cell's answer to a recovery, for each of some homes: it serves the home, or it will never come to
// serve it under an epoch below the recovery's floor. models/retire.pml checks the rule.
//
// Say that the last page of a move under epoch 3 is on its way here from a cell that has since been retired under
// floor 1000. If the bar comes first, the page is refused, and the recovery serves the home. If the page comes first,
// this cell serves the home, and the recovery leaves it alone. The other cells have barred it by then, so its epoch
// rises to 1000, or it could never move again.
func (s *State) bar(step *wire.MoveStep) *wire.Result {
	names := append([]string{step.Home}, step.OtherHomes...)
	for _, name := range names {
		if refusal := checkHomeName(name); refusal != nil {
			return refusal
		}
	}
	for _, name := range names {
		h := s.homes[name]
		if h == nil {
			h = s.newHome(&wire.HomeState{Name: strings.Clone(name), Phase: wire.HomeState_REFUSED})
		}
		if h.serving() {
			h.Epoch = max(h.Epoch, step.Epoch)
			continue
		}
		h.Bar = max(h.Bar, step.Epoch)
		// A frozen copy stays, since it may be the last. Part of a copy is of no use.
		if h.Phase == wire.HomeState_INSTALLING && h.bars(h.Epoch) {
			s.purge(h, maxRecords)
			h.Phase, h.Restoring = wire.HomeState_REFUSED, false
		}
	}
	return &wire.Result{}
}

// bars reports whether the cell has promised a recovery not to begin serving the home under an epoch.
func (h *home) bars(epoch uint64) bool { return h != nil && epoch < h.Bar }

func barred(h *home) *wire.Result {
	return failure(wire.Code_WRONG_CELL, "a recovery has taken over home %q", h.Name)
}
