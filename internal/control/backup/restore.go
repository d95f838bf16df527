package backup

import (
	"context"
	"fmt"
	"slices"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/control/overview"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/wire"
)

// MaxGeneration is the last generation of fences.
const MaxGeneration = uint32(lease.MaxFence >> lease.GenerationShift)

// Generation is the generation that a fence belongs to.
func Generation(fence uint64) uint32 { return uint32(fence >> lease.GenerationShift) }

// BeginRestore checks everything before it changes anything. It raises the root's floor before the
// cells' counters, so that a cell founded meanwhile gets one or the other.
func (k *Keeper) BeginRestore(ctx context.Context, request *kestrelv1.BeginRestoreRequest) (*kestrelv1.Intake, error) {
	if err := checkSummary(request.Source, request.Summary); err != nil {
		return nil, err
	}
	if taken := Generation(request.Summary.Fence); request.Generation <= taken || request.Generation > MaxGeneration {
		return nil, invalidf("the backup is of generation %d, so the new one must be from %d to %d", taken, taken+1, MaxGeneration)
	}
	intake := &kestrelv1.Intake{ClusterId: k.ClusterID, Floor: uint64(request.Generation) << lease.GenerationShift}
	s, err := k.surveyVacant(ctx, request)
	if err != nil {
		return nil, err
	}
	root := s.atlas.Root()
	intake.Incarnation, intake.Resumed = root.Incarnation, Generation(root.FenceFloor) == request.Generation
	if _, err := planRestore(s.atlas, root, request); err != nil || request.DryRun {
		return intake, err
	}
	err = k.Maps.Update(ctx, group.Root, func(root *wire.Map) (*wire.Change, error) { return planRestore(s.atlas, root, request) })
	if err != nil {
		return nil, err
	}
	if intake.Waiting, err = k.placeHomes(ctx, s); err != nil || intake.Waiting != "" {
		return intake, err
	}
	if s, err = k.surveyVacant(ctx, request); err != nil {
		return nil, err
	}
	if intake.Waiting, err = k.raiseFences(ctx, s, intake.Floor); err != nil || intake.Waiting != "" {
		return intake, err
	}
	err = k.closeHomes(ctx, s, intake, request.Source, request.Summary.Homes, func(name string) (group.ID, uint64) {
		return s.holders[name].cell, s.holders[name].epoch + 1
	})
	if err != nil {
		return nil, err
	}
	return intake, k.settleOthers(ctx, s, intake, request)
}

func checkSummary(source uint64, summary *kestrelv1.BackupSummary) error {
	if source <= givenUp || summary == nil || lease.Fence(summary.Fence) > lease.MaxFence {
		return invalidf("the request describes no backup")
	}
	for _, home := range summary.Homes {
		if err := topology.CheckName(home.Name); err != nil {
			return invalidf("home: %v", err)
		}
	}
	return nil
}

// surveyVacant surveys a cluster that is whole and has no records of its own in the backup's homes.
func (k *Keeper) surveyVacant(ctx context.Context, request *kestrelv1.BeginRestoreRequest) (*survey, error) {
	if err := k.refreshMaps(ctx); err != nil {
		return nil, err
	}
	s, err := k.survey(ctx, false)
	if err != nil {
		return nil, err
	}
	for _, home := range request.Summary.Homes {
		if state := s.holders[home.Name].state; state.GetRecords() > 0 && state.Source != request.Source && !state.Restoring && !home.Lost {
			return nil, refusef("home %s has %s, and a restore overwrites none", home.Name, overview.Count(int(state.Records), "record"))
		}
	}
	return s, nil
}

// planRestore enters the generation, and adds the homes that the cluster lacks.
func planRestore(atlas directory.Atlas, root *wire.Map, request *kestrelv1.BeginRestoreRequest) (*wire.Change, error) {
	change := &wire.Change{}
	switch present := Generation(root.FenceFloor); {
	case request.Generation > present:
		change.FenceFloor, change.Restored = uint64(request.Generation)<<lease.GenerationShift, request.Source
	case request.Generation < present || root.Restored != request.Source:
		return nil, invalidf("the cluster is at generation %d already, so the new one must be higher", present)
	}
	known := map[string]bool{}
	for _, home := range root.Homes {
		known[home.Name] = true
	}
	for _, home := range request.Summary.Homes {
		if known[home.Name] {
			continue
		}
		region := atlas.Region(home.Region)
		if region == nil || region.State != wire.RegionEntry_ACTIVE {
			region = atlas.Region(request.Region)
		}
		if region == nil || region.State != wire.RegionEntry_ACTIVE {
			return nil, invalidf("home %s was in region %s, which this cluster lacks: name a region for such homes", home.Name, home.Region)
		}
		change.Homes = append(change.Homes, &wire.HomeEntry{Name: home.Name, Group: region.Group, Epoch: placedEpoch})
	}
	return change, nil
}

// raiseFences raises every cell, and says what it waits for until every home is served above the
// floor. A home then carries the floor wherever it moves, and a new one takes it from the root.
func (k *Keeper) raiseFences(ctx context.Context, s *survey, floor uint64) (waiting string, err error) {
	low := slices.DeleteFunc(cells(s.atlas), func(p directory.Placed) bool { return s.accounts[p.ID].stats.GetFence() >= floor })
	err = each(low, func(_ int, p directory.Placed) error {
		result, err := k.Caller.Do(ctx, p.ID, &wire.Operation{Kind: &wire.Operation_RaiseFences{RaiseFences: &wire.RaiseFences{Floor: floor}}})
		if err == nil && result.Code != wire.Code_OK {
			err = refusef("%v answered %v. %s", p.ID, result.Code, result.Detail)
		}
		return err
	})
	if err != nil || len(low) > 0 {
		return "raising the fences of " + overview.Count(len(low), "cell"), err
	}
	for _, home := range s.atlas.Root().Homes {
		h := s.holders[home.Name]
		// No cell creates a home that a restore has placed.
		unborn := h.state == nil && (h.epoch != placedEpoch || home.Epoch != placedEpoch)
		if unborn || h.state.GetPhase() == wire.HomeState_FROZEN || s.accounts[h.cell] == nil || s.accounts[h.cell].stats.Fence < floor {
			return fmt.Sprintf("home %s is being created or moved", home.Name), nil
		}
	}
	return "", nil
}

// closeHomes readies homes for their pages, and lists those that are not whole. A home that the
// backup has lost gets no pages, and so stays closed.
func (k *Keeper) closeHomes(ctx context.Context, s *survey, intake *kestrelv1.Intake, source uint64, homes []*kestrelv1.BackupHome,
	place func(name string) (cell group.ID, epoch uint64),
) error {
	open := make([]*kestrelv1.Intake_Home, len(homes))
	err := each(homes, func(i int, home *kestrelv1.BackupHome) error {
		cell, epoch := place(home.Name)
		// The revision leaps too, so a watcher that resumes from before is told to list again.
		page := &wire.ExportPage{Source: source, Fence: intake.Floor, Revision: max(intake.Floor, home.Revision+leap)}
		if home.Lost {
			if state := s.holders[home.Name].state; state.GetSource() != 0 || state.GetRecords() > 0 {
				return nil
			}
			page.Source = lostRecords
		}
		state, err := k.step(ctx, cell, &wire.MoveStep{Step: wire.MoveStep_RESTORE, Home: home.Name, Epoch: epoch, Page: page})
		if err == nil && state.Restoring && !home.Lost {
			open[i] = &kestrelv1.Intake_Home{Name: home.Name, Cell: uint64(cell), Epoch: state.Epoch, Installed: state.Installed}
		}
		return err
	})
	intake.Homes = slices.DeleteFunc(open, func(home *kestrelv1.Intake_Home) bool { return home == nil })
	for _, home := range homes {
		if state := s.holders[home.Name].state; home.Lost && (awaited(state) || state.GetSource() == 0 && state.GetRecords() == 0) {
			intake.Closed = append(intake.Closed, home.Name)
		}
	}
	return err
}

// RestorePage installs one page. The last one opens the home.
func (k *Keeper) RestorePage(ctx context.Context, request *kestrelv1.RestorePageRequest) (*kestrelv1.RestorePageResponse, error) {
	home, cell := request.Home, group.ID(request.Home.GetCell())
	if request.Page == nil || request.Page.Home != home.GetName() || !cell.IsCell() {
		return nil, invalidf("the request names no page of a home")
	}
	page := &wire.ExportPage{After: request.Page.After, Next: request.Page.Next, Source: request.Source, Restore: true}
	for _, r := range request.Page.Records {
		page.Fence = max(page.Fence, r.Fence)
		page.Records = append(page.Records, &wire.SavedRecord{
			Key: r.Key, Value: r.Value, Version: r.Version, Fence: r.Fence, Bundle: r.Bundle, Pool: r.Pool, Origin: r.Origin,
		})
	}
	_, err := k.step(ctx, cell, &wire.MoveStep{Step: wire.MoveStep_INSTALL, Home: home.Name, Epoch: home.Epoch, Page: page})
	return &kestrelv1.RestorePageResponse{}, err
}
