package replica

import (
	"cmp"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/kestrel/internal/core/replica/raftlog"
	"example.com/kestrel/internal/wire"
)

const (
	// Appends are carried from this share of a chunk up. Smaller ones are not worth the extra hop.
	carriedShare = 64
)

// carrying shares a leader's bulk with a follower in its region, the carrier, which sends the
// farthest voter half of its large appends. After a failover the leader would otherwise put every
// first write on its own link twice, and through one congestion window. An append is the same
// whoever sends it, so only speed depends on this.
type carrying struct {
	// orders are the consignments that wait for this replica's log.
	orders []waiting[*wire.Consignment]
	// early are the appends that have overtaken one on the other path or their copies, by index.
	early []waiting[*earlyAppend]
	// reached is how far the log had grown at grewAt.
	reached uint64
	grewAt  time.Duration
}

type waiting[T any] struct {
	item  T
	from  string
	since time.Duration
}

// carriage is how a leader's large appends reach one follower.
type carriage struct {
	carrier *peer
	// consigned is the last index that has gone out of order or abridged, until the follower has answered for it.
	consigned   uint64
	directUntil time.Duration
	// carriedMore is how many more bytes the carrier has sent than the leader.
	carriedMore int
	// abridged has in full the entries that the follower may yet ask for.
	abridged []*wire.Entry
}

// planCarriage takes the followers that keep up, nearest first.
func (r *Replica) planCarriage(voters []*peer) {
	for _, p := range r.peers {
		p.carrier = nil
	}
	if len(voters) < 2 {
		return
	}
	near, far := voters[0], voters[len(voters)-1]
	if r.sameRegion(near.Site, r.Site) && !r.sameRegion(far.Site, r.Site) && r.now >= far.directUntil {
		far.carrier = near
	}
}

// consign takes a follower's stream if it is large, and either gives it to the carrier or sends it as the carrier would.
func (r *Replica) consign(p *peer, messages []*wire.RaftMessage) bool {
	if p.carrier == nil || r.role != raft.StateLeader || p.streamBytes < r.ChunkBytes/carriedShare ||
		slices.ContainsFunc(p.stream, func(message *raftpb.Message) bool { return message.GetType() != raftpb.MsgApp }) {
		return false
	}
	if p.carriedMore > 0 {
		p.carriedMore -= p.streamBytes
		last := p.stream[len(p.stream)-1]
		p.consigned = max(p.consigned, last.GetIndex()+uint64(len(last.Entries)))
		r.send(p.Site, PathBurst, &wire.Envelope{Raft: messages, Unordered: true})
		return true
	}
	p.carriedMore += p.streamBytes
	envelope := &wire.Envelope{}
	for _, message := range messages {
		order := &wire.Consignment{Site: p.Site, Append: message, LastTerm: message.LogTerm, LastIndex: message.Index}
		if n := len(message.Entries); n > 0 {
			order.LastTerm, order.LastIndex = message.Entries[n-1].Term, message.Entries[n-1].Index
		}
		message.Entries, p.consigned = nil, max(p.consigned, order.LastIndex)
		envelope.Consignments = append(envelope.Consignments, order)
	}
	r.send(p.carrier.Site, PathLog, envelope)
	p.carrier.urgent = true
	return true
}

// answered takes the follower's answer to an append.
func (c *carriage) answered(now time.Duration, answer *raftpb.Message) {
	if !answer.GetReject() {
		c.abridged = slices.DeleteFunc(c.abridged, func(entry *wire.Entry) bool { return entry.Index <= answer.GetIndex() })
	}
	switch {
	case c.consigned == 0:
	case answer.GetReject():
		*c = carriage{directUntil: now + directFor}
	case answer.GetIndex() >= c.consigned:
		c.consigned = 0
	}
}

func (r *Replica) onConsignment(from string, order *wire.Consignment) {
	if c := &r.carrying; order.Append != nil && len(c.orders) < maxInflightAppends {
		c.orders = append(c.orders, waiting[*wire.Consignment]{order, from, r.now})
	}
}

func (r *Replica) waitedInVain(since time.Duration) bool {
	c := &r.carrying
	if r.appended != c.reached {
		c.reached, c.grewAt = r.appended, r.now
	}
	return r.now-max(since, c.grewAt) > carryWait
}

// carry sends on the consignments whose entries are in the log. A log that has the last of them
// has the leader's very entries up to there.
func (r *Replica) carry() {
	r.carrying.orders = slices.DeleteFunc(r.carrying.orders, func(w waiting[*wire.Consignment]) bool {
		order := w.item
		if term, err := r.log.Term(order.LastIndex); err != nil || term != order.LastTerm || order.Append.Index > order.LastIndex {
			return r.waitedInVain(w.since)
		}
		if order.Append.Index < order.LastIndex {
			entries, err := r.log.Entries(order.Append.Index+1, order.LastIndex+1, math.MaxUint64)
			if err != nil {
				return true
			}
			order.Append.Entries = raftlog.EntriesToWire(entries)
		}
		r.send(order.Site, PathBurst, &wire.Envelope{Raft: []*wire.RaftMessage{order.Append}, Unordered: true})
		return true
	})
}

// onUnordered keeps an append that may have overtaken another. Raft would reject it, and the leader
// would send all that is in flight again.
func (r *Replica) onUnordered(from string, message *earlyAppend) {
	c := &r.carrying
	i, _ := slices.BinarySearchFunc(c.early, message.GetIndex(), func(w waiting[*earlyAppend], index uint64) int {
		return cmp.Compare(w.item.GetIndex(), index+1)
	})
	c.early = slices.Insert(c.early, i, waiting[*earlyAppend]{message, from, r.now})
	r.takeEarly()
}

// takeEarly gives Raft the appends whose turn has come, or all of them once one has waited in vain.
func (r *Replica) takeEarly() {
	c := &r.carrying
	overdue := len(c.early) > maxInflightAppends ||
		slices.ContainsFunc(c.early, func(w waiting[*earlyAppend]) bool { return r.waitedInVain(w.since) })
	for _, w := range c.early {
		w.item.gaps = slices.DeleteFunc(w.item.gaps, r.copies.fill)
	}
	for len(c.early) > 0 {
		r.takeReady()
		next := c.early[0]
		whole := len(next.item.gaps) == 0
		waits := !whole || next.item.GetIndex() > max(r.appended, r.LastIndex())
		if waits && !overdue && next.item.GetTerm() >= r.identity.Term {
			return
		}
		c.early = slices.Delete(c.early, 0, 1)
		if whole {
			r.onRaft(next.from, next.item.Message)
		}
	}
}
