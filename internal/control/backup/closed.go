package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/shared/sleep"
	"example.com/kestrel/internal/wire"
)

// A home whose records only a backup has is closed, or its controllers would be granted blank
// records and the restore refused. It is a home in mid-restore, with one of these for its backup.
const (
	lostRecords = directory.FoundedClosed + 1 + iota
	// givenUp is the backup without records that opens such a home empty.
	givenUp
)

// placedEpoch is the first epoch of a home that a restore adds. A region would create one of
// FirstEpoch by itself, open and empty.
const placedEpoch = directory.FirstEpoch + 1

var errUnrestored = refusef("the cluster awaits its restore, before which it would repeat old fences")

// awaited reports whether a home is closed, with no restore under way.
func awaited(state *wire.HomeState) bool { return state.GetRestoring() && state.Source <= givenUp }

// justAdded is the state of a home that a restore has added, and that no cell has heard of.
func justAdded(name string) *wire.HomeState {
	return &wire.HomeState{Name: name, Phase: wire.HomeState_INSTALLING, Epoch: placedEpoch, Restoring: true, Source: lostRecords}
}

// addUnplaced counts as closed the homes that a restore has added to the root, and has yet to give a cell.
func (s *survey) addUnplaced() {
	for _, home := range s.atlas.Root().Homes {
		if _, placed := s.holders[home.Name]; !placed && home.Epoch == placedEpoch {
			s.holders[home.Name] = holder{epoch: placedEpoch, state: justAdded(home.Name)}
		}
	}
}

// placeHomes gives a cell to each of these homes that a restore has added, and says what it waits for if it cannot.
func (k *Keeper) placeHomes(ctx context.Context, wanted map[string]bool) (waiting string, err error) {
	atlas := k.Maps.Atlas()
	placed, unplaced := atlas.Homes(), map[shelf][]string{}
	for _, home := range atlas.Root().Homes {
		if wanted[home.Name] && home.Epoch == placedEpoch && placed[home.Name] == nil {
			at := shelf{group.ID(home.Group), home.Realm}
			unplaced[at] = append(unplaced[at], home.Name)
		}
	}
	for at, homes := range unplaced {
		region := at.region
		candidates := slices.DeleteFunc(atlas.Cells(), func(p directory.Placed) bool { return p.Parent != region || p.Realm != at.realm })
		if len(candidates) == 0 {
			k.answering(ctx, []group.ID{region})
			return fmt.Sprintf("%v has no cell yet for the homes of %s", region, directory.ForRealm(at.realm)), nil
		}
		if err := each(candidates, func(_ int, p directory.Placed) error { return k.Maps.Publish(ctx, p.ID) }); err != nil {
			return "", err
		}
		err := k.Maps.Update(ctx, region, func(m *wire.Map) (*wire.Change, error) {
			change, counts, known := &wire.Change{}, map[uint64]int{}, map[string]bool{}
			for _, home := range m.Homes {
				counts[home.Group]++
				known[home.Name] = true
			}
			for _, name := range homes {
				if !known[name] {
					cell := slices.MinFunc(candidates, func(a, b directory.Placed) int { return counts[a.Group] - counts[b.Group] }).Group
					counts[cell]++
					change.Homes = append(change.Homes, &wire.HomeEntry{Name: name, Group: cell, Epoch: placedEpoch})
				}
			}
			return change, nil
		})
		if err != nil {
			return "", err
		}
	}
	return "", nil
}

// closeStranded closes in a live cell those of the homes that an unfinished recovery has left in
// none, since its salvage may be lost. It says what it waits for if there were any.
func (k *Keeper) closeStranded(ctx context.Context, s *survey, wanted map[string]bool) (waiting string, err error) {
	var homes []*kestrelv1.BackupHome
	for _, name := range s.homes(func(name string, _ holder) bool { return wanted[name] && s.stranded(name) }) {
		homes = append(homes, &kestrelv1.BackupHome{Name: name, Lost: true})
	}
	if len(homes) == 0 {
		return "", nil
	}
	intake, err := orWaiting(k.takeOver(ctx, newestRecovery(s.atlas.Root()), order{homes: homes, withoutFile: true}))
	if cells := intake.GetHeldFor(); len(cells) > 0 {
		return "bring back or recover " + strings.Join(cells, " "), err
	}
	return cmp.Or(intake.GetWaiting(), "taking homes over from a retired cell"), err
}

// sortOthers lists the closed homes that the request lacks: those that it opens, because a new
// cluster has them and its whole backup does not, and the rest.
func sortOthers(s *survey, request *kestrelv1.BeginRestoreRequest) (opened, closed []string) {
	listed := namesOf(request.Summary.Homes)
	whole := request.Whole && listsAll(request.Summary)
	for _, name := range s.homes(func(name string, h holder) bool { return awaited(h.state) && !listed[name] }) {
		if whole && s.holders[name].state.Source != lostRecords {
			opened = append(opened, name)
		} else {
			closed = append(closed, name)
		}
	}
	return opened, closed
}

func namesOf(homes []*kestrelv1.BackupHome) map[string]bool {
	names := make(map[string]bool, len(homes))
	for _, home := range homes {
		names[home.Name] = true
	}
	return names
}

// OpenHome serves a closed home empty. It does nothing to one that is open.
func (k *Keeper) OpenHome(ctx context.Context, name string) error {
	root, err := k.readRoot(ctx)
	if err != nil {
		return err
	}
	entry, wanted := directory.Home(root, name), map[string]bool{name: true}
	if entry == nil {
		return invalidf("there is no home %q", name)
	}
	k.answering(ctx, []group.ID{group.ID(entry.Group)})
	for {
		waiting, err := k.placeHomes(ctx, wanted)
		if err != nil {
			return err
		}
		s, err := k.survey(ctx, true)
		if err == nil && waiting == "" {
			waiting, err = k.closeStranded(ctx, s, wanted)
		}
		switch {
		case err != nil:
			return err
		case waiting == "":
			return k.openClosed(ctx, s, name)
		case !sleep.For(ctx, sweepPause):
			return refusef("home %s is not open yet: %s", name, waiting)
		}
	}
}

// GiveUpUnlisted ends a new cluster's wait for a file that lists all the old one's homes.
func (k *Keeper) GiveUpUnlisted(ctx context.Context) error {
	return k.Maps.Update(ctx, group.Root, func(root *wire.Map) (*wire.Change, error) {
		if !root.AwaitsRestore {
			return nil, nil
		}
		s, err := k.survey(ctx, true)
		if err != nil {
			return nil, err
		}
		return &wire.Change{Restored: root.Restored}, k.checkOpening(s, root)
	})
}

// checkOpening refuses to open a new cluster's homes before its restore has begun, or while the old cluster's leases may run.
// They have run out if any home has been filled or opened.
func (k *Keeper) checkOpening(s *survey, root *wire.Map) error {
	filled := func(_ string, h holder) bool { return h.state.GetSource() >= givenUp }
	switch {
	case root.AwaitsRestore && root.Restored == 0 || root.FenceFloor == 0:
		return errUnrestored
	case root.AwaitsRestore && len(s.homes(filled)) == 0 && k.tooEarly(root.Restored):
		return refusef("the old cluster's leases may not have run out: ask this node again in %v", goneAfter)
	}
	return nil
}

func (k *Keeper) openClosed(ctx context.Context, s *survey, name string) error {
	h, root := s.holders[name], s.atlas.Root()
	switch {
	case h.state == nil || !s.answers(h.cell):
		return refusef("no cell answers for home %s", name)
	case !h.state.Restoring:
		return nil
	case !awaited(h.state) && !halfRecovered(root, h.state):
		return refusef("home %s is half restored: finish that instead", name)
	}
	if err := k.checkOpening(s, root); err != nil {
		return err
	}
	return k.openEmpty(ctx, name, h, root.FenceFloor)
}

func (k *Keeper) openEmpty(ctx context.Context, name string, h holder, floor uint64) error {
	page := &wire.ExportPage{Source: givenUp, Fence: floor, Revision: floor}
	state, err := k.step(ctx, h.cell, &wire.MoveStep{Step: wire.MoveStep_RESTORE, Home: name, Epoch: h.epoch + 1, Page: page})
	if err == nil {
		page = &wire.ExportPage{Source: givenUp, Restore: true, Hosts: withNameless(nil)}
		_, err = k.step(ctx, h.cell, &wire.MoveStep{Step: wire.MoveStep_INSTALL, Home: name, Epoch: state.Epoch, Page: page})
	}
	return err
}
