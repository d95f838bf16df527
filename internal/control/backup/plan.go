package backup

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/control/probe"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/shared/sleep"
	"example.com/kestrel/internal/wire"
)

// goneAfter is the least silence of a voter that is to count as gone. It outlasts every lease.
const goneAfter = limits.MaximumTTL + 2*time.Second

// PlanRecovery says what the recovery of a cell would save and lose. It waits out the vigil if ctx leaves time for that.
func (k *Keeper) PlanRecovery(ctx context.Context, request *kestrelv1.PlanRecoveryRequest) (*kestrelv1.RecoveryPlan, error) {
	root, err := k.readRoot(ctx)
	if err != nil || retiredCell(root, request.Cell) != nil {
		return &kestrelv1.RecoveryPlan{Retired: true}, err
	}
	for {
		began := time.Now()
		_, plan, err := k.plan(ctx, request.Cell)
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

func retiredCell(root *wire.Map, name string) *wire.RetiredCell {
	for _, retired := range root.Retired {
		if group.ID(retired.Group).String() == name {
			return retired
		}
	}
	return nil
}

func namedCell(atlas directory.Atlas, name string) (directory.Placed, error) {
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

func (k *Keeper) plan(ctx context.Context, name string) (*survey, *kestrelv1.RecoveryPlan, error) {
	placed, err := namedCell(k.Maps.Atlas(), name)
	if err != nil {
		return nil, nil, err
	}
	// If no replica survives, only its region's map names the cell's homes, and the cache may lack the newest.
	k.answering(ctx, []group.ID{placed.Parent})
	s, err := k.survey(ctx, true)
	if err != nil {
		return nil, nil, err
	}
	a := s.accounts[placed.ID]
	if a == nil || a.silence == nil {
		return nil, nil, refusef("%s has a majority, and needs no recovery", name)
	}
	plan := &kestrelv1.RecoveryPlan{Survivor: a.survivor, LastIndex: a.echoes[a.survivor].GetStatus().GetLastIndex()}
	if plan.SilentSites, err = checkGone(a); err != nil {
		return nil, nil, err
	}
	if err := k.checkSilence(a.Placed, plan.SilentSites); err != nil {
		return nil, nil, err
	}
	if a.survivor != "" {
		plan.Warnings = append(plan.Warnings, salvaged(a))
	}
	if err := s.planHomes(a, plan); err != nil {
		return nil, nil, err
	}
	for _, id := range slices.Sorted(maps.Keys(s.accounts)) {
		if id != a.ID && !s.answers(id) {
			plan.Warnings = append(plan.Warnings, fmt.Sprintf("%v has no majority either: if a home moved there and no map has a note of it, it will be served twice should %v return", id, id))
		}
	}
	plan.Warnings = append(plan.Warnings, "every lease and queue of these homes ends")
	digest := sha256.Sum256(append([]byte(k.ClusterID+name), wire.Encode(plan)...))
	plan.Token = fmt.Sprintf("%x", digest[:5])
	return s, plan, nil
}

// waiting lists, for a cell without a majority, the others whose homes' last copies it has. They are recovered before it.
type waiting map[group.ID][]group.ID

// leads reports whether one cell waits for another, directly or through others.
func (w waiting) leads(from, to group.ID) bool {
	reached := []group.ID{from}
	for i := 0; i < len(reached); i++ {
		for _, next := range w[reached[i]] {
			if !slices.Contains(reached, next) {
				reached = append(reached, next)
			}
		}
	}
	return slices.Contains(reached, to)
}

// planHomes lists the homes that the recovery of a cell takes, and leaves their holders with the copies to save.
func (s *survey) planHomes(a *account, plan *kestrelv1.RecoveryPlan) error {
	waits := waiting{}
	s.awaitArrivals(a.ID, waits)
	for _, home := range s.homes(func(_ string, h holder) bool { return h.older != nil }) {
		h := s.holders[home]
		switch retired := s.salvageAfter(h.older.state); {
		case retired != nil:
			if h.older.cell == a.ID && s.stranded(home) != nil {
				plan.Warnings = append(plan.Warnings, fmt.Sprintf("home %s is left to the recovery of %v, whose salvage has it", home, group.ID(retired.Group)))
			}
			h.older = nil
		case h.state != nil || s.answers(h.older.cell):
		// The survivor has missed the home's return.
		case s.leadsNowhere(home):
			h.cell = h.older.cell
		case s.answers(h.cell):
			h.older = nil
		case h.older.cell != h.cell:
			waits[h.older.cell] = append(waits[h.older.cell], h.cell)
		}
		s.holders[home] = h
	}
	for _, home := range s.homes(func(_ string, h holder) bool {
		return h.cell == a.ID || group.ID(h.state.GetTarget()) == a.ID || h.older != nil && h.older.cell == a.ID
	}) {
		h, planned := s.holders[home], &kestrelv1.BackupHome{Name: home, Region: a.Region}
		switch {
		// That cell may return and serve the home, so only its own recovery can take it.
		case h.cell != a.ID && h.state == nil:
			last := fmt.Sprintf("home %s has moved, or was about to, to %v, which has no majority either, and %v has its last copy", home, h.cell, a.ID)
			if !waits.leads(h.cell, a.ID) {
				return refusef("%s: bring %v back, or recover it first", last, h.cell)
			}
			// Each would wait for the other, so the salvage keeps the copy meanwhile.
			planned.Records, plan.Warnings = h.older.state.Records, append(plan.Warnings, olderCopy(home, h),
				fmt.Sprintf("%s: this recovery saves that, and ends only if it is repeated once %v is back or recovered", last, h.cell))
		case h.older != nil:
			planned.Records, plan.Warnings = h.older.state.Records, append(plan.Warnings, olderCopy(home, h))
		// Of two cells that may have it, the last to be recovered closes it.
		case h.state == nil && s.silent(h.rather):
			continue
		case h.state == nil || h.state.Restoring:
			planned.Lost, plan.Warnings = true, append(plan.Warnings, s.lostHome(home, a.ID))
		default:
			planned.Records = h.state.Records
		}
		plan.Homes = append(plan.Homes, planned)
	}
	for _, doubt := range s.doubts(a.ID) {
		plan.Warnings = append(plan.Warnings, doubtWarning(doubt, a.ID))
	}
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
