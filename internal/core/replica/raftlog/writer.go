package raftlog

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// Write is an atomic change to the log. An empty one saves only the replica's identity.
type Write struct {
	// Clear first drops the whole log.
	Clear bool
	// Entries replace the log from the first one's index on.
	Entries []*raftpb.Entry
}

// Writer follows the writes that are on their way to the disk.
type Writer struct {
	save func(write Write, synced func())
	now  time.Duration
	// pending is oldest first. Only the newest can be the batch, which the disk has not been given yet.
	pending []*pendingWrite
	batch   *pendingWrite

	lastAt, lastTook time.Duration
	lastSync         time.Duration
}

// pendingWrite is one that is not synced yet, and what may happen only after it.
type pendingWrite struct {
	since time.Duration
	after []func()
	// entries and bytes are set for a batch.
	entries []*raftpb.Entry
	bytes   int
}

// NewWriter takes the way to the disk, which must sync writes in order.
func NewWriter(save func(write Write, synced func())) *Writer { return &Writer{save: save} }

// SetTime gives the time of the calls and syncs that follow.
func (w *Writer) SetTime(now time.Duration) { w.now = now }

// Append gives the disk a write at once, behind the batch. If then is not nil, it runs once the write is synced.
func (w *Writer) Append(write Write, then func()) {
	w.Flush()
	pending := &pendingWrite{since: w.now}
	w.pending = append(w.pending, pending)
	if then != nil {
		pending.after = append(pending.after, then)
	}
	w.submit(write, pending)
}

// AppendSoon adds entries to the batch, which waits for more. Nothing that depends on
// them happens any sooner, so it is only a slower disk.
func (w *Writer) AppendSoon(entries []*raftpb.Entry, then func()) {
	if w.batch == nil {
		w.batch = &pendingWrite{since: w.now}
		w.pending = append(w.pending, w.batch)
	}
	w.batch.entries = append(w.batch.entries, entries...)
	w.batch.after = append(w.batch.after, then)
	for _, entry := range entries {
		w.batch.bytes += len(entry.Data)
	}
}

// Batch says when the batch was begun and how large it is, if there is one.
func (w *Writer) Batch() (since time.Duration, bytes int, open bool) {
	if w.batch == nil {
		return 0, 0, false
	}
	return w.batch.since, w.batch.bytes, true
}

// Flush gives the disk the batch.
func (w *Writer) Flush() {
	if batch := w.batch; batch != nil {
		w.batch = nil
		w.submit(Write{Entries: batch.entries}, batch)
	}
}

func (w *Writer) submit(write Write, pending *pendingWrite) {
	givenAt := w.now
	w.save(write, func() {
		w.lastSync = w.now - givenAt
		w.pending = w.pending[1:]
		w.lastAt = w.now
		w.lastTook = w.now - pending.since
		for _, then := range pending.after {
			then()
		}
	})
}

// AfterAll runs then once every write so far is synced.
func (w *Writer) AfterAll(then func()) {
	if w.Idle() {
		then()
		return
	}
	last := w.pending[len(w.pending)-1]
	last.after = append(last.after, then)
}

// Idle reports whether every write is synced.
func (w *Writer) Idle() bool { return len(w.pending) == 0 }

// Age is how long the oldest unfinished write has waited, or zero.
func (w *Writer) Age() time.Duration {
	if w.Idle() {
		return 0
	}
	return w.now - w.pending[0].since
}

// Last says when the last write finished, and how long it took.
func (w *Writer) Last() (at, took time.Duration) { return w.lastAt, w.lastTook }

// LastSync is the disk's own part of that, without the wait in a batch.
func (w *Writer) LastSync() time.Duration { return w.lastSync }
