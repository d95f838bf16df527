package steward

import (
	"context"
	"errors"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

// endOrphanedMove drops a frozen copy whose target has been retired, once another cell serves the home.
// Only a recovery, which hears from every cell, may serve that copy again.
func (s *Steward) endOrphanedMove(ctx context.Context, cell group.ID, home *wire.HomeState) error {
	entry := s.Maps.Atlas().Homes()[home.Name]
	if other := group.ID(entry.GetGroup()); entry.GetEpoch() > home.Epoch && !s.Caller.Table().Retired(other) {
		state, err := s.homeState(ctx, other, home.Name)
		if err == nil && state.Phase == wire.HomeState_SERVING && state.Epoch > home.Epoch {
			_, err = s.moveStep(ctx, cell, &wire.MoveStep{Step: wire.MoveStep_FINISH, Home: home.Name, Epoch: home.Epoch})
			return err
		}
	}
	pause(ctx, statsPeriod, nil)
	return errors.New("its target is retired: repeat admin recover-cell to its end, or run admin open-home if the salvage is lost")
}
