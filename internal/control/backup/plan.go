package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/control/probe"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/permit"
	"example.com/kestrel/internal/shared/sleep"
	"example.com/kestrel/internal/wire"
)

// goneAfter is the least silence of a voter that is to count as gone. It outlasts every lease.
const goneAfter = (permit.Longest/time.Second + 1) * time.Second

// PlanRecovery says what the recovery of some cells would save and lose. It waits out the vigil if ctx leaves time for that.
func (k *Keeper) PlanRecovery(ctx context.Context, request *kestrelv1.PlanRecoveryRequest) (*kestrelv1.RecoveryPlan, error) {
	root, err := k.readRoot(ctx)
	if err != nil {
		return nil, err
	}
	names := append([]string{request.Cell}, request.OtherCells...)
	if retired, err := allRetired(root, names); err != nil || retired {
		return &kestrelv1.RecoveryPlan{Retired: true}, err
	}
	for {
		began := time.Now()
		_, plan, err := k.plan(ctx, names)
		deadline, _ := ctx.Deadline()
		if !errors.Is(err, errWatching) || time.Until(deadline) < 2*(time.Since(began)+vigilPause) || !sleep.For(ctx, vigilPause) {
			return plan, err
		}
	}
}

func (k *Keeper) readRoot(ctx context.Context) (*wire.Map, error) {
	ctx, cancel := context.WithTimeout(ctx, cellPatience)
	defer cancel()
	root, err := k.Maps.Read(ctx, group.Root)
	if err != nil {
		return nil, fmt.Errorf("%w; without the root, salvage a backup and restore it into a new cluster", err)
	}
	return root, nil
}

func namedCell(atlas directory.Atlas, name string) (directory.Placed, error) {
	for _, id := range atlas.Unmapped() {
		if id.String() == name {
			return directory.Placed{ID: id, Parent: group.Region(id.RegionNumber())}, nil
		}
	}
	for _, placed := range atlas.Groups() {
		if placed.ID.IsCell() && placed.ID.String() == name {
			if placed.Creating {
				return placed, refusef("%s is still being created, and holds nothing", name)
			}
			return placed, nil
		}
	}
	return directory.Placed{}, invalidf("there is no cell %q", name)
}

func (k *Keeper) plan(ctx context.Context, names []string) (*survey, *kestrelv1.RecoveryPlan, error) {
	var cells, regions []group.ID
	for _, name := range names {
		placed, err := namedCell(k.Maps.Atlas(), name)
		if err != nil {
			return nil, nil, err
		}
		cells, regions = append(cells, placed.ID), append(regions, placed.Parent)
	}
	slices.Sort(cells)
	cells = slices.Compact(cells)
	// If no replica survives, only its region's map names a cell's homes, and the cache may lack the newest.
	s, err := k.surveyAll(ctx, regions...)
	if err != nil {
		return nil, nil, err
	}
	plan := &kestrelv1.RecoveryPlan{}
	if plan.SilentSites, err = k.checkLost(s, cells); err != nil {
		return nil, nil, err
	}
	if err := s.planHomes(cells, plan); err != nil {
		return nil, nil, err
	}
	digest := sha256.Sum256(append([]byte(k.ClusterID+listCells(cells)), wire.Encode(plan)...))
	plan.Token = fmt.Sprintf("%x", digest[:5])
	return s, plan, nil
}

// checkLost refuses cells of which any may still serve, and lists their silent sites.
func (k *Keeper) checkLost(s *survey, cells []group.ID) (sites []string, err error) {
	var watching error
	for _, id := range cells {
		if !s.silent(id) {
			return nil, refusef("%v has a majority, and needs no recovery", id)
		}
		silent, err := checkGone(s.accounts[id])
		if err == nil {
			sites = append(sites, silent...)
			err = k.checkSilence(s.accounts[id].Placed, silent)
		}
		// The cells' vigils run side by side.
		if watching == nil || errors.Is(watching, errWatching) {
			watching = cmp.Or(err, watching)
		}
	}
	slices.Sort(sites)
	return slices.Compact(sites), watching
}

func listCells(cells []group.ID) string { return strings.Trim(fmt.Sprint(cells), "[]") }

// planHomes lists the homes that no cell will serve once some are given up, and leaves their holders with the copies to save.
func (s *survey) planHomes(cells []group.ID, plan *kestrelv1.RecoveryPlan) error {
	unheard := s.unheard()
	if others := slices.DeleteFunc(slices.Clone(unheard), func(id group.ID) bool { return slices.Contains(cells, id) }); len(others) > 0 {
		return refusef("every other cell must say which homes it serves, and no majority answers for %s. "+
			"Bring those voters back, or give up all these cells together: admin recover-cell %s", listCells(others), listCells(unheard))
	}
	first := s.accounts[cells[0]]
	plan.Survivor, plan.LastIndex = first.survivor, first.echoes[first.survivor].GetStatus().GetLastIndex()
	for _, id := range cells {
		if a := s.accounts[id]; a.survivor != "" {
			plan.Warnings = append(plan.Warnings, salvaged(a))
		}
	}
	saved := savedCopies(s.atlas.Root())
	for _, name := range s.homes(func(name string, h holder) bool { return s.unserved(name) || awaited(h.state) && h.older != nil }) {
		h, planned := s.holders[name], s.describe(name)
		best := h.saved().state
		if best.GetRestoring() {
			best = nil
		}
		// An earlier recovery has the home in hand, or has closed it.
		earlier := s.atlas.Retired(h.cell) || s.answers(h.cell) && (awaited(h.state) || s.accounts[h.cell].home(name).GetBar() > h.epoch)
		switch {
		case best != nil && !saved[name].newerThan(best):
			planned.Records = best.Records
			if h.older != nil {
				plan.Warnings = append(plan.Warnings, olderCopy(name, h))
			}
		case saved[name].recovery != nil && (earlier || best != nil && h.older == nil):
			if s.silent(h.saved().cell) {
				plan.Warnings = append(plan.Warnings, fmt.Sprintf("home %s is left to the recovery of %v, whose salvage has it", name, group.ID(saved[name].recovery.Group)))
			}
			continue
		case earlier:
			continue
		default:
			planned.Lost, plan.Warnings = true, append(plan.Warnings, s.lostHome(name, h.cell))
			h = holder{cell: h.cell, epoch: h.epoch}
		}
		// No cell will come to show the home, so the salvage does not wait for that.
		h.astray = true
		s.holders[name] = h
		plan.Homes = append(plan.Homes, planned)
	}
	plan.Warnings = append(plan.Warnings, "every lease and queue of these homes ends")
	return nil
}

// changing reports whether a replica is in the midst of a change of voters.
func changing(status *wire.ReplicaStatus) bool {
	return slices.ContainsFunc(status.Peers, (*wire.ReplicaStatus_Peer).GetJoining)
}

// checkGone refuses a cell whose sites could still elect a leader, and lists those that are silent.
func checkGone(a *account) (silent []string, err error) {
	voters, index, joint := a.Voters, a.MembersIndex, false
	for _, echo := range a.echoes {
		if status := echo.Status; status.GetApplied() > 0 && status.MembersIndex >= index {
			voters, index, joint = probe.Voters(status), status.MembersIndex, changing(status)
		}
	}
	standing, withState := 0, 0
	for _, site := range voters {
		echo := a.echoes[site]
		if echo == nil {
			silent = append(silent, site)
		}
		if echo.GetStatus().GetStanding() {
			standing++
		}
		if echo.GetStatus().GetApplied() > 0 && !echo.Status.Forgetful {
			withState++
		}
	}
	switch n := len(voters); {
	case joint:
		// An election needs enough of the old voters and of the new, so no count of them all foretells one. The vigil shows it.
	case 2*(n-len(silent)) > n && 2*standing >= n, len(silent) == 0 && 2*withState >= n:
		return nil, refusef("%d of the %d voters of %v answer with their disks, so it can elect a leader", withState, n, a.ID)
	case n >= 4 && withState >= n-1:
		return nil, refusef("%d of the %d voters of %v answer with their disks, so it can elect a leader after admin vouch: see status", withState, n, a.ID)
	}
	slices.Sort(silent)
	for _, echo := range a.echoes {
		for _, peer := range echo.GetStatus().GetPeers() {
			if quiet := time.Duration(peer.SilentMs) * time.Millisecond; quiet < goneAfter && slices.Contains(silent, peer.Site) {
				return nil, refusef("a majority of %v could still answer: of the silent sites (%s), %s may have been heard %v ago",
					a.ID, strings.Join(silent, " "), peer.Site, quiet.Round(time.Second))
			}
		}
	}
	return silent, nil
}
