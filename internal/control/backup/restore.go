package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/control/overview"
	"example.com/kestrel/internal/control/quota"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/shared/sleep"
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
	if err := checkHomes(request.LeftOut); err != nil {
		return nil, err
	}
	if err := checkGeneration(ctx, request, k.readRoot); err != nil {
		return nil, err
	}
	intake := &kestrelv1.Intake{ClusterId: k.ClusterID, Floor: uint64(request.Generation) << lease.GenerationShift, KnowsEditions: true, KnowsRealms: true}
	if err := awaitIncarnation(ctx, k.readRoot); err != nil {
		return nil, err
	}
	if _, err := k.Maps.Current(ctx); err != nil {
		return nil, err
	}
	s, err := k.surveyVacant(ctx, request, intake.Floor)
	if err != nil {
		return nil, err
	}
	root, wanted := s.atlas.Root(), namesOf(request.Summary.Homes)
	if err := k.checkRealmSizes(s.atlas, addable(request, root.AwaitsRestore)); err != nil {
		return nil, err
	}
	regions := k.regionsFor(ctx, s.atlas, request)
	change, err := planRestore(regions, root, request)
	if err != nil {
		return nil, err
	}
	intake.Incarnation, intake.Resumed = root.Incarnation, Generation(root.FenceFloor) == request.Generation
	// Sites that are wiped and formatted again keep their cluster's ID, and can even pick up its incarnation, but not its fences.
	madeBackup := request.Summary.Incarnation == root.Incarnation && s.fence() >= request.Summary.Fence
	intake.KnowsGenerations, intake.FollowsRestores = root.Restored != 0 || madeBackup, root.SpentGenerations > 0
	intake.AddedHomes, intake.RoomForHomes = uint32(len(change.Homes)), uint32(directory.MaxHomes-len(root.Homes))
	intake.AwaitsMore = root.AwaitsRestore && !listsAll(request.Summary)
	if request.DryRun {
		intake.OtherEditions = s.otherEditions(request.Summary.Homes, request.Source, intake.Floor)
		intake.Opened, intake.Closed = sortOthers(s, request)
		if err := k.checkShortages(ctx, s, request, intake.Floor); err != nil {
			return nil, err
		}
		intake.Bytes = bytesByCell(s, request, intake.Floor, regions)
		return intake, k.checkRoom(ctx, s, intake.Bytes)
	}
	// A new cluster goes on awaiting its restore, and so opens no other home, until the old leases have run out.
	step, early := proto.CloneOf(request), k.tooEarly(request.Summary.ClusterId)
	step.More = step.More || early
	err = k.Maps.Update(ctx, group.Root, func(root *wire.Map) (*wire.Change, error) { return planRestore(regions, root, step) })
	if err != nil {
		return nil, err
	}
	if intake.Waiting, err = k.placeHomes(ctx, namesOf(addable(request, true))); err != nil || intake.Waiting != "" {
		return intake, err
	}
	if intake.Waiting, err = k.closeStranded(ctx, s, wanted); err != nil || intake.Waiting != "" {
		return intake, err
	}
	if s, err = k.surveyVacant(ctx, request, intake.Floor); err != nil {
		return nil, err
	}
	if intake.Waiting, err = k.raiseFences(ctx, s, max(intake.Floor, s.atlas.Root().FenceFloor), wanted); err != nil || intake.Waiting != "" {
		return intake, err
	}
	if early {
		intake.Waiting = fmt.Sprintf("waiting %v for the old cluster's leases to run out", goneAfter)
		return intake, nil
	}
	err = k.closeHomes(ctx, s, intake, request.Source, request.Summary.Homes, func(name string) (group.ID, uint64) {
		return s.holders[name].cell, s.holders[name].epoch + 1
	})
	if err != nil {
		return nil, err
	}
	opened, closed := sortOthers(s, request)
	intake.Opened, intake.Closed = opened, append(intake.Closed, closed...)
	return intake, each(opened, func(_ int, name string) error { return k.openEmpty(ctx, name, s.holders[name], intake.Floor) })
}

// checkGeneration demands one above the backup's. But a follower of this very cluster saves the fences that it grants once
// a restore has begun, and those do not keep that restore from resuming.
func checkGeneration(ctx context.Context, request *kestrelv1.BeginRestoreRequest, readRoot func(context.Context) (*wire.Map, error)) error {
	taken := Generation(request.Summary.Fence)
	if request.Generation > taken && request.Generation <= MaxGeneration {
		return nil
	}
	if request.Generation == taken && taken > 0 {
		root, err := readRoot(ctx)
		if err != nil || root.Incarnation == request.Summary.Incarnation && root.Restored == request.Source && Generation(root.FenceFloor) == taken {
			return err
		}
	}
	return invalidf("the backup is of generation %d, so the new one must be from %d to %d", taken, taken+1, MaxGeneration)
}

// tooEarly reports whether the old cluster's leases may still run. It may have served until just before the first call,
// and its owners may not hear from this one.
func (k *Keeper) tooEarly(restore any) bool {
	began, _ := k.restoresBegan.LoadOrStore(restore, time.Now())
	return time.Since(began.(time.Time)) < goneAfter
}

// awaitIncarnation waits for a new cluster to draw what a ledger knows it by. A line without that could not be resumed.
func awaitIncarnation(ctx context.Context, readRoot func(context.Context) (*wire.Map, error)) error {
	for {
		if root, err := readRoot(ctx); err != nil || root.Incarnation != 0 {
			return err
		}
		if !sleep.For(ctx, sweepPause) {
			return refusef("the cluster is still being founded")
		}
	}
}

func checkSummary(source uint64, summary *kestrelv1.BackupSummary) error {
	if source <= givenUp || summary == nil || lease.Fence(summary.Fence) > lease.MaxFence {
		return invalidf("the request describes no backup")
	}
	return checkHomes(summary.Homes)
}

// listsAll reports whether a file names every home that its cluster had.
func listsAll(summary *kestrelv1.BackupSummary) bool {
	return summary.RecoveryToken == "" && !summary.Partial
}

func checkHomes(homes []*kestrelv1.BackupHome) error {
	for _, home := range homes {
		if err := topology.CheckName(home.Name); err != nil {
			return invalidf("home: %v", err)
		}
	}
	return nil
}

// surveyVacant surveys a cluster that is whole and has no records of its own in the backup's homes.
func (k *Keeper) surveyVacant(ctx context.Context, request *kestrelv1.BeginRestoreRequest, floor uint64) (*survey, error) {
	s, err := k.survey(ctx, false)
	if err != nil {
		return nil, err
	}
	for _, home := range request.Summary.Homes {
		if err := checkVacant(s.holders[home.Name].state, home, request.Source, floor); err != nil {
			return nil, err
		}
	}
	return s, nil
}

func checkVacant(state *wire.HomeState, home *kestrelv1.BackupHome, source, floor uint64) error {
	switch {
	case state == nil || state.Restoring || home.Lost || filledBy(state, source, floor, home.Edition):
	case state.Records > 0:
		return refusef("home %s has %s, and a restore overwrites none", home.Name, overview.Count(int(state.Records), "record"))
	case home.Records > 0 && (filledBy(state, source, floor, 0) || servesAnEdition(state, source, floor)):
		// Clients may have emptied it since.
		return refusef("home %s was restored under this generation from another moment of the backup: to fill it again, name a new generation", home.Name)
	case home.Records > 0 && recoveredUnder(state, floor):
		return refusef("home %s was recovered under this generation, and clients may have emptied it: to fill it, name a new generation", home.Name)
	}
	return nil
}

// checkShortages refuses a restore that would stop at a cell's first page.
func (k *Keeper) checkShortages(ctx context.Context, s *survey, request *kestrelv1.BeginRestoreRequest, floor uint64) error {
	filling := map[group.ID]bool{}
	for _, home := range request.Summary.Homes {
		if h := s.holders[home.Name]; home.Records > 0 && s.answers(h.cell) && (h.state.GetRestoring() || !filledBy(h.state, request.Source, floor, home.Edition)) {
			filling[h.cell] = true
		}
	}
	return each(slices.Sorted(maps.Keys(filling)), func(_ int, cell group.ID) error { return k.checkShortage(ctx, cell) })
}

// addable lists the homes that a restore adds if the cluster lacks them. A new cluster gets all the backup's, or the others would pass for empty.
func addable(request *kestrelv1.BeginRestoreRequest, all bool) []*kestrelv1.BackupHome {
	if all {
		return slices.Concat(request.Summary.Homes, request.LeftOut)
	}
	return request.Summary.Homes
}

// regionsFor finds, by name, the regions that a restore may add homes to and that can take them.
func (k *Keeper) regionsFor(ctx context.Context, atlas directory.Atlas, request *kestrelv1.BeginRestoreRequest) map[string]group.ID {
	needed, realms, known := map[string]bool{}, map[string]bool{}, atlas.Homes()
	for _, home := range addable(request, atlas.Root().AwaitsRestore) {
		if known[home.Name] == nil {
			needed[home.Region], needed[request.Region] = true, true
			realms[home.Realm] = home.Realm != ""
		}
	}
	regions := map[string]group.ID{}
	for _, region := range atlas.Regions() {
		if (needed[region.Name] || realms[region.Realm]) && region.State == wire.RegionEntry_ACTIVE {
			regions[region.Name] = group.ID(region.Group)
		}
	}
	answered := k.answering(ctx, slices.Collect(maps.Values(regions)))
	maps.DeleteFunc(regions, func(_ string, id group.ID) bool { return !answered[id] })
	return regions
}

// planRestore enters the generation, and adds the homes that the cluster lacks.
func planRestore(regions map[string]group.ID, root *wire.Map, request *kestrelv1.BeginRestoreRequest) (*wire.Change, error) {
	if err := checkRealms(root, request.Summary.GetHomes()); err != nil {
		return nil, err
	}
	change := &wire.Change{}
	switch present := Generation(root.FenceFloor); {
	case request.Generation <= root.SpentGenerations:
		return nil, invalidf("the generation is spent: by the fleet's folder, %s for a restore before this one, so the new one must be above %d",
			overview.Count(int(root.SpentGenerations), "cluster")+" had been made", root.SpentGenerations)
	case request.Generation > present:
		change.FenceFloor, change.Restored = uint64(request.Generation)<<lease.GenerationShift+lease.HeadStart(time.Now()), request.Source
	case request.Generation < present || root.Restored != request.Source:
		return nil, invalidf("the cluster is at generation %d already, so the new one must be higher", present)
	}
	if root.AwaitsRestore && !request.More {
		change.Restored = request.Source
	}
	change.RestoresMore = (request.More || !listsAll(request.Summary)) && change.Restored != 0
	// The cluster that made the backup may have removed quotas since, and so may another after its restore.
	madeBy := request.Summary.GetIncarnation()
	first := madeBy != 0 && madeBy != root.Incarnation && root.Restored == 0
	if root.Quotas == nil || root.AwaitsRestore || first {
		// Of two for one prefix, the later stays.
		both := slices.Concat(request.Summary.GetQuotas(), quota.Public(root.Quotas))
		var err error
		if change.Quotas, err = quota.With(root.Quotas, both...); err != nil {
			return nil, invalidf("the backup's quotas: %v", err)
		}
	}
	known := map[string]bool{}
	for _, home := range root.Homes {
		known[home.Name] = true
	}
	for _, home := range addable(request, root.AwaitsRestore) {
		// A cluster may be for only some of the old one's realms.
		if known[home.Name] || home.Realm != "" && len(regionsOf(root, home.Realm)) == 0 {
			continue
		}
		region := regionFor(regions, root, home, request.Region)
		if region == 0 && home.Realm != "" {
			return nil, refusef("home %s belongs to realm %s, none of whose regions has a quorum that answers", home.Name, home.Realm)
		}
		if region == 0 && home.Region == "" {
			return nil, invalidf("the backup does not say which region home %s was in: name a region of this cluster for such homes", home.Name)
		}
		if region == 0 {
			return nil, invalidf("home %s was in region %s, which this cluster lacks, or whose quorum does not answer: name a region for such homes", home.Name, home.Region)
		}
		change.Homes = append(change.Homes, &wire.HomeEntry{Name: home.Name, Group: uint64(region), Epoch: placedEpoch, Realm: home.Realm})
	}
	return change, nil
}

// raiseFences raises every cell, and says what it waits for until every home is served above the
// floor. A home then carries the floor wherever it moves, and a new one takes it from the root.
func (k *Keeper) raiseFences(ctx context.Context, s *survey, floor uint64, wanted map[string]bool) (waiting string, err error) {
	low := slices.DeleteFunc(s.atlas.Cells(), func(p directory.Placed) bool { return s.accounts[p.ID].stats.GetFence() >= floor })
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
		h, placed := s.holders[home.Name]
		// Whoever creates these will do so above the floor.
		if !wanted[home.Name] && (!placed || s.stranded(home.Name)) {
			continue
		}
		if h.state == nil || h.state.GetPhase() == wire.HomeState_FROZEN || s.accounts[h.cell] == nil || s.accounts[h.cell].stats.Fence < floor {
			return fmt.Sprintf("home %s is being created or moved", home.Name), nil
		}
	}
	return "", nil
}
