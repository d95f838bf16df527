package replica

import "iter"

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
	// Query reads. Without news, a stale query that may wait is asked again after later commands.
	Query(query []byte) (answer []byte, news bool)
	// Save writes to the table whatever Apply has put off. It runs before each checkpoint.
	Save()
}

// Gradual is a Machine with more work, at times, than one step should do.
type Gradual interface {
	// SaveSome does a bounded part of Save and returns true, unless Save has no more than that to do.
	SaveSome() bool
	// TakeEffort returns the work since the last call that the commands' sizes do not show, in bytes
	// of ordinary commands.
	TakeEffort() int
}

// Recycling is a Machine that uses the memory of its answers to queries again.
type Recycling interface {
	// Recycle takes back an answer that nothing refers to any more.
	Recycle(answer []byte)
	// Rest frees what the machine keeps for its next answers.
	Rest()
}

// Selective is a Machine that reads only some of its keys again. Changes to the others cost less.
type Selective interface {
	// Rereads is the prefix of all keys that are read after Load.
	Rereads() string
}

// Topical is a Machine that can say which waiting queries a command concerns, so that the others
// are not asked again.
type Topical interface {
	Topic(query []byte) string
	// Changed returns the topics with news since the last call.
	Changed() []string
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

// Leased is a Machine that ends sessions. The news of that may have to be held back.
type Leased interface {
	// VotersChanged is called, in log order, for each entry that changes who votes.
	VotersChanged(index uint64)
}
