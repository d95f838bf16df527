package replica

import (
	"iter"
	"math"
	"slices"
	"strings"
	"time"

	"example.com/kestrel/internal/core/replica/raftlog"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

const (
	// A checkpoint waits for calmAfterElection, or for minCheckpointGap and the end of a burst, only until the log has grown by
	// this many checkpoints' worth.
	maxCheckpointsPutOff, maxCheckpointsJoined = 8, 24
	// A small state is saved sooner, so that its log does not dwarf it, but not for less log than this.
	// So is one that has lost this much, and this part of its size, so that the disk gets the space back.
	minCheckpointBytes = 1 << 20
	shrinkParts        = 8
	// Behind its checkpoint a replica keeps at most this many checkpoints' worth of log in memory,
	// and a leader the second figure for a live follower that stands still.
	checkpointsKept, maxCheckpointsKept = 4, 48
	// For a peer that is catching up each keeps this much, in memory or on disk. Past that the peer starts a new snapshot.
	defaultKeptLogBytes = 1 << 30
)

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
	// Raft may still read a batch that is half applied, so no checkpoint may let the log drop part of it.
	if t.saving != nil || r.applying.done > 0 || r.snapshots.fetch != nil && r.snapshots.fetch.staged {
		return false
	}
	if len(t.waiting) > 0 || t.saved.Membership.Index < r.membership.Index && !r.membershipCanWait() {
		return true
	}
	f := &r.footprint
	threshold := min(r.CheckpointBytes, max(f.live/2, f.Slack, minCheckpointBytes))
	// Replicas that share a disk should not all save at once.
	threshold += int(r.origin%uint64(threshold)) / 2
	switch {
	case r.Bursting() && f.loan > 0:
		// A checkpoint would take a quarter of a voter's time, and save each dealt record once more after its first write.
		// But one that the rest of the burst makes certain begins while the log has room for the writes that come meanwhile.
		unsaved, limit := max(t.unsavedBytes, f.past), r.unsavedLimit()
		return unsaved >= limit-min(f.Log/3, limit/2) || r.unsavedLog() >= limit/2 && unsaved >= limit/4 && unsaved+r.inheritanceBytes() > limit
	case r.now-t.takenAt < minCheckpointGap, r.Bursting():
		threshold *= maxCheckpointsJoined
	case r.hushed():
		threshold *= maxCheckpointsPutOff
	case t.freesLog, t.wanted, f.live > 0 && r.hasState() && f.savedLive-f.live > max(minCheckpointBytes, min(f.live/shrinkParts, f.Disk)):
		return true
	}
	// One checkpoint is written while the next one's log builds up.
	if max(t.unsavedBytes, f.past) >= min(threshold, r.unsavedLimit()/2) {
		return true
	}
	// Padding takes no memory.
	return t.unsavedBytes > 0 && t.paddedBytes >= min(threshold, max(f.Disk, minUnsavedBytes)/2)
}

// hushed reports whether a failover's first writes may need the machine.
func (r *Replica) hushed() bool {
	return r.footprint.Hushed || r.Bursting() || r.now-r.election.termAt < calmAfterElection
}

// membershipCanWait reports whether a new membership need not be saved yet. Only a learner waits for that, or a group
// that has lost its leader. So to drop a silent voter does not write a whole burst to the store while it is still arriving.
func (r *Replica) membershipCanWait() bool {
	needed := len(r.membership.Learners) > 0 || !r.led()
	return !needed && r.hushed() && r.table.unsavedBytes > min(minCheckpointBytes, r.CheckpointBytes)
}

// maybeCheckpoint starts a checkpoint if one is due, and returns when to call it again.
func (r *Replica) maybeCheckpoint() time.Duration {
	if !r.checkpointDue() {
		return never
	}
	if gradual, ok := r.machine.(Gradual); ok && gradual.SaveSome() {
		return r.now
	}
	waiting := r.table.waiting
	r.table.waiting = nil
	write := r.takeCheckpoint()
	r.Disk.Save(write, func() {
		previous := r.table.saved.Index
		r.table.finish(write.Checkpoint)
		r.compact(previous)
		for _, then := range waiting {
			then()
		}
	})
	return never
}

func (r *Replica) takeCheckpoint() StateWrite {
	r.machine.Save()
	if sized, ok := r.machine.(Sized); ok {
		r.footprint.savedLive = sized.Use().Saved
	} else {
		r.footprint.savedLive = 0
	}
	r.table.takenAt = r.now
	checkpoint := &wire.Checkpoint{
		Index: r.applied, Term: r.appliedTerm, Membership: r.membership.Membership, Format: uint32(r.format), Origin: r.appliedOrigin,
		HoldUs: Microseconds(r.embargo.until - r.now - limits.MostEmbargo), Digest: r.forks.digest, EraBegan: r.forks.eraBegan,
		Compared: r.comparison.saved(),
	}
	keptAfter := min(r.logToKeep(), r.applied)
	r.log.KeepAfter(keptAfter)
	r.table.freesLog, r.table.wanted = false, false
	var past iter.Seq[ChangeBlock]
	if chronicler, ok := r.machine.(Chronicler); ok {
		past, r.table.pastSaved = chronicler.TakeChanges()
	}
	return StateWrite{
		Generation: r.table.generation, Changes: r.table.take(), Checkpoint: checkpoint, Past: past,
		Live: true, LiveBytes: r.footprint.savedLive, KeptEntries: r.applied - keptAfter,
	}
}

// compact drops the log in memory up to the previous checkpoint, or further if that lies far back,
// but spares what a live follower needs while there is space for it.
func (r *Replica) compact(previous uint64) {
	wanted, awaited := r.logNeeded()
	first, _ := r.log.MemoryStorage.FirstIndex()
	kept := &r.footprint.kept
	r.log.Spill(nil, awaited)
	if *kept = 0; first > r.table.saved.Index {
		return
	}
	entries, err := r.log.Entries(first, r.table.saved.Index+1, math.MaxUint64)
	must(err)
	// Leaving some space spares the next calls this work.
	limit := r.keptLimit() / 8 * 7
	for _, entry := range slices.Backward(entries) {
		index, size := entry.GetIndex(), len(entry.Data)+raftlog.EntryOverheadBytes
		spare := index <= previous || *kept >= checkpointsKept*r.CheckpointBytes
		if spare && index <= wanted || index <= awaited && *kept >= maxCheckpointsKept*r.CheckpointBytes || *kept+size > limit {
			r.log.Spill(entries[:index-first+1], awaited)
			must(r.log.Compact(index))
			return
		}
		*kept += size
	}
}
