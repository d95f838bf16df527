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

// chooseTarget picks the nearest cell, of a realm or of none, with the fewest homes, that has space and whose region can record them.
func (k *Keeper) chooseTarget(ctx context.Context, s *survey, lost group.ID, realm, to string) (group.ID, error) {
	region := directory.Region(s.atlas.Root(), group.Region(lost.RegionNumber())).GetName()
	if a := s.accounts[lost]; a != nil {
		region = a.Region
	}
	var regions []string
	if _, known := k.Topology().Region(region); known {
		regions = placement.Rank(k.Topology(), region)
	}
	candidates := slices.DeleteFunc(s.atlas.Cells(), func(p directory.Placed) bool {
		return !s.answers(p.ID) || s.atlas.Map(p.Parent).Sealed || !named(p, to) || p.Realm != realm
	})
	switch {
	case len(candidates) > 0 || realm == "":
	case to == "":
		return 0, k.foundRealmCell(ctx, s, realm)
	default:
		return 0, refusef("the homes of realm %s stay in it, and %s has no cell for them that answers", realm, to)
	}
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

// aim gives a recovery a target for the homes of no realm, and one for each of some realms. It keeps those that suit the operator's choice.
func (k *Keeper) aim(ctx context.Context, s *survey, recovery *wire.RetiredCell, realms []string, to string) error {
	for _, realm := range slices.Compact(append([]string{""}, realms...)) {
		wanted := s.destination(to, realm, realms)
		if present := targetFor(recovery, realm); s.suits(present, wanted) {
			wanted = present.String()
		}
		target, err := k.chooseTarget(ctx, s, group.ID(recovery.Group), realm, wanted)
		if err != nil {
			return err
		}
		setTarget(recovery, realm, target)
	}
	return nil
}

func (s *survey) suits(target group.ID, to string) bool {
	a := s.accounts[target]
	return a != nil && named(a.Placed, to)
}

// redirect gives a recovery a higher floor, and perhaps other targets, unless another call has just done so.
func (k *Keeper) redirect(ctx context.Context, t *takeover, to string) error {
	aimed := proto.CloneOf(t.recovery)
	if err := k.aim(ctx, t.survey, aimed, t.realmsOf(t.owed), to); err != nil {
		return err
	}
	return k.Maps.Update(ctx, group.Root, func(root *wire.Map) (*wire.Change, error) {
		next := proto.CloneOf(directory.Retired(root, group.ID(aimed.Group)))
		if next.Floor != aimed.Floor {
			return nil, nil
		}
		next.Abandoned = append(next.Abandoned, &wire.RetiredCell{Target: next.Target, Floor: next.Floor})
		next.Target, next.RealmTargets = aimed.Target, aimed.RealmTargets
		return attempt(root, t.fence(), next)
	})
}
