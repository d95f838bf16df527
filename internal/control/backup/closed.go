package backup

import (
	"context"
	"fmt"
	"slices"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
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

// awaited reports whether a home is closed, with no restore under way.
func awaited(state *wire.HomeState) bool { return state.GetRestoring() && state.Source <= givenUp }

// placeHomes gives a cell to each home that a restore has added, and says what it waits for if it cannot.
func (k *Keeper) placeHomes(ctx context.Context, s *survey) (waiting string, err error) {
	atlas := k.Maps.Atlas()
	placed, unplaced := atlas.Homes(), map[group.ID][]string{}
	for _, home := range atlas.Root().Homes {
		if home.Epoch == placedEpoch && placed[home.Name] == nil {
			unplaced[group.ID(home.Group)] = append(unplaced[group.ID(home.Group)], home.Name)
		}
	}
	for region, homes := range unplaced {
		candidates := slices.DeleteFunc(cells(s.atlas), func(p directory.Placed) bool { return p.Parent != region })
		if len(candidates) == 0 {
			return fmt.Sprintf("%v has no cell yet", region), nil
		}
		err := k.Maps.Update(ctx, region, func(m *wire.Map) (*wire.Change, error) {
			change, counts := &wire.Change{}, map[uint64]int{}
			for _, home := range m.Homes {
				counts[home.Group]++
			}
			for _, name := range homes {
				if directory.Home(m, name) == nil {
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

// settleOthers opens the homes that a new cluster has and its whole backup lacks, and lists the others that are closed.
func (k *Keeper) settleOthers(ctx context.Context, s *survey, intake *kestrelv1.Intake, request *kestrelv1.BeginRestoreRequest) error {
	listed := map[string]bool{}
	for _, home := range request.Summary.Homes {
		listed[home.Name] = true
	}
	var unknown []string
	for _, name := range s.homes(func(name string, h holder) bool { return awaited(h.state) && !listed[name] }) {
		if request.Whole && s.holders[name].state.Source != lostRecords {
			unknown = append(unknown, name)
		} else {
			intake.Closed = append(intake.Closed, name)
		}
	}
	return each(unknown, func(_ int, name string) error { return k.openEmpty(ctx, name, s.holders[name], intake.Floor) })
}

// OpenHome serves a closed home empty. It does nothing to one that is open.
func (k *Keeper) OpenHome(ctx context.Context, name string) error {
	root, err := k.readRoot(ctx)
	if err != nil {
		return err
	}
	s, err := k.survey(ctx, true)
	if err != nil {
		return err
	}
	switch h, known := s.holders[name]; {
	case !known:
		return invalidf("there is no home %q", name)
	case h.state == nil || !s.answers(h.cell):
		return refusef("%v does not answer for home %s", h.cell, name)
	case !h.state.Restoring:
		return nil
	case !awaited(h.state):
		return refusef("home %s is half restored: finish that instead", name)
	case root.FenceFloor == 0:
		return refusef("the cluster awaits its restore, before which it would repeat old fences")
	default:
		return k.openEmpty(ctx, name, h, root.FenceFloor)
	}
}

func (k *Keeper) openEmpty(ctx context.Context, name string, h holder, floor uint64) error {
	page := &wire.ExportPage{Source: givenUp, Fence: floor, Revision: floor}
	state, err := k.step(ctx, h.cell, &wire.MoveStep{Step: wire.MoveStep_RESTORE, Home: name, Epoch: h.epoch + 1, Page: page})
	if err == nil {
		page = &wire.ExportPage{Source: givenUp, Restore: true}
		_, err = k.step(ctx, h.cell, &wire.MoveStep{Step: wire.MoveStep_INSTALL, Home: name, Epoch: state.Epoch, Page: page})
	}
	return err
}
