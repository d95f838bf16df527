package backup

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/placement"
	"example.com/kestrel/internal/wire"
)

// named reports whether a cell is the one that an operator named, or in that region. An empty name fits all.
func named(cell directory.Placed, to string) bool {
	return to == "" || to == cell.Region || to == cell.ID.String()
}

// chooseTarget picks the nearest cell, with the fewest homes, that has space and whose region can record them.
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
			if refusal = k.checkShortage(ctx, p.ID); refusal == nil {
				return p.ID, nil
			}
		}
	}
	return 0, refusal
}

// redirect gives a recovery a higher floor, and perhaps another target, unless another call has just done so.
func (k *Keeper) redirect(ctx context.Context, s *survey, recovery *wire.RetiredCell, to string) error {
	target, err := k.chooseTarget(ctx, s, group.ID(recovery.Group), to)
	if err != nil {
		return err
	}
	return k.Maps.Update(ctx, group.Root, func(root *wire.Map) (*wire.Change, error) {
		next := proto.CloneOf(directory.Retired(root, group.ID(recovery.Group)))
		if next.Floor != recovery.Floor {
			return nil, nil
		}
		next.Abandoned = append(next.Abandoned, &wire.RetiredCell{Target: next.Target, Floor: next.Floor})
		next.Target = uint64(target)
		return attempt(root, s.fence(), next)
	})
}
