package replica

import (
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
	// Under heavy writes a checkpoint waits for this long after the last, or for this many
	// checkpoints' worth of log. Fewer and larger ones cost much less for each write.
	minCheckpointGap     = 2 * time.Second
	maxCheckpointsJoined = 4
	maxExpectedChanges   = 1 << 17
	// A leader keeps the log since this many checkpoints for a live follower that lags.
	maxCheckpointsKept = 8
)

// table is the saved state with the changes since the last checkpoint laid over it.
type table struct {
	disk       Disk
	generation uint64
	changes    changeSet
	// saving holds the changes of a checkpoint that is being written.
	saving *changeSet

	saved        *wire.Checkpoint
	unsavedBytes int
	takenAt      time.Duration
	// kept lists the indexes of the checkpoints that the log in memory still reaches back to.
	kept []uint64
	// waiting runs after the next checkpoint.
	waiting []func()
}

// changeSet is the last change to each key, in a form that a checkpoint takes with no work for each.
type changeSet struct {
	list  []Change
	place map[string]int
	// expected spares a busy table from growing both anew for each checkpoint.
	expected int
}

func (c *changeSet) set(key string, value []byte) {
	if i, changed := c.place[key]; changed {
		c.list[i].Value = value
		return
	}
	if c.place == nil {
		c.place, c.list = make(map[string]int, c.expected), make([]Change, 0, c.expected)
	}
	c.place[key], c.list = len(c.list), append(c.list, Change{key, value})
}

func (t *table) Get(key string) ([]byte, bool) {
	for _, set := range [...]*changeSet{&t.changes, t.saving} {
		if set == nil {
			continue
		}
		if i, changed := set.place[key]; changed {
			return set.list[i].Value, set.list[i].Value != nil
		}
	}
	return t.disk.Get(t.generation, key)
}

func (t *table) Set(key string, value []byte) {
	if value == nil {
		value = []byte{}
	}
	t.changes.set(key, value)
}

func (t *table) Delete(key string) { t.changes.set(key, nil) }

// take starts a checkpoint, and returns its changes in no order.
func (t *table) take() []Change {
	t.saving, t.changes, t.unsavedBytes = new(t.changes), changeSet{expected: min(len(t.changes.list), maxExpectedChanges)}, 0
	return t.saving.list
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
	} else if r.now-t.takenAt < minCheckpointGap {
		threshold *= maxCheckpointsJoined
	}
	return t.unsavedBytes >= threshold
}

// maybeCheckpoint starts a checkpoint if one is due, and returns when to call it again.
func (r *Replica) maybeCheckpoint() time.Duration {
	if !r.checkpointDue() {
		return never
	}
	if gradual, ok := r.machine.(Gradual); ok && gradual.SaveSome() {
		return r.now
	}
	r.machine.Save()
	generation, waiting := r.table.generation, r.table.waiting
	r.table.waiting, r.table.takenAt = nil, r.now
	checkpoint := &wire.Checkpoint{Index: r.applied, Term: r.appliedTerm, Membership: r.membership.Membership}
	r.Disk.Save(StateWrite{Generation: generation, Changes: r.table.take(), Checkpoint: checkpoint, Live: true}, func() {
		r.table.saving, r.table.saved = nil, checkpoint
		r.compact()
		for _, then := range waiting {
			then()
		}
	})
	return never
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
