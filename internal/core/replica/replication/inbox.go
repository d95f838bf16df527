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
	// refused says that the leader has been told that the first of them waits in vain.
	refused bool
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

// Waits reports whether it has appends that Raft cannot take yet.
func (in *Inbox) Waits() bool { return len(in.early) > 0 }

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

// Deliver gives Raft the appends whose turn has come.
//
// Say that entries 70 to 72 are stuck at the relay, and 73 to 400 have come. After relayWait the follower refuses, but
// keeps them. When the leader has sent 70 to 72 again it answers for 400, so a late append costs only its own bytes.
func (in *Inbox) Deliver() {
	hopeless := len(in.early) > MaxInflightAppends || in.anyWaitedInVain(earlyLast)
	for _, w := range in.early {
		w.item.gaps = slices.DeleteFunc(w.item.gaps, in.copies.fill)
	}
	for len(in.early) > 0 {
		end := in.sink.LogEnd()
		next := in.early[0]
		in.skipLogged(next.item)
		whole := len(next.item.gaps) == 0
		waits := !whole || next.item.GetIndex() > end || in.sink.Ignores(next.item.Message)
		if waits && !hopeless && next.item.GetTerm() >= in.sink.Term() {
			in.refuseIfOverdue(next)
			return
		}
		in.early = slices.Delete(in.early, 0, 1)
		in.refused = false
		if whole {
			in.sink.Step(next.from, next.item.Message)
		}
	}
}

// refuseIfOverdue shows Raft only where an append ends, as the leader's next empty one would.
func (in *Inbox) refuseIfOverdue(first waiting[*earlyAppend]) {
	a := first.item
	if in.refused || in.sink.Ignores(a.Message) || !in.anyWaitedInVain(relayWait) {
		return
	}
	in.refused = true
	end := &raftpb.Message{Type: a.Type, From: a.From, To: a.To, Term: a.Term, LogTerm: a.LogTerm, Index: a.Index}
	if n := len(a.Entries); n > 0 {
		end.LogTerm = a.Entries[n-1].Term
		end.Index = a.Entries[n-1].Index
	}
	in.sink.Step(first.from, end)
}

func (in *Inbox) anyWaitedInVain(limit time.Duration) bool {
	return slices.ContainsFunc(in.early, func(w waiting[*earlyAppend]) bool { return in.waitedInVain(w.since, limit) })
}

func (in *Inbox) waitedInVain(since, limit time.Duration) bool {
	if in.sink.Appended() != in.reached {
		in.reached, in.grewAt = in.sink.Appended(), in.now
	}
	return in.now-max(since, in.grewAt) > limit
}
