package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/control/quota"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/wire"
	"example.com/kestrel/internal/wire/apiwire"
)

const (
	// A page ends after about this many bytes, so that with one more record it fits in a command.
	pageBytes = 2 << 20
	// A backup is refused once no home could be saved for this long.
	stuckAfter = 30 * time.Second
	sweepPause = 100 * time.Millisecond
)

// reading is one backup under way.
type reading struct {
	*Keeper
	send    func(*kestrelv1.BackupFrame) error
	summary *kestrelv1.BackupSummary
	saved   map[string]bool
}

// Read sends a backup. Each sweep finds the cell of every home that is still lacking, and copies
// the home from a view of that cell unless it has left by then.
func (k *Keeper) Read(ctx context.Context, request *kestrelv1.ReadBackupRequest, send func(*kestrelv1.BackupFrame) error) error {
	if err := k.checkScope(request); err != nil {
		return err
	}
	r := &reading{Keeper: k, send: send, saved: map[string]bool{}, summary: &kestrelv1.BackupSummary{
		Cluster: k.Topology().Cluster, ClusterId: k.ClusterID, TakenAt: time.Now().UTC().Format(time.RFC3339), WithChanges: request.WithChanges,
		Realm: request.Realm, LotsByHolder: true, BarsOldReaders: request.WithChanges && k.Maps.Atlas().Format() >= replica.Format070,
	}}
	var err error
	if request.Cell != "" {
		err = r.salvageCells(ctx, append([]string{request.Cell}, request.OtherCells...))
	} else {
		err = r.readAll(ctx, request.Salvage)
	}
	if err != nil {
		return err
	}
	r.summary.Incarnation = k.Maps.Atlas().Root().GetIncarnation()
	r.summary.Quotas = quota.Public(k.Maps.Atlas().Root().GetQuotas())
	return send(&kestrelv1.BackupFrame{Kind: &kestrelv1.BackupFrame_Summary{Summary: r.summary}})
}

func (r *reading) readAll(ctx context.Context, salvage bool) error {
	if _, err := r.Maps.Current(ctx); err != nil && !salvage {
		return fmt.Errorf("%w; salvage reads what is left", err)
	} else if err != nil {
		r.summary.Partial = true
		r.summary.Warnings = append(r.summary.Warnings, "neither every parent nor every cell has a majority, so homes that this node has not heard of may be missing")
	} else if r.Maps.Atlas().Root().GetAwaitsRestore() {
		r.summary.Partial = true
		r.summary.Warnings = append(r.summary.Warnings, "the cluster awaits its restore, so homes of the old one may be missing")
	}
	for progressAt := time.Now(); ; time.Sleep(sweepPause) {
		s, err := r.survey(ctx, salvage)
		if err != nil && !salvage {
			return fmt.Errorf("%w; salvage reads what is left of a cell", err)
		} else if err != nil {
			return err
		}
		s.addUnplaced()
		r.leaveOut(s)
		saved := len(r.saved)
		lacking := func(name string, _ holder) bool { return !r.saved[name] }
		stuck := time.Since(progressAt) > stuckAfter
		if salvage && stuck {
			s.disbelieveWord()
		}
		err = r.sweep(ctx, s, s.homes(lacking), salvage)
		left := s.homes(lacking)
		switch {
		case err != nil && !errors.Is(err, route.ErrRefused):
			return err
		case len(left) == 0:
			return nil
		case len(r.saved) > saved:
			progressAt = time.Now()
		case !stuck:
		case s.stranded(left[0]):
			return refusef("home %s is served nowhere: finish the recovery of %v first", left[0], s.recoveryOf(left[0]))
		default:
			return errors.Join(refusef("home %s cannot be read: it is on its way to %v", left[0], s.holders[left[0]].cell), err)
		}
	}
}

func (r *reading) salvageCells(ctx context.Context, names []string) error {
	s, plan, err := r.plan(ctx, names)
	if err != nil {
		return err
	}
	var homes []string
	for _, home := range plan.Homes {
		homes = append(homes, home.Name)
	}
	if err := r.sweep(ctx, s, homes, true); err != nil {
		return err
	}
	if len(r.saved) < len(homes) {
		return refusef("the homes of %s changed while they were read", strings.Join(names, " "))
	}
	r.summary.RecoveryToken, r.summary.Warnings = plan.Token, plan.Warnings
	return nil
}

// sweep saves those of the homes that it can.
func (r *reading) sweep(ctx context.Context, s *survey, homes []string, salvage bool) (failure error) {
	r.summary.Fence = max(r.summary.Fence, s.fence())
	byCell, empty := map[group.ID][]string{}, &kestrelv1.BackupSummary{}
	for _, name := range homes {
		lost := true
		switch h := s.holders[name]; {
		case salvage && h.older != nil && (h.state != nil || !s.expects(h)):
			byCell[h.older.cell] = append(byCell[h.older.cell], name)
			continue
		case awaited(h.state):
			empty.Warnings = append(empty.Warnings, fmt.Sprintf("home %s is not saved: it is closed until it is restored", name))
		case h.state.GetRestoring():
			if !salvage {
				return invalidf("home %s is half restored: finish that first", name)
			}
			empty.Warnings = append(empty.Warnings, fmt.Sprintf("home %s is not saved: it was half restored", name))
		case h.state != nil:
			byCell[h.cell] = append(byCell[h.cell], name)
			continue
		case s.answers(h.cell) && h.epoch == directory.FirstEpoch && s.accounts[h.cell].home(name) == nil:
			// The cell has yet to create it.
			lost = false
		case s.expects(h) || !salvage:
			continue
		default:
			empty.Warnings = append(empty.Warnings, s.lostHome(name, h.cell))
		}
		home := s.describe(name)
		home.Lost, empty.Homes = lost, append(empty.Homes, home)
		if err := r.sendPage(&kestrelv1.BackupPage{Home: name}); err != nil {
			return err
		}
	}
	if err := r.commit(empty); err != nil {
		return err
	}
	for _, cell := range slices.Sorted(maps.Keys(byCell)) {
		if err := r.copyCell(ctx, s, s.accounts[cell], byCell[cell]); err != nil {
			failure = err
			if err := r.send(&kestrelv1.BackupFrame{Kind: &kestrelv1.BackupFrame_Rewind{Rewind: true}}); err != nil {
				return err
			}
		}
	}
	return failure
}

// recoveryOf names the recovery that a stranded home waits for.
func (s *survey) recoveryOf(name string) group.ID {
	for _, recovery := range slices.Backward(recoveries(s.atlas.Root())) {
		if slices.Contains(recovery.Homes, name) || slices.Contains(recovery.LostHomes, name) {
			return group.ID(recovery.Group)
		}
	}
	return group.ID(newestRecovery(s.atlas.Root()).Group)
}

func (s *survey) lostHome(name string, cell group.ID) string {
	for _, retired := range slices.Backward(s.atlas.Root().GetRetired()) {
		if slices.Contains(retired.Homes, name) {
			return fmt.Sprintf("no surviving replica of %v has home %s. It stays closed until it is restored from a backup, or opened empty, "+
				"or filled with an older copy by repeating the recovery of %v", cell, name, group.ID(retired.Group))
		}
	}
	return fmt.Sprintf("home %s loses ALL its records: no surviving replica of %v has it. It stays closed until it is restored from an earlier backup, or opened empty", name, cell)
}

func olderCopy(name string, h holder) string {
	return fmt.Sprintf("home %s is read from the copy that %v had before a move: any write since then is lost, even if it was acknowledged", name, h.older.cell)
}

func salvaged(a *account) string {
	status := a.echoes[a.survivor].Status
	text := fmt.Sprintf("%v is read from %s as of log entry %d: any later write or delete is lost, even if it was acknowledged", a.ID, a.survivor, status.LastIndex)
	if status.Unconfirmed {
		text += ". That disk is from release 0.3.0 and names no cluster: make sure that it is this one's"
	}
	return text
}

func (r *reading) copyCell(ctx context.Context, s *survey, a *account, homes []string) error {
	v, err := r.openView(ctx, a.ID, a.survivor)
	if err != nil {
		return err
	}
	records, values, hosts := v.cursor(ctx), v.cursor(ctx), v.cursor(ctx)
	stats, err := lease.ReadHomes(records)
	if err != nil {
		return err
	}
	copied, inView := &kestrelv1.BackupSummary{Fence: stats.Fence}, &account{stats: stats}
	if v.salvage {
		copied.Warnings = append(copied.Warnings, salvaged(a))
	}
	for _, name := range homes {
		// The survey found the home current here, so any whole copy that the cell has now is too.
		state := inView.home(name)
		if state == nil || state.Phase != wire.HomeState_SERVING && state.Phase != wire.HomeState_FROZEN {
			continue
		}
		home := s.describe(name)
		home.Revision = state.Revision
		if home.Records, err = r.copyHome(records, values, hosts, name); err != nil {
			return err
		}
		if home.Records != state.Records {
			return fmt.Errorf("%s has %d records of home %s, and counts %d", v.site, home.Records, name, state.Records)
		}
		if h := s.holders[name]; h.older != nil {
			copied.Warnings = append(copied.Warnings, olderCopy(name, h))
		}
		copied.Homes = append(copied.Homes, home)
	}
	return r.commit(copied)
}

func (r *reading) copyHome(records, values, hosts lease.Cursor, home string) (count uint64, err error) {
	page, size := &kestrelv1.BackupPage{Home: home}, 0
	err = lease.ReadRecords(records, values, home, func(saved *wire.SavedRecord) error {
		if size >= pageBytes {
			page.Next = page.Records[len(page.Records)-1].Key
			if err := r.sendPage(page); err != nil {
				return err
			}
			page, size = &kestrelv1.BackupPage{Home: home, After: page.Next}, 0
		}
		record := &kestrelv1.BackupRecord{
			Key: saved.Key, Value: saved.Value, Version: saved.Version, Fence: saved.Fence, Bundle: saved.Bundle, Pool: saved.Pool, Origin: saved.Origin,
			Expiry: apiwire.PublicExpiry(saved.Expiry), Aliases: saved.Aliases, IsAlias: saved.IsAlias,
		}
		if saved.Bundle != "" {
			record.Lot = lease.Lot(lease.SessionID(cmp.Or(saved.Owner.GetSession(), saved.LastOwner)))
		}
		page.Records, size, count = append(page.Records, record), size+record.SizeVT(), count+1
		return nil
	})
	if err != nil {
		return 0, err
	}
	list, err := lease.ReadHosts(hosts, home)
	if err != nil {
		return 0, err
	}
	if len(page.Records) > 0 && len(list) > 0 && size+len(list) > pageBytes {
		page.Next = page.Records[len(page.Records)-1].Key
		if err := r.sendPage(page); err != nil {
			return 0, err
		}
		page = &kestrelv1.BackupPage{Home: home, After: page.Next}
	}
	page.Hosts = list
	return count, r.sendPage(page)
}

func (r *reading) sendPage(page *kestrelv1.BackupPage) error {
	return r.send(&kestrelv1.BackupFrame{Kind: &kestrelv1.BackupFrame_Page{Page: page}})
}

func (r *reading) commit(part *kestrelv1.BackupSummary) error {
	for _, home := range part.Homes {
		r.saved[home.Name] = true
	}
	all := r.summary
	all.Fence, all.Homes, all.Warnings = max(all.Fence, part.Fence), append(all.Homes, part.Homes...), append(all.Warnings, part.Warnings...)
	return r.send(&kestrelv1.BackupFrame{Kind: &kestrelv1.BackupFrame_Commit{Commit: part}})
}
