package replica

import (
	"iter"

	"example.com/kestrel/internal/core/replica/serving"
)

// Table is the saved state of a state machine. Changes are visible at once and reach the disk
// with the next checkpoint; until then the log stands in for them. Values are never modified
// after they are passed in or handed out.
type Table interface {
	Get(key string) (value []byte, found bool)
	Set(key string, value []byte)
	Delete(key string)
}

// Ordered is a Table that reads a run of keys for much less than it takes to get each.
type Ordered interface {
	// ReadAhead visits what Get would return for some keys with the prefix: those from a key on that
	// are on disk, up to about so many bytes. A value is valid only during its visit.
	ReadAhead(prefix, from string, bytes int, visit func(key string, value []byte))
}

// Scanner calls visit, in key order, for each saved key with the prefix. The value is valid
// only during the call.
type Scanner func(prefix string, visit func(key string, value []byte) error) error

// Machine is a deterministic state machine that a group replicates.
type Machine interface {
	// Load replaces all state with what is saved. It runs first, and again after a snapshot.
	Load(table Table, scan Scanner) error
	// Apply executes a committed command. Only the replica that proposed it wants the answer.
	Apply(index uint64, command []byte, wantAnswer bool) []byte
	serving.Machine
	// Save writes to the table whatever Apply has put off. It runs before each checkpoint.
	Save()
}

// Gradual is a Machine with more work, at times, than one step should do.
type Gradual interface {
	// SaveSome does a bounded part of Save and returns true, unless Save has no more than that to do.
	SaveSome() bool
	serving.Laborious
}

// Selective is a Machine that reads only some of its keys again. Changes to the others cost less.
type Selective interface {
	// Rereads is the prefix of all keys that are read after Load.
	Rereads() string
}

// Attended is a Machine with commands that say nothing of where its writers are. Sessions attach from
// where they may write one day, and a home arrives from where it was. Leadership does not follow them.
type Attended interface {
	Incidental(command []byte) bool
}

// Chronicler is a Machine whose past changes each site keeps by itself, outside the replicated state.
type Chronicler interface {
	// TakeChanges returns those since the last checkpoint, or nil. Another goroutine may read them. Saved must be
	// called once the checkpoint is.
	TakeChanges() (blocks iter.Seq[ChangeBlock], saved func())
	// VoterLeft is called, in log order, for each site that stops voting.
	VoterLeft(site string)
}

// ChangeBlock is the changes of one topic after a revision, up to another. Its data is valid until the next block.
type ChangeBlock struct {
	Topic       string
	After, Last uint64
	Data        []byte
}

// Leased is a Machine that ends sessions. The news of that may have to be embargoed.
type Leased interface {
	// VotersChanged is called, in log order, for each entry that changes who votes.
	VotersChanged(index uint64)
}
