package replication

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/kestrel/internal/core/replica/raftlog"
	"example.com/kestrel/internal/wire"
)

// Inbox keeps what a follower has been sent, and cannot use yet.
type Inbox struct {
	sink Sink
	log  *raftlog.Log
	now  time.Duration
	// orders are the consignments that wait for this replica's log.
	orders []waiting[*wire.Consignment]
	// early are the appends that have overtaken one on the other path or their copies, by index.
	early []waiting[*earlyAppend]
	// reached is how far the log had grown at grewAt.
	reached uint64
	grewAt  time.Duration
	copies  copies
}

// NewInbox returns one that keeps about so many bytes of copies.
func NewInbox(sink Sink, log *raftlog.Log, copyBytes int) *Inbox {
	return &Inbox{sink: sink, log: log, copies: copies{maxBytes: copyBytes}}
}

// SetTime gives the time of the calls that follow.
func (in *Inbox) SetTime(now time.Duration) { in.now = now }

type waiting[T any] struct {
	item  T
	from  string
	since time.Duration
}

// earlyAppend is an append that Raft cannot take yet.
type earlyAppend struct {
	*raftpb.Message
	gaps []gap
}

// gap is an entry that has only its header.
type gap struct {
	entry *raftpb.Entry
	*wire.Abridgement
	asked bool
}

func newEarlyAppend(message *wire.RaftMessage) *earlyAppend {
	a := &earlyAppend{Message: raftlog.MessageFromWire(message)}
	for i, entry := range message.Entries {
		if entry.Abridged != nil {
			a.gaps = append(a.gaps, gap{entry: a.Entries[i], Abridgement: entry.Abridged})
		}
	}
	return a
}

// AddAppend keeps an append that may have overtaken another. Raft would reject it, and the leader
// would send all that is in flight again.
func (in *Inbox) AddAppend(from string, sent *wire.RaftMessage) {
	message := newEarlyAppend(sent)
	i, _ := slices.BinarySearchFunc(in.early, message.GetIndex(), func(w waiting[*earlyAppend], index uint64) int {
		return cmp.Compare(w.item.GetIndex(), index+1)
	})
	in.early = slices.Insert(in.early, i, waiting[*earlyAppend]{message, from, in.now})
	in.Deliver()
}

// Deliver gives Raft the appends whose turn has come, or all of them once one has waited in vain.
func (in *Inbox) Deliver() {
	overdue := len(in.early) > MaxInflightAppends ||
		slices.ContainsFunc(in.early, func(w waiting[*earlyAppend]) bool { return in.waitedInVain(w.since) })
	for _, w := range in.early {
		w.item.gaps = slices.DeleteFunc(w.item.gaps, in.copies.fill)
	}
	for len(in.early) > 0 {
		end := in.sink.LogEnd()
		next := in.early[0]
		whole := len(next.item.gaps) == 0
		waits := !whole || next.item.GetIndex() > end
		if waits && !overdue && next.item.GetTerm() >= in.sink.Term() {
			return
		}
		in.early = slices.Delete(in.early, 0, 1)
		if whole {
			in.sink.Step(next.from, next.item.Message)
		}
	}
}

func (in *Inbox) waitedInVain(since time.Duration) bool {
	if in.sink.Appended() != in.reached {
		in.reached, in.grewAt = in.sink.Appended(), in.now
	}
	return in.now-max(since, in.grewAt) > relayWait
}
