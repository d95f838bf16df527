package host

import (
	crand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"golang.org/x/time/rate"

	"example.com/kestrel/internal/core/cell"
	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/disk/datadir"
	"example.com/kestrel/internal/disk/store"
	"example.com/kestrel/internal/disk/wal"
	"example.com/kestrel/internal/process/budget"
	"example.com/kestrel/internal/shared/halt"
	"example.com/kestrel/internal/wire"
)

// A log that has rested this long pays one more write, so that damage to its end cannot pass for a power cut.
const postscriptAfter = time.Second

func (r *runner) open() (*store.Store, error) {
	h := r.host
	tombstone, err := h.readTombstone(r.id)
	if err != nil {
		return nil, err
	}
	stamp, found, err := datadir.Inspect(h.replicaDir(r.id), h.ClusterID, h.Site, "*")
	if err != nil {
		return nil, err
	}
	if err := h.resources.disk.WhenSpace(h.declareFormat); err != nil {
		return nil, err
	}
	disk, err := store.Open(store.Config{
		Dir: h.replicaDir(r.id), MarkFile: h.markFile(r.id), MarkOwner: h.ownerInMarks(), DurableMark: h.DurableMarkDir != "", Logger: r.log, Finished: r.do, Failed: r.fail,
		Shared: h.resources.disk, SavePast: r.savePast, ReplayBytes: h.resources.replayBytes, PostscriptAfter: postscriptAfter,
	})
	if err != nil {
		return nil, err
	}
	// A start that was cut short leaves files without a stamp, and without data.
	if found != datadir.Stamped && disk.Unused() {
		found = datadir.Blank
	}
	if err := r.stampFiles(stamp, found, disk.Proven()); err != nil {
		return nil, errors.Join(err, disk.Close())
	}
	disk.Scrub()
	r.noteMarkPlace(disk)
	r.continuous = disk.Proven() || disk.Unused()
	r.loadAlone()
	r.keepsFork, r.keepsOdd = h.keeps(r.id, forkedSuffix), h.keeps(r.id, oddSuffix)
	r.probation = r.newProbation()
	var seed [32]byte
	_, _ = crand.Read(seed[:]) // It never fails.
	config := replica.Config{
		Group: r.id, Site: h.Site, Network: r.probation, Disk: disk, Geography: h,
		Random: rand.New(rand.NewChaCha8(seed)), Logger: r.log, Tombstone: tombstone, Barred: r.barred, Committed: r.committed,
		WallTime: func() int64 { return time.Now().UnixMilli() },
		TTL:      func() time.Duration { return h.Topology().Settings.SessionTTL() },
		Allow:    r.tenant.allow, InflightBytes: h.resources.window(),
		WriteBytes: int(budget.Bytes(budget.CellWrites)), Exposures: r.exposures, Drained: h.Drained, FleetFormat: h.Format,
		MachineID: machineID(), LeastWriteBytes: wal.LeastAppendBytes, PaddedBytes: disk.PaddedBytes, DurableMark: h.DurableMarkDir != "",
		ReadPanicked: r.reportPanics(), CompareEvery: replica.UsualCompareEvery,
	}
	if r.id.IsCell() {
		r.core, err = cell.New(config, h.now())
	} else {
		r.core, err = replica.New(config, h.Directory(r.id), h.now())
	}
	if err != nil {
		return nil, errors.Join(err, disk.Close())
	}
	r.probation.Begin(r.core)
	return disk, nil
}

// reportPanics logs few of them, since a refused read is tried again and again.
func (r *runner) reportPanics() func(cause any) {
	seldom := rate.Sometimes{Interval: time.Minute}
	return func(cause any) {
		seldom.Do(func() {
			r.log.Error("a read met a bug, and was refused", "panic", cause, "stack", string(debug.Stack()))
		})
	}
}

// committed returns an entry that the node's maps show the group to have committed.
func (r *runner) committed() (term, index uint64) {
	if r.host.Mapped == nil {
		return 0, 0
	}
	quorum := r.host.Mapped(r.id)
	return quorum.GetCommittedTerm(), max(quorum.GetCommittedIndex(), quorum.GetMembersIndex())
}

// close leaves the replica's files, sets them aside or deletes them.
func (r *runner) close(disk *store.Store) error {
	if r.core.Forked() {
		odd := r.core.Status().Likeness == wire.Likeness_ODD
		return errors.Join(disk.Close(), r.setAsideForked(odd))
	}
	unconfirmed := r.stamp.Unconfirmed
	if r.discard && !unconfirmed {
		if err := r.host.resources.disk.WhenSpace(func() error { return r.host.writeTombstone(r.id, r.tombstone) }); err != nil {
			return err
		}
		disk.Abandon()
		r.saveLastChanges()
		r.log.Info("replica removed")
		return r.host.discard(r.id)
	}
	if err := disk.Close(); err != nil || !unconfirmed || !r.discard && !r.probation.Unneeded() {
		return err
	}
	return r.setAsideUnconfirmed()
}

func (r *runner) setAside(cause error) {
	r.log.Error("setting corrupt files aside; the replica will catch up from its group", "error", cause)
	if err := r.host.setAside(r.id); err != nil {
		r.log.Error("cannot set the files aside", "error", err)
	}
}

// refuse gives up on files that are not known to be damaged. Another release may read them, and if
// every voter set its own aside, the group would be lost.
func (r *runner) refuse(cause error) {
	h := r.host
	err := fmt.Errorf("cannot open the replica of %v in %s, and left it as it is: %w", r.id, h.replicaDir(r.id), cause)
	r.log.Error("the replica cannot start", "error", err)
	h.mu.Lock()
	h.barred[r.id] = time.Now().Add(droppedFor)
	h.mu.Unlock()
	if h.Failed != nil {
		h.Failed(err)
	}
}

// fail stops the process. After a failed sync nothing is known about the disk, so no orderly
// shutdown may touch it or answer for it.
func (r *runner) fail(err error) {
	if errors.Is(err, store.ErrCorrupt) {
		r.setAside(err)
	}
	r.log.Error("a replica cannot go on; stopping", "error", err)
	halt.Now()
}
