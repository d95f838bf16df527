package replication

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/kestrel/internal/core/replica/raftlog"
	"example.com/kestrel/internal/wire"
)

// A leader shares its bulk with a follower in its region, the relay, which sends the
// farthest voter half of its large appends. After a failover the leader would otherwise put every
// first write on its own link twice, and through one congestion window. An append is the same
// whoever sends it, so only speed depends on this.

// detour is how a leader's large appends reach one follower.
type detour struct {
	relay *Outbox
	// consigned is the last index that has gone out of order or abridged, until the follower has answered for it.
	consigned   uint64
	directUntil time.Duration
	// relayedMore is how many more bytes the relay has sent than the leader.
	relayedMore int
	// abridged has in full the entries that the follower may yet ask for.
	abridged []*wire.Entry
}

// SetRelay names the peer that shares the sending, or none. One that has lately missed an append gets none.
func (o *Outbox) SetRelay(relay *Outbox) {
	o.relay = nil
	if o.sender.now >= o.directUntil {
		o.relay = relay
	}
}

// BeginTerm forgets how an earlier term's appends travelled.
func (o *Outbox) BeginTerm() { o.detour = detour{} }

// consign takes a follower's batch if it is large, and either gives it to the relay or sends it as the relay would.
func (o *Outbox) consign(messages []*wire.RaftMessage) bool {
	if o.relay == nil || !o.sender.source.Leads() || o.bytes < o.sender.largeBytes ||
		slices.ContainsFunc(o.messages, func(message *raftpb.Message) bool { return message.GetType() != raftpb.MsgApp }) {
		return false
	}
	if o.relayedMore > 0 || o.sender.source.Busy(o.relay.peer.Site) {
		o.relayedMore = max(o.relayedMore, 0) - o.bytes
		last := o.messages[len(o.messages)-1]
		o.consigned = max(o.consigned, last.GetIndex()+uint64(len(last.Entries)))
		o.sender.source.SendBurst(o.peer.Site, &wire.Envelope{Raft: messages, Unordered: true})
		return true
	}
	o.relayedMore += o.bytes
	envelope := &wire.Envelope{}
	for _, message := range messages {
		order := &wire.Consignment{Site: o.peer.Site, Append: message, LastTerm: message.LogTerm, LastIndex: message.Index}
		if n := len(message.Entries); n > 0 {
			order.LastTerm, order.LastIndex = message.Entries[n-1].Term, message.Entries[n-1].Index
		}
		message.Entries, o.consigned = nil, max(o.consigned, order.LastIndex)
		envelope.Consignments = append(envelope.Consignments, order)
	}
	o.sender.source.Send(o.relay.peer.Site, envelope)
	o.relay.urgent = true
	return true
}

// reviewDetour takes the follower's answer to an append.
func (c *detour) reviewDetour(now time.Duration, answer *raftpb.Message) {
	if !answer.GetReject() {
		c.abridged = slices.DeleteFunc(c.abridged, func(entry *wire.Entry) bool { return entry.Index <= answer.GetIndex() })
	}
	switch {
	case c.consigned == 0:
	case answer.GetReject():
		*c = detour{directUntil: now + directFor}
	case answer.GetIndex() >= c.consigned:
		c.consigned = 0
	}
}

// AddConsignment takes a leader's order to relay an append.
func (in *Inbox) AddConsignment(from string, order *wire.Consignment) {
	if order.Append != nil && len(in.orders) < MaxInflightAppends {
		in.orders = append(in.orders, waiting[*wire.Consignment]{order, from, in.now})
	}
}

// Relay sends on the consignments whose entries are in the log. A log that has the last of them
// has the leader's very entries up to there.
func (in *Inbox) Relay() {
	in.orders = slices.DeleteFunc(in.orders, func(w waiting[*wire.Consignment]) bool {
		order := w.item
		if term, err := in.log.Term(order.LastIndex); err != nil || term != order.LastTerm || order.Append.Index > order.LastIndex {
			return in.waitedInVain(w.since, relayWait)
		}
		if order.Append.Index < order.LastIndex {
			entries, err := in.log.Entries(order.Append.Index+1, order.LastIndex+1, math.MaxUint64)
			if err != nil {
				return true
			}
			order.Append.Entries = raftlog.EntriesToWire(entries)
		}
		in.sink.SendBurst(order.Site, &wire.Envelope{Raft: []*wire.RaftMessage{order.Append}, Unordered: true})
		return true
	})
}
