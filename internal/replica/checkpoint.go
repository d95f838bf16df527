package replica

import (
	"maps"
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"example.com/kestrel/internal/wire"
)

const (
	// entryOverheadBytes is roughly what an entry costs in memory beyond its data.
	entryOverheadBytes = 200
	// After an election the disk is left to the burst of first writes for this long, or until
	// this many checkpoints' worth of log has built up.
	calmAfterElection    = 4 * time.Second
	maxCheckpointsPutOff = 8
	// A leader keeps the log since this many checkpoints for a live follower that lags.
	maxCheckpointsKept = 8
)

// table is the saved state with the changes since the last checkpoint laid over it.
type table struct {
	disk       Disk
	generation uint64
	// A nil value is a deletion. saving holds the changes of a checkpoint that is being written.
	changes, saving map[string][]byte

	saved        *wire.Checkpoint
	unsavedBytes int
	// kept lists the indexes of the checkpoints that the log in memory still reaches back to.
	kept []uint64
	// waiting runs after the next checkpoint.
	waiting []func()
}

func (t *table) Get(key string) ([]byte, bool) {
	if value, changed := t.changes[key]; changed {
		return value, value != nil
	}
	if value, changed := t.saving[key]; changed {
		return value, value != nil
	}
	return t.disk.Get(t.generation, key)
}

func (t *table) Set(key string, value []byte) {
	if value == nil {
		value = []byte{}
	}
	t.changes[key] = value
}

func (t *table) Delete(key string) { t.changes[key] = nil }

// take starts a checkpoint, and returns its changes in key order.
func (t *table) take() []Change {
	changes := make([]Change, 0, len(t.changes))
	for _, key := range slices.Sorted(maps.Keys(t.changes)) {
		changes = append(changes, Change{key, t.changes[key]})
	}
	t.saving, t.changes, t.unsavedBytes = t.changes, map[string][]byte{}, 0
	return changes
}

func (r *Replica) scanner(view View) Scanner {
	return func(prefix string, visit func(string, []byte) error) (err error) {
		view.Scan(prefix, func(key string, value []byte) bool {
			if !strings.HasPrefix(key, prefix) {
				return false
			}
			r.volume += len(value)
			err = visit(key, value)
			return err == nil
		})
		return err
	}
}

func (r *Replica) checkpointDue() bool {
	t := &r.table
	if t.saving != nil || r.snapshots.fetch != nil && r.snapshots.fetch.staged {
		return false
	}
	if len(t.waiting) > 0 || t.saved.Membership.Index < r.membership.Index {
		return true
	}
	// Replicas that share a disk should not all save at once.
	threshold := r.CheckpointBytes + int(r.origin%uint64(r.CheckpointBytes))/2
	if r.now-r.election.termAt < calmAfterElection {
		threshold *= maxCheckpointsPutOff
	}
	return t.unsavedBytes >= threshold
}

func (r *Replica) maybeCheckpoint() {
	if !r.checkpointDue() {
		return
	}
	r.machine.Save()
	generation, waiting := r.table.generation, r.table.waiting
	r.table.waiting = nil
	checkpoint := &wire.Checkpoint{Index: r.applied, Term: r.appliedTerm, Membership: r.membership.Membership}
	r.Disk.Save(StateWrite{Generation: generation, Changes: r.table.take(), Checkpoint: checkpoint, Live: true}, func() {
		r.table.saving, r.table.saved = nil, checkpoint
		r.compact()
		for _, then := range waiting {
			then()
		}
	})
}

// compact drops the log in memory up to the checkpoint before last, or for the sake of a live
// follower up to an earlier one.
func (r *Replica) compact() {
	t := &r.table
	t.kept = append(t.kept, t.saved.Index)
	needed := t.saved.Index
	if r.role == raft.StateLeader {
		r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			if p := r.peer(r.membership.site(id)); p != nil && r.hears(p) {
				needed = min(needed, max(progress.Match, progress.PendingSnapshot))
			}
		})
	}
	for len(t.kept) > 1 && (t.kept[0] <= needed || len(t.kept) > maxCheckpointsKept) {
		if first, _ := r.log.FirstIndex(); t.kept[0] >= first {
			must(r.log.Compact(t.kept[0]))
		}
		t.kept = t.kept[1:]
	}
}
