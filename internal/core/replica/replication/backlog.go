package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/kestrel/internal/core/replica/detector"
)

// A full link carries each entry once. Raft repeats an unanswered probe at every heartbeat, and after a refusal sends
// again all that was in flight. Behind a long queue those copies would leave room for nothing else, and keep it long.
// So appends wait here and not in the connection, where a repeat can still take their place.

// maxBacklogBytes may wait in a site's connections before it is backed up.
const maxBacklogBytes = 2 * MaxAppendBytes

// unanswered is the last large append that has left for a replica, until that answers for it.
type unanswered struct {
	replica, term, index uint64
	entries              int
}

func (u *unanswered) take(answer *raftpb.Message) {
	if answer.GetIndex() == u.index || answer.GetIndex() > u.index && !answer.GetReject() {
		*u = unanswered{}
	}
}

func (o *Outbox) backedUp() bool {
	return o.bytes > 0 && o.sender.source.Backlog(o.peer.Site) > maxBacklogBytes
}

// awaitLink returns when to look again at a peer that is backed up. A former leader's appends are of no use.
func (o *Outbox) awaitLink() time.Duration {
	if !o.sender.source.Leads() {
		o.dropAppends(func(*raftpb.Message) bool { return true })
	}
	if !o.peer.Heard() {
		return o.sender.now + detector.Period
	}
	return o.sender.now + backlogPeriod
}

func entryBytes(message *raftpb.Message) (bytes int) {
	for _, entry := range message.Entries {
		bytes += len(entry.Data) + 1
	}
	return bytes
}

func (o *Outbox) dropAppends(doomed func(*raftpb.Message) bool) {
	o.messages = slices.DeleteFunc(o.messages, func(waiting *raftpb.Message) bool {
		drops := waiting.GetType() == raftpb.MsgApp && doomed(waiting)
		if drops {
			o.bytes -= entryBytes(waiting)
		}
		return drops
	})
}

// dropAnswered drops the waiting appends whose entries the follower says that it has.
func (o *Outbox) dropAnswered(answer *raftpb.Message) {
	if answer.GetReject() {
		return
	}
	o.dropAppends(func(waiting *raftpb.Message) bool {
		n := len(waiting.Entries)
		same := waiting.GetTo() == answer.GetFrom() && waiting.GetTerm() == answer.GetTerm()
		return same && n > 0 && waiting.Entries[n-1].GetIndex() <= answer.GetIndex()
	})
}

// supersede drops the waiting appends that Raft has begun to send again. A site whose seat is passing to a new identity gets appends for both.
func (o *Outbox) supersede(next *raftpb.Message) {
	n := len(o.messages)
	if n == 0 || next.GetType() != raftpb.MsgApp || len(next.Entries) == 0 {
		return
	}
	if last := o.messages[n-1]; last.GetIndex()+uint64(len(last.Entries)) != next.GetIndex() {
		o.dropAppends(func(waiting *raftpb.Message) bool {
			return waiting.GetTo() == next.GetTo() && waiting.GetIndex() >= next.GetIndex()
		})
	}
}

// trimRepeat takes out of a stream's first append the entries that are on their way already. If those after 10 up to 20
// are, one up to 25 becomes an empty append after 10, whose answer says if they were lost, and one of 21 to 25.
func (o *Outbox) trimRepeat() {
	first := o.messages[0]
	if first.GetType() != raftpb.MsgApp || entryBytes(first) <= o.sender.largeBytes {
		return
	}
	sent := o.unanswered
	o.unanswered = unanswered{first.GetTo(), first.GetTerm(), first.GetIndex(), sent.entries}
	if o.unanswered != sent {
		o.unanswered.entries = len(first.Entries)
		return
	}
	o.bytes -= entryBytes(first)
	if len(first.Entries) > sent.entries {
		last := first.Entries[sent.entries-1]
		rest := &raftpb.Message{
			Type: first.Type, From: first.From, To: first.To, Term: first.Term, Commit: first.Commit,
			LogTerm: last.Term, Index: last.Index, Entries: first.Entries[sent.entries:],
		}
		o.messages = slices.Insert(o.messages, 1, rest)
		o.bytes += entryBytes(rest)
		o.unanswered.entries = len(first.Entries)
	}
	first.Entries = nil
}
