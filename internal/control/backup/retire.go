package backup

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/placement"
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
	s, err := k.survey(ctx, true)
	if err != nil {
		return nil, err
	}
	if err := <-holdout; err != nil {
		intake.Waiting = err.Error()
		return intake, ctx.Err()
	}

	// A move that ended after all, just before the cell was retired, has the better copy.
	homes := slices.DeleteFunc(slices.Clone(request.Summary.Homes), func(home *kestrelv1.BackupHome) bool {
		h := s.holders[home.Name]
		current := s.answers(h.cell) || h.epoch > retired.Floor
		return current && h.state != nil && h.state.Source != request.Source && !awaited(h.state) && group.ID(h.state.Target) != lost
	})
	if err := k.endMoves(ctx, s, retired, homes); err != nil {
		return nil, err
	}
	// The floor serves as the epoch too, since the lost cell may have used epochs that nobody saw.
	if err := k.closeHomes(ctx, s, intake, request.Source, homes, func(string) (group.ID, uint64) { return target, retired.Floor }); err != nil {
		return nil, err
	}
	return intake, k.recordHomes(ctx, s, retired, homes)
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
	target, err := k.chooseTarget(ctx, s, lost, request.To)
	if err != nil {
		return err
	}
	sites := slices.Concat(lost.Voters, lost.Desired, plan.SilentSites, slices.Collect(maps.Keys(s.accounts[lost.ID].echoes)))
	slices.Sort(sites)
	return k.Maps.Update(ctx, group.Root, func(root *wire.Map) (*wire.Change, error) {
		if directory.Retired(root, lost.ID) != nil {
			return nil, nil
		}
		known := max(root.FenceFloor, s.fence(), request.Summary.Fence)
		if Generation(known+2*leap) != Generation(known) {
			return nil, refusef("generation %d has no room for another recovery: salvage a backup and restore it", Generation(known))
		}
		return &wire.Change{FenceFloor: known + leap, Retired: []*wire.RetiredCell{{
			Group: lost.Group, Target: uint64(target), Source: request.Source, Floor: known + leap, Sites: slices.Compact(slices.Clone(sites)),
		}}}, nil
	})
}

// chooseTarget picks the nearest cell, with the fewest homes, whose region can record them.
func (k *Keeper) chooseTarget(ctx context.Context, s *survey, lost directory.Placed, to string) (group.ID, error) {
	regions := placement.Rank(k.Topology(), lost.Region)
	candidates := slices.DeleteFunc(cells(s.atlas), func(p directory.Placed) bool {
		return !s.answers(p.ID) || s.atlas.Map(p.Parent).Sealed || to != "" && to != p.Region && to != p.ID.String()
	})
	slices.SortStableFunc(candidates, func(a, b directory.Placed) int {
		return cmp.Or(slices.Index(regions, a.Region)-slices.Index(regions, b.Region), len(s.accounts[a.ID].stats.Homes)-len(s.accounts[b.ID].stats.Homes))
	})
	parents := make([]*wire.Map, len(candidates))
	ctx, cancel := context.WithTimeout(ctx, mapPatience)
	defer cancel()
	_ = each(candidates, func(i int, p directory.Placed) (err error) {
		parents[i], err = k.Maps.Read(ctx, p.Parent)
		return err
	})
	if at := slices.IndexFunc(parents, func(m *wire.Map) bool { return m != nil }); at >= 0 {
		return candidates[at].ID, nil
	}
	return 0, refusef("no cell that answers, in a region whose quorum does, can take the homes of %v", lost.ID)
}

// endMoves settles what other cells have open with a retired one, so that none of them can come to
// serve one of its homes.
func (k *Keeper) endMoves(ctx context.Context, s *survey, retired *wire.RetiredCell, homes []*kestrelv1.BackupHome) error {
	return each(cells(s.atlas), func(_ int, p directory.Placed) error {
		if !s.answers(p.ID) {
			return nil
		}
		for _, home := range s.accounts[p.ID].stats.Homes {
			step := &wire.MoveStep{Step: wire.MoveStep_FINISH, Home: home.Name, Epoch: home.Epoch}
			taken := slices.ContainsFunc(homes, func(h *kestrelv1.BackupHome) bool { return h.Name == home.Name })
			if taken && home.Phase == wire.HomeState_INSTALLING && home.Epoch < retired.Floor {
				step.Step = wire.MoveStep_REFUSE
			} else if home.Phase != wire.HomeState_FROZEN || home.Target != retired.Group || !taken && s.holders[home.Name].cell == p.ID {
				continue
			}
			if state, err := k.step(ctx, p.ID, step); err != nil {
				return err
			} else if state.Phase == wire.HomeState_SERVING {
				return refusef("%v has just begun to serve home %s: try again", p.ID, home.Name)
			}
		}
		return nil
	})
}

// recordHomes enters the homes in their new region's map. The lost cell cannot redirect anyone.
func (k *Keeper) recordHomes(ctx context.Context, s *survey, retired *wire.RetiredCell, homes []*kestrelv1.BackupHome) error {
	target := s.accounts[group.ID(retired.Target)]
	if target == nil {
		return nil
	}
	return k.Maps.Update(ctx, target.Parent, func(m *wire.Map) (*wire.Change, error) {
		change := &wire.Change{}
		for _, home := range homes {
			if directory.Home(m, home.Name).GetEpoch() < retired.Floor {
				change.Homes = append(change.Homes, &wire.HomeEntry{Name: home.Name, Group: retired.Target, Epoch: retired.Floor})
			}
		}
		return change, nil
	})
}
