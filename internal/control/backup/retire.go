package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/wire"
)

// leap is how far a recovery sets fences above the highest that is known, or that a date can give. Every earlier recovery is in
// the root's floor, so a lost cell could be further ahead only by grants and the steps of vouches.
const leap = 1 << 35

// RetireCell ends cells with one commit to the root. Only then, and once their survivors have let
// go and every other cell has answered, are their homes opened elsewhere.
func (k *Keeper) RetireCell(ctx context.Context, request *kestrelv1.RetireCellRequest) (*kestrelv1.Intake, error) {
	if err := checkSummary(request.Source, request.Summary); err != nil {
		return nil, err
	}
	root, err := k.readRoot(ctx)
	if err != nil {
		return nil, err
	}
	names := append([]string{request.Cell}, request.OtherCells...)
	retired, err := allRetired(root, names)
	if err != nil {
		return nil, err
	}
	if !retired {
		return orWaiting(&kestrelv1.Intake{Waiting: strings.Join(names, " is retired, ") + " is retired"}, k.retire(ctx, names, request))
	}
	for _, name := range names {
		if retiredCell(root, name).Source != request.Source {
			return nil, invalidf("%s was retired with another salvage than this file", name)
		}
	}
	all := recoveries(root)
	recovery := all[slices.IndexFunc(all, func(r *wire.RetiredCell) bool { return r.Source == request.Source })]
	return orWaiting(k.takeOver(ctx, recovery, order{homes: request.Summary.Homes, to: request.To}))
}

func retiredCell(root *wire.Map, name string) *wire.RetiredCell {
	for _, retired := range root.Retired {
		if group.ID(retired.Group).String() == name {
			return retired
		}
	}
	return nil
}

// allRetired refuses a mix of cells that are retired and cells that are not.
func allRetired(root *wire.Map, names []string) (bool, error) {
	retired := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return retiredCell(root, name) == nil })
	if len(retired) > 0 && len(retired) < len(names) {
		return false, invalidf("%s is retired already: leave it out", retired[0])
	}
	return len(retired) > 0, nil
}

func (k *Keeper) retire(ctx context.Context, names []string, request *kestrelv1.RetireCellRequest) error {
	s, plan, err := k.plan(ctx, names)
	if err != nil {
		return err
	}
	if plan.Token != request.Summary.RecoveryToken {
		return refusef("%s is no longer as it was salvaged: look at its plan again", strings.Join(names, " or "))
	}
	lost := s.unheard()
	aimed := &wire.RetiredCell{Group: uint64(lost[0])}
	if err := k.aim(ctx, s, aimed, s.realmsOf(plan.Homes), request.To); err != nil {
		return err
	}
	entries := s.retirements(plan, request.Source, group.ID(aimed.Target))
	entries[0].RealmTargets = aimed.RealmTargets
	return k.Maps.Update(ctx, group.Root, func(root *wire.Map) (*wire.Change, error) {
		if directory.Retired(root, lost[0]) != nil {
			return nil, nil
		}
		// Another recovery may have saved a later copy than the plan knew of, or ended the target.
		if len(root.Retired) != len(s.atlas.Root().Retired) {
			return nil, refusef("another recovery got in first: look at the plan again")
		}
		return attempt(root, max(s.fence(), request.Summary.Fence), entries...)
	})
}

// retirements says what the root is to remember of a plan's cells, which are all that do not answer, and of their homes.
func (s *survey) retirements(plan *kestrelv1.RecoveryPlan, source uint64, target group.ID) (entries []*wire.RetiredCell) {
	for _, id := range s.unheard() {
		a := s.accounts[id]
		silent, _ := checkGone(a)
		sites := slices.Concat(a.Voters, a.Desired, silent, slices.Collect(maps.Keys(a.echoes)))
		slices.Sort(sites)
		entries = append(entries, &wire.RetiredCell{Group: uint64(id), Source: source, Sites: slices.Compact(sites)})
	}
	recovery := entries[0]
	recovery.Target, recovery.Forwards = uint64(target), s.forwards()
	for _, home := range plan.Homes {
		if home.Lost {
			recovery.LostHomes = append(recovery.LostHomes, home.Name)
			continue
		}
		saved := s.holders[home.Name].saved().state
		recovery.Homes = append(recovery.Homes, home.Name)
		recovery.HomeEpochs = append(recovery.HomeEpochs, saved.Epoch)
		recovery.HomeRevisions = append(recovery.HomeRevisions, saved.Revision)
	}
	return entries
}

// forwards lists the homes that a cell serves, or is moving, while the maps name one that is lost.
// That one cannot redirect anyone, and the home's region may have no quorum to record it.
func (s *survey) forwards() (entries []*wire.HomeEntry) {
	mapped := s.atlas.Homes()
	for _, name := range s.homes(func(_ string, h holder) bool { return s.answers(h.cell) && h.state != nil && !h.state.Restoring }) {
		h := s.holders[name]
		if h.state.Phase == wire.HomeState_FROZEN {
			// That epoch is its target's.
			h.epoch--
		}
		if uint64(h.cell) != mapped[name].GetGroup() && h.epoch > mapped[name].GetEpoch() {
			entries = append(entries, &wire.HomeEntry{Name: name, Group: uint64(h.cell), Epoch: h.epoch})
		}
	}
	return entries
}

// attempt gives a recovery's entries a floor above a fence and all that the root knows, and lists its target among the cells.
func attempt(root *wire.Map, fence uint64, entries ...*wire.RetiredCell) (*wire.Change, error) {
	known := max(root.FenceFloor, fence)
	known = max(known, lease.GenerationStart(known)+lease.DatedFences)
	if Generation(known+2*leap) != Generation(known) {
		return nil, refusef("generation %d has no room for another recovery: salvage a backup and restore it", Generation(known))
	}
	change := &wire.Change{FenceFloor: known + leap}
	for _, entry := range entries {
		entry = proto.CloneOf(entry)
		entry.Floor = change.FenceFloor
		change.Retired = append(change.Retired, entry)
		if entry.Target != 0 {
			change.Cells = append(change.Cells, entry.Target)
		}
		for _, target := range entry.RealmTargets {
			change.Cells = append(change.Cells, target.Cell)
		}
	}
	return change, nil
}

// forwardFound records where homes have turned up since a recovery began.
func (k *Keeper) forwardFound(ctx context.Context, s *survey, recovery *wire.RetiredCell) error {
	mapped := s.atlas.Homes()
	found := slices.DeleteFunc(s.forwards(), func(entry *wire.HomeEntry) bool { return !s.atlas.Retired(group.ID(mapped[entry.Name].GetGroup())) })
	if len(found) == 0 {
		return nil
	}
	return k.Maps.Update(ctx, group.Root, func(root *wire.Map) (*wire.Change, error) {
		next := proto.CloneOf(directory.Retired(root, group.ID(recovery.Group)))
		next.Forwards = append(next.Forwards, found...)
		return &wire.Change{Retired: []*wire.RetiredCell{next}}, nil
	})
}

// checkLetGo fails while a site that answers has a replica of a recovery's cells, and lists the sites that do not answer.
func (k *Keeper) checkLetGo(ctx context.Context, root *wire.Map, recovery *wire.RetiredCell) (silent []string, err error) {
	type seat struct {
		cell   group.ID
		site   string
		silent bool
	}
	var seats []*seat
	for _, retired := range root.Retired {
		if retired.Source != recovery.Source {
			continue
		}
		for _, site := range retired.Sites {
			seats = append(seats, &seat{cell: group.ID(retired.Group), site: site})
		}
	}
	err = each(seats, func(_ int, s *seat) error {
		echo := k.Prober.Probe(ctx, s.site, s.cell)
		if s.silent = echo == nil; echo.GetStatus() != nil {
			return fmt.Errorf("%s still has a replica of %v", s.site, s.cell)
		}
		return nil
	})
	for _, s := range seats {
		if s.silent {
			silent = append(silent, s.site)
		}
	}
	slices.Sort(silent)
	return slices.Compact(silent), err
}
