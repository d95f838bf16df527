package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/control/steward"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

// leap is how far a recovery sets fences above the highest that is known. Every earlier leap is in
// the root's floor, so a lost cell could be further ahead only by this many grants of its own.
const leap = 1 << 35

// RetireCell ends a cell with one commit to the root. Only then, and once its survivors have let
// go, are its homes opened elsewhere.
func (k *Keeper) RetireCell(ctx context.Context, request *kestrelv1.RetireCellRequest) (*kestrelv1.Intake, error) {
	if err := checkSummary(request.Source, request.Summary); err != nil {
		return nil, err
	}
	root, err := k.readRoot(ctx)
	if err != nil {
		return nil, err
	}
	retired := retiredCell(root, request.Cell)
	if retired == nil {
		return &kestrelv1.Intake{Waiting: request.Cell + " is retired"}, k.retire(ctx, request)
	}
	if retired.Source != request.Source {
		return nil, invalidf("%s was retired with another salvage than this file", request.Cell)
	}
	return k.takeOver(ctx, retired, request.Summary.Homes, request.To)
}

// takeOver readies a retired cell's target for those of its homes that no other cell has taken.
func (k *Keeper) takeOver(ctx context.Context, retired *wire.RetiredCell, homes []*kestrelv1.BackupHome, to string) (*kestrelv1.Intake, error) {
	lost, target := group.ID(retired.Group), group.ID(retired.Target)
	intake := &kestrelv1.Intake{ClusterId: k.ClusterID, Floor: retired.Floor}
	// The sites are asked while the cells are, since a silent one takes a while.
	holdout := make(chan error, 1)
	go func() {
		holdout <- each(retired.Sites, func(_ int, site string) error {
			if k.Prober.Probe(ctx, site, lost).GetStatus() != nil {
				return fmt.Errorf("%s still has a replica of %v", site, lost)
			}
			return nil
		})
	}()
	k.answering(ctx, []group.ID{group.Region(target.RegionNumber())})
	s, err := k.survey(ctx, true)
	if err != nil {
		return nil, err
	}
	if err := <-holdout; err != nil {
		intake.Waiting = err.Error()
		return intake, ctx.Err()
	}
	if err := k.forwardFound(ctx, s, retired); err != nil {
		return nil, err
	}
	if homes = s.owed(retired, homes, intake); len(homes) == 0 {
		return intake, nil
	}
	if a := s.accounts[target]; s.atlas.Retired(target) || a != nil && !named(a.Placed, to) {
		intake.Waiting = fmt.Sprintf("the homes of %v go to another cell than %v", lost, target)
		return intake, k.redirect(ctx, s, retired, to)
	}
	if slices.ContainsFunc(homes, func(home *kestrelv1.BackupHome) bool { return s.outranked(retired, home) }) {
		intake.Waiting = fmt.Sprintf("the homes of %v get fences above those of a later recovery", lost)
		return intake, k.redirect(ctx, s, retired, target.String())
	}
	if settled, err := k.endMoves(ctx, s, retired, homes); err != nil || !settled {
		intake.Waiting = fmt.Sprintf("ending other cells' moves of the homes of %v", lost)
		return intake, err
	}
	if err := k.barAbandoned(ctx, s, retired, homes); err != nil {
		return nil, err
	}
	// The target may be the only cell left, and the root's map names it in any case.
	publishing, cancel := context.WithTimeout(ctx, mapPatience)
	defer cancel()
	_ = k.Maps.Publish(publishing, target)
	// The floor serves as the epoch too, since the lost cell may have used epochs that nobody saw.
	err = k.closeHomes(ctx, s, intake, retired.Source, homes, func(name string) (group.ID, uint64) {
		return target, max(retired.Floor, s.accounts[target].home(name).GetEpoch()+1)
	})
	if err != nil {
		return nil, err
	}
	return intake, k.recordHomes(ctx, s, retired, homes)
}

// forwardFound records where a retired cell's homes have turned up since. Their new region may have no quorum to do so.
func (k *Keeper) forwardFound(ctx context.Context, s *survey, retired *wire.RetiredCell) error {
	mapped := s.atlas.Homes()
	found := slices.DeleteFunc(s.forwards(group.ID(retired.Group)), func(entry *wire.HomeEntry) bool {
		return entry.Epoch >= attemptsOf(retired)[0].Floor || !s.answers(group.ID(entry.Group)) || mapped[entry.Name].GetGroup() != retired.Group
	})
	if len(found) == 0 {
		return nil
	}
	return k.Maps.Update(ctx, group.Root, func(root *wire.Map) (*wire.Change, error) {
		next := proto.CloneOf(directory.Retired(root, group.ID(retired.Group)))
		next.Forwards = append(next.Forwards, found...)
		return &wire.Change{Retired: []*wire.RetiredCell{next}}, nil
	})
}

func (k *Keeper) retire(ctx context.Context, request *kestrelv1.RetireCellRequest) error {
	s, plan, err := k.plan(ctx, request.Cell)
	if err != nil {
		return err
	}
	if plan.Token != request.Summary.RecoveryToken {
		return refusef("%s is no longer as it was salvaged: look at its plan again", request.Cell)
	}
	lost, _ := namedCell(s.atlas, request.Cell)
	target, err := k.chooseTarget(ctx, s, lost.ID, request.To)
	if err != nil {
		return err
	}
	sites := slices.Concat(lost.Voters, lost.Desired, plan.SilentSites, slices.Collect(maps.Keys(s.accounts[lost.ID].echoes)))
	slices.Sort(sites)
	retired := s.retirement(lost.ID, plan)
	retired.Target, retired.Source, retired.Sites = uint64(target), request.Source, slices.Compact(sites)
	return k.commitAttempt(ctx, nil, retired, max(s.fence(), request.Summary.Fence))
}

// retirement says what the root is to remember of a cell's homes.
func (s *survey) retirement(cell group.ID, plan *kestrelv1.RecoveryPlan) *wire.RetiredCell {
	retired := &wire.RetiredCell{Group: uint64(cell), Forwards: s.forwards(cell), Doubts: s.doubts(cell)}
	for _, home := range plan.Homes {
		if home.Lost {
			retired.LostHomes = append(retired.LostHomes, home.Name)
		} else {
			saved := s.holders[home.Name].saved()
			retired.Homes, retired.HomeEpochs = append(retired.Homes, home.Name), append(retired.HomeEpochs, saved.state.GetEpoch())
			if saved.served() {
				retired.ServedHomes = append(retired.ServedHomes, home.Name)
			}
		}
	}
	return retired
}

// commitAttempt gives a retirement a floor above a fence and all that the root knows, and records it
// unless the root has another in place of before.
func (k *Keeper) commitAttempt(ctx context.Context, before, next *wire.RetiredCell, fence uint64) error {
	return k.Maps.Update(ctx, group.Root, func(root *wire.Map) (*wire.Change, error) {
		if directory.Retired(root, group.ID(next.Group)).GetFloor() != before.GetFloor() {
			return nil, nil
		}
		known := max(root.FenceFloor, fence)
		if Generation(known+2*leap) != Generation(known) {
			return nil, refusef("generation %d has no room for another recovery: salvage a backup and restore it", Generation(known))
		}
		attempt := proto.CloneOf(next)
		attempt.Floor = known + leap
		return &wire.Change{FenceFloor: attempt.Floor, Retired: []*wire.RetiredCell{attempt}}, nil
	})
}

// endMoves settles what other cells have open with a retired one, so that none of them can come to
// serve one of its homes. Unless there was nothing to do, the survey is then out of date.
func (k *Keeper) endMoves(ctx context.Context, s *survey, retired *wire.RetiredCell, homes []*kestrelv1.BackupHome) (settled bool, err error) {
	taking, mapped := map[string]*kestrelv1.BackupHome{}, s.atlas.Homes()
	for _, home := range homes {
		taking[home.Name] = home
	}
	var stepped atomic.Bool
	err = each(s.atlas.Cells(), func(_ int, p directory.Placed) error {
		if !s.answers(p.ID) {
			return nil
		}
		for _, home := range s.accounts[p.ID].stats.Homes {
			step := &wire.MoveStep{Step: wire.MoveStep_FINISH, Home: home.Name, Epoch: home.Epoch}
			taken, h := taking[home.Name], s.holders[home.Name]
			switch {
			case taken != nil && home.Phase == wire.HomeState_INSTALLING && home.Epoch < retired.Floor:
				step.Step = wire.MoveStep_REFUSE
			case home.Phase != wire.HomeState_FROZEN || home.Target != retired.Group || taken == nil && (h.cell == p.ID || h.older != nil):
				continue
			// It may be the last copy, and cannot thaw, since its target has served the home.
			case taken.GetLost() && mapped[home.Name].GetGroup() == home.Target && mapped[home.Name].GetEpoch() == home.Epoch:
				continue
			// The cell has returned since the salvage, with a later copy.
			case taken != nil && h.cell == p.ID && h.laterThan(retired, home.Name):
				step = steward.ServeAgain(home, retired, s.atlas.Root().FenceFloor)
			}
			stepped.Store(true)
			if _, err := k.step(ctx, p.ID, step); err != nil {
				return err
			}
		}
		return nil
	})
	return !stepped.Load(), err
}

// recordHomes enters the homes in their new region's map. The lost cell cannot redirect anyone.
func (k *Keeper) recordHomes(ctx context.Context, s *survey, retired *wire.RetiredCell, homes []*kestrelv1.BackupHome) error {
	target := s.accounts[group.ID(retired.Target)]
	if target == nil {
		return nil
	}
	return k.Maps.Update(ctx, target.Parent, func(m *wire.Map) (*wire.Change, error) {
		change, epochs := &wire.Change{}, map[string]uint64{}
		for _, home := range m.Homes {
			epochs[home.Name] = home.Epoch
		}
		for _, home := range homes {
			if epochs[home.Name] < retired.Floor {
				change.Homes = append(change.Homes, &wire.HomeEntry{Name: home.Name, Group: retired.Target, Epoch: retired.Floor})
			}
		}
		return change, nil
	})
}
