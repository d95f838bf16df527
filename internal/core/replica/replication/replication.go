// Package replication gets a leader's appends to its followers at the least cost to the links between them.
//
// A leader has an [Outbox] for each peer. That merges appends, keeps repeats off a full link, paces a peer that is
// catching up, has a neighbour relay half of what goes far, and leaves out the commands of which the peer has
// copies. A follower's [Inbox] makes those appends whole again, and puts them back in order.
//
// # Guarantees
//
// Raft is given only whole appends, with the leader's very entries. Appends may be late, merged, split or lost, which Raft
// survives. So only speed depends on this package, and it saves nothing.
//
// Nothing waits for ever. What an inbox keeps is bounded in number or in bytes, and given up after a time.
package replication

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/kestrel/internal/wire"
)

// Sizes of appends.
const (
	// MaxAppendBytes and MaxInflightAppends are the limits that Raft must be given.
	MaxAppendBytes     = 512 << 10
	MaxInflightAppends = 4096
	// BatchBytes of entries leave without waiting for more.
	BatchBytes = 256 << 10
	// An append is large from this share of a chunk up. A smaller one is not worth an extra hop.
	largeShare = 64

	never = time.Duration(1<<63 - 1)
)

// Network takes messages for other replicas.
type Network interface {
	// Send keeps its messages in order. One of SendBurst may overtake them.
	Send(site string, envelope *wire.Envelope)
	SendBurst(site string, envelope *wire.Envelope)
}

// Source is what outboxes need of their replica.
type Source interface {
	Network
	// SendQueued is Send for Raft's own messages, which the replica may add to.
	SendQueued(site string, envelope *wire.Envelope)
	// Backlog is how many bytes have yet to leave for a site.
	Backlog(site string) int
	// Leads reports whether the replica is Raft's leader.
	Leads() bool
	// Busy reports whether a site has too much to do to be a relay.
	Busy(site string) bool
	// Abridges reports whether it is a leader whose writers may send copies to its followers.
	Abridges() bool
	// CopiedIn is nil unless the entry's command was so copied.
	CopiedIn(entry *wire.Entry) *Copied
}

// Sink is what an inbox needs of its replica.
type Sink interface {
	Network
	// Distance is the round trip to a site.
	Distance(site string) time.Duration
	Term() uint64
	// Appended is the index of the last entry that was handed to the disk.
	Appended() uint64
	// LogEnd is the index of the last entry, once Raft has dealt with all that it was given.
	LogEnd() uint64
	// Ignores reports whether an append would be dropped now, though it might be taken in a moment.
	Ignores(message *raftpb.Message) bool
	// Step gives Raft an append.
	Step(from string, message *raftpb.Message)
}
