package backup

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/placement"
	"example.com/kestrel/internal/wire"
)

// named reports whether a cell is the one that an operator named, or in that region. An empty name fits all.
func named(cell directory.Placed, to string) bool {
	return to == "" || to == cell.Region || to == cell.ID.String()
}

// chooseTarget picks the nearest cell, with the fewest homes, that has room and whose region can record them.
func (k *Keeper) chooseTarget(ctx context.Context, s *survey, lost group.ID, to string) (group.ID, error) {
	region := directory.Region(s.atlas.Root(), group.Region(lost.RegionNumber())).GetName()
	if a := s.accounts[lost]; a != nil {
		region = a.Region
	}
	var regions []string
	if _, known := k.Topology().Region(region); known {
		regions = placement.Rank(k.Topology(), region)
	}
	candidates := slices.DeleteFunc(s.atlas.Cells(), func(p directory.Placed) bool {
		return !s.answers(p.ID) || s.atlas.Map(p.Parent).Sealed || !named(p, to)
	})
	slices.SortStableFunc(candidates, func(a, b directory.Placed) int {
		return cmp.Or(slices.Index(regions, a.Region)-slices.Index(regions, b.Region), len(s.accounts[a.ID].stats.Homes)-len(s.accounts[b.ID].stats.Homes))
	})
	var parents []group.ID
	for _, p := range candidates {
		parents = append(parents, p.Parent)
	}
	answered := k.answering(ctx, parents)
	refusal := refusef("no cell that answers, in a region whose quorum does, can take the homes of %v", lost)
	for _, p := range candidates {
		if answered[p.Parent] {
			if refusal = k.checkRoom(ctx, p.ID); refusal == nil {
				return p.ID, nil
			}
		}
	}
	return 0, refusal
}

// redirect gives a recovery another target, under a higher floor.
func (k *Keeper) redirect(ctx context.Context, s *survey, retired *wire.RetiredCell, to string) error {
	if old := group.ID(retired.Target); !s.atlas.Retired(old) && !s.answers(old) {
		return refusef("%v may serve some of the homes already, and has no majority: bring it back, or recover it first", old)
	}
	target, err := k.chooseTarget(ctx, s, group.ID(retired.Group), to)
	if err != nil {
		return err
	}
	next := proto.CloneOf(retired)
	next.Target, next.Abandoned = uint64(target), append(next.Abandoned, &wire.RetiredCell{Target: retired.Target, Floor: retired.Floor})
	return k.commitAttempt(ctx, retired, next, s.fence())
}

// barAbandoned has a recovery's earlier targets commit never to take the homes that they have not
// begun, for which a step may still be on its way. Those that they have begun are for endMoves.
func (k *Keeper) barAbandoned(ctx context.Context, s *survey, retired *wire.RetiredCell, homes []*kestrelv1.BackupHome) error {
	for _, attempt := range retired.Abandoned {
		cell := group.ID(attempt.Target)
		if attempt.Target == retired.Target || s.atlas.Retired(cell) {
			continue
		}
		if !s.answers(cell) {
			return refusef("%v was to take the homes before, and has no majority: bring it back, or recover it first", cell)
		}
		err := each(homes, func(_ int, home *kestrelv1.BackupHome) (err error) {
			if s.accounts[cell].home(home.Name).GetEpoch() < attempt.Floor {
				_, err = k.step(ctx, cell, &wire.MoveStep{Step: wire.MoveStep_REFUSE, Home: home.Name, Epoch: attempt.Floor})
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}
