package replica

import (
	"strings"
	"time"

	"example.com/kestrel/internal/wire"
)

const maxExpectedChanges = 1 << 18

// table is the saved state with the changes since the last checkpoint laid over it.
type table struct {
	disk       Disk
	generation uint64
	// reread is the prefix of the keys that the machine may read.
	reread  string
	changes changeSet
	// saving holds the changes of a checkpoint that is being written.
	saving *changeSet

	saved *wire.Checkpoint
	// unsavedBytes is the log since the newest checkpoint, and savingBytes the log that one covers
	// while it is being written.
	unsavedBytes, savingBytes int
	takenAt                   time.Duration
	// paddedBytes is the least that the writes since the newest checkpoint take on disk.
	paddedBytes int
	// freesLog says that the disk keeps log which nobody awaits any more.
	freesLog bool
	// wanted asks for a checkpoint at the next calm moment.
	wanted bool
	// pastSaved, if set, runs once the checkpoint that is being written is saved.
	pastSaved func()
	// waiting runs after the next checkpoint.
	waiting []func()
}

// changeSet lists changes in a form that a checkpoint takes with no work for each. It has only the last
// change to a key that may be read, and knows its place.
type changeSet struct {
	list  []Change
	place map[string]int
	// expected spares a busy table from growing both anew for each checkpoint.
	expected int
}

func (t *table) set(key string, value []byte) {
	c := &t.changes
	if c.place == nil {
		c.place, c.list = make(map[string]int, c.expected/2), make([]Change, 0, c.expected)
	}
	if strings.HasPrefix(key, t.reread) {
		if i, changed := c.place[key]; changed {
			c.list[i].Value = value
			return
		}
		c.place[key] = len(c.list)
	}
	c.list = append(c.list, Change{key, value})
}

func (t *table) Get(key string) ([]byte, bool) {
	if value, changed := t.change(key); changed {
		return value, value != nil
	}
	return t.disk.Get(t.generation, key)
}

// change finds what the disk may not know yet of a key. A nil value is a deletion.
func (t *table) change(key string) (value []byte, changed bool) {
	for _, set := range [...]*changeSet{&t.changes, t.saving} {
		if set == nil {
			continue
		}
		if i, changed := set.place[key]; changed {
			return set.list[i].Value, true
		}
	}
	return nil, false
}

// ReadAhead implements Ordered.
func (t *table) ReadAhead(prefix, from string, bytes int, visit func(key string, value []byte)) {
	view := t.disk.View(t.generation)
	defer view.Close()
	view.Scan(max(prefix, from), func(key string, value []byte) bool {
		if !strings.HasPrefix(key, prefix) {
			return false
		}
		if _, changed := t.change(key); !changed {
			visit(key, value)
		}
		bytes -= len(key) + len(value)
		return bytes > 0
	})
}

func (t *table) Set(key string, value []byte) {
	if value == nil {
		value = []byte{}
	}
	t.set(key, value)
}

func (t *table) Delete(key string) { t.set(key, nil) }

// take starts a checkpoint, and returns its changes.
func (t *table) take() []Change {
	t.savingBytes, t.paddedBytes = t.unsavedBytes, 0
	t.saving, t.changes, t.unsavedBytes = new(t.changes), changeSet{expected: min(len(t.changes.list), maxExpectedChanges)}, 0
	return t.saving.list
}

// finish ends a checkpoint.
func (t *table) finish(checkpoint *wire.Checkpoint) {
	t.saving, t.savingBytes, t.saved = nil, 0, checkpoint
	if t.pastSaved != nil {
		t.pastSaved()
		t.pastSaved = nil
	}
}
