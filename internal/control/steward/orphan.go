package steward

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

// endOrphanedMove ends a move whose target has been retired, as when the old cell was down during the
// recovery. It drops the frozen copy once another cell serves the home, and serves it again, as a
// recovery would, if it is the newest that anyone knows of.
func (s *Steward) endOrphanedMove(ctx context.Context, cell group.ID, home *wire.HomeState) error {
	atlas, err := s.Maps.Current(ctx)
	retired := directory.Retired(atlas.Root(), group.ID(home.Target))
	if err != nil || retired == nil {
		return cmp.Or(err, errors.New("the root's map does not list its target as retired"))
	}
	others := slices.DeleteFunc(atlas.Cells(), func(p directory.Placed) bool { return p.ID == cell })
	copies := make([]*wire.HomeState, len(others))
	var asking errgroup.Group
	asking.SetLimit(cellsAtOnce)
	for i, other := range others {
		asking.Go(func() error {
			stats, err := s.Caller.Stats(ctx, other.ID, "")
			if at := slices.IndexFunc(stats.GetHomes(), func(h *wire.HomeState) bool { return h.Name == home.Name }); at >= 0 {
				copies[i] = stats.Homes[at]
			}
			return err
		})
	}
	err = asking.Wait()
	later := func(h *wire.HomeState) bool { return h.GetEpoch() > home.Epoch }
	recoveries := atlas.Root().Retired
	recovered := slices.ContainsFunc(recoveries[slices.Index(recoveries, retired):], func(r *wire.RetiredCell) bool {
		return slices.Contains(r.Homes, home.Name) || slices.Contains(r.LostHomes, home.Name)
	})
	step := &wire.MoveStep{Step: wire.MoveStep_FINISH, Home: home.Name, Epoch: home.Epoch}
	switch {
	case slices.ContainsFunc(copies, func(h *wire.HomeState) bool { return later(h) && h.Phase == wire.HomeState_SERVING }):
	case err != nil:
		return err
	case recovered || slices.ContainsFunc(copies, later) || atlas.Homes()[home.Name].GetEpoch() > home.Epoch:
		pause(ctx, statsPeriod, nil)
		return errors.New("its target is retired, and this copy is kept until another cell serves the home")
	default:
		step = ServeAgain(home, retired, atlas.Root().FenceFloor)
		s.Log.Warn("serving a home again whose target was lost: its leases end, and any write that the target took is lost", "home", home.Name)
	}
	result, err := s.moveStep(ctx, cell, step)
	if err == nil && result.Code != wire.Code_OK {
		err = resultError(result)
	}
	return err
}

// ServeAgain is the step by which a cell serves its frozen copy of a home above a floor, since the move's target is retired.
func ServeAgain(frozen *wire.HomeState, target *wire.RetiredCell, floor uint64) *wire.MoveStep {
	return &wire.MoveStep{
		Step: wire.MoveStep_RESTORE, Home: frozen.Name, Epoch: max(floor, frozen.Epoch+1), Target: frozen.Target,
		Page: &wire.ExportPage{Source: target.Source, Restore: true, Fence: floor, Revision: floor},
	}
}
