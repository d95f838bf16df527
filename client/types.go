package client

import (
	"context"
	"time"
)

// Fence is the number of one grant. It is higher than that of every earlier grant of the record.
type Fence uint64

// Record is a key's state in its cell.
type Record struct {
	Key     string
	Value   []byte
	Version uint64
	// Owner is name@site, or empty if nobody holds the record.
	Owner string
	// OwnerAddress is what the owner gave as [Controller.Address].
	OwnerAddress string
	// Fence is the last one granted.
	Fence  Fence
	Bundle string
	Pool   string
	// Queue names the waiting controllers in order. One that waits for only part of a bundle may be passed over.
	Queue []string
	// Expiry is zero if the record never expires.
	Expiry Expiry
	// Aliases are in order, and include the record's numbers.
	Aliases []string
	// IsAlias marks what Kestrel keeps at an alias's key. Its value names a record that may no longer, or not yet, have the alias: ask [Client.Resolve].
	IsAlias bool
}

// Location says where a key's home is stored.
type Location struct {
	Cell   string
	Leader string
	Voters []string
	// Realm is that in which the home stays, or empty.
	Realm string
}

// Controller describes a session.
type Controller struct {
	// Name is what others see as the owner, and what a handoff names.
	Name string
	// Address is where others reach the controller, in any form, up to 256 bytes. Readers of its records and a [Router] are given it.
	Address string
	// TTL is how long the session may be silent before it loses its leases. Zero means the fleet's, by default 1.7 s.
	TTL time.Duration
	// Pool names the controllers that inherit this session's records when it dies or closes.
	Pool string
	// Capacity is how many of the pool's records this session may inherit.
	Capacity int
	// Failback asks for the records that an earlier session of this name and site lost.
	Failback bool
	// Declines says that the controller has no use for records that it has not asked for. One that is recalled, or
	// whose session ends, before it has been written or acquired returns to the pool that it came from, and does not stay in Pool.
	Declines bool
	// Delegates says that other processes act on the session's leases until deadlines that this one passes on.
	// The leases then outlast this process's crash until they expire. Otherwise a node on its machine ends them at once.
	Delegates bool

	// Work, if set, runs in a goroutine of its own for each lease, with the lease's context. It
	// must return when that ends, and runs again if the lease resumes. A recalled lease is released
	// once Work has returned; otherwise returning keeps the lease.
	Work func(context.Context, *Lease)
	// Notify, if set, is called with each event in order, from one goroutine. A slow call delays
	// later events and nothing else. A recalled lease is released once its event has been handled.
	Notify func(Event)
	// Pulse, if set, is called before each renewal, which waits for it. It must return when its context ends. A session
	// that acts for another program waits here for a sign of that one's life, and so fares as if it were paused with it.
	Pulse func(context.Context)
	// Asking, if set, is called with an acquire's context before each of its requests, which waits for it. A session that
	// acts for another program gives that the receipt, for [Client.Cancel] if this process dies. Each replaces the call's last.
	Asking func(ctx context.Context, receipt Receipt)
	// Undoing, if set, is called when a request is to be cancelled, before its call returns or asks again. That receipt is needed
	// until over is true, which never comes if the session ends first. It must neither wait nor use the session or its leases.
	Undoing func(receipt Receipt, over bool)
	// Failed has the receipts of an earlier process that [Client.Cancel] could not cancel in time. The session accepts no
	// unasked grant that it may owe to those acquires, of their records or of bundles in their homes, until [Session.Cancel] has succeeded for each.
	Failed []Receipt
}

// Event is a change to one lease.
type Event struct {
	Kind  EventKind
	Lease *Lease
	// At is when the library noticed the change.
	At time.Time
	// Whole marks the last Granted of a bundle that came as one: see [Lease.Mates].
	Whole bool
}

// EventKind says what happened to a lease.
type EventKind string

// A lease's first event is Granted, and its last is Lost or Released. Only if the cell refuses a
// handoff or a delete does the lease come back after Released, with Resumed.
const (
	Granted  EventKind = "granted"
	Doubt    EventKind = "doubt"
	Resumed  EventKind = "resumed"
	Recalled EventKind = "recalled"
	Lost     EventKind = "lost"
	Released EventKind = "released"
)

// Mutation is one record's part of a batch.
type Mutation struct {
	Lease *Lease
	Value []byte
	// Delete removes the record and ends the lease.
	Delete bool
	// IfVersion, if set, refuses the whole batch unless the record is at this version.
	IfVersion *uint64
	// Expiry, if set, replaces the record's: see [Expires].
	Expiry *Expiry
	// Aliases, if set, changes the record's: see [Aliasing].
	Aliases *Aliases
}

// A WriteOption adds a condition to a put or delete, or an expiry or aliases to a put.
type WriteOption func(*Mutation)

// IfVersion refuses the write with [ErrVersionMismatch] unless the record is at this version.
func IfVersion(version uint64) WriteOption { return func(m *Mutation) { m.IfVersion = &version } }

// An AcquireOption changes how a record is acquired.
type AcquireOption func(*terms)

// InBundle labels the record. The records of one home that a session holds under the same label
// move as one: in a failover, drain, failback, handoff or request.
func InBundle(label string) AcquireOption { return func(t *terms) { t.bundle = label } }

// IfExists fails with [ErrNotFound] rather than create the record, also if that is deleted while
// the caller waits.
func IfExists() AcquireOption { return func(t *terms) { t.existing = true } }

// Filter selects the records of a list.
type Filter struct {
	Prefix string
	// Owner is "name" or "name@site".
	Owner string
	// Values asks for the records' values too.
	Values bool
	// Waiting keeps only the records whose owner is gone and that wait for an heir.
	Waiting bool
}

// Change is one step in the history of a home.
type Change struct {
	Kind ChangeKind
	// Revision is where a later watch resumes.
	Revision uint64
	Record   Record
	// Expired is set in a delete that the record's expiry has caused.
	Expired Idle
}

// ChangeKind says what happened to a record.
type ChangeKind string

// The kinds of change. Started carries no record, and OwnerChanged no value.
const (
	Started      ChangeKind = "started"
	Written      ChangeKind = "put"
	Deleted      ChangeKind = "delete"
	OwnerChanged ChangeKind = "owner"
)
