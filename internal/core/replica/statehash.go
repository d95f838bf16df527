package replica

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"example.com/kestrel/internal/wire"
)

// To hash a key takes about as long as to hash this many bytes of a value.
const keyHashBytes = 256

// Comparable is a Machine whose saved bytes may differ between replicas that are alike, since different releases saved them.
type Comparable interface {
	// Essence returns what all of them have in common of a saved value, or nothing if the key does not count. It may use
	// the scratch space. It must not read the machine's state, and may change its results only with a new Format.
	Essence(scratch []byte, key string, value []byte) []byte
}

// stateHash hashes the state as of one entry, a slice at a time, while the replica goes on.
//
// That state is a view of the disk with the unsaved changes laid over it. The hash is the sum of one for each key, so the
// order does not matter: the changes go first, newest first, and then the keys of the view that none of them has replaced.
// Replicas therefore get the same hash wherever their checkpoints are.
type stateHash struct {
	machine Machine
	view    View
	changes []Change
	changed map[string]struct{}
	// from is the view's next key.
	from    string
	sum     uint64
	digest  xxhash.Digest
	scratch []byte
}

// newStateHash pins a state. The machine must have saved it to the table.
func newStateHash(machine Machine, t *table, membership *wire.Membership) *stateHash {
	h := &stateHash{machine: machine, view: t.disk.View(t.generation), changed: map[string]struct{}{}, scratch: make([]byte, 0, keyHashBytes)}
	var saving []Change
	if t.saving != nil {
		// Whether the view has these yet makes no difference.
		saving = t.saving.list
	}
	h.changes = slices.Concat(saving, t.changes.list)
	var members []byte
	for _, ids := range [...][]uint64{membership.Voters, membership.Outgoing, membership.Learners} {
		members = binary.AppendUvarint(members, uint64(len(ids)))
		for _, id := range slices.Sorted(slices.Values(ids)) {
			members = binary.AppendUvarint(members, id)
		}
	}
	h.sum = xxhash.Sum64(members)
	return h
}

// step hashes about so many more bytes. It returns the hash once that is complete, and zero until then.
func (h *stateHash) step(bytes int) uint64 {
	for len(h.changes) > 0 {
		if bytes <= 0 {
			return 0
		}
		last := len(h.changes) - 1
		change := h.changes[last]
		h.changes[last], h.changes = Change{}, h.changes[:last]
		bytes -= keyHashBytes + len(change.Value)
		if _, replaced := h.changed[change.Key]; !replaced {
			h.changed[change.Key] = struct{}{}
			h.add(change.Key, change.Value)
		}
	}
	h.changes = nil
	complete := true
	h.view.Scan(h.from, func(key string, value []byte) bool {
		if bytes <= 0 {
			h.from, complete = key, false
			return false
		}
		bytes -= keyHashBytes + len(value)
		if _, replaced := h.changed[key]; !replaced {
			h.add(key, value)
		}
		return true
	})
	if !complete {
		return 0
	}
	return h.sum | 1
}

// add takes a deleted key and an empty one for the same.
func (h *stateHash) add(key string, value []byte) {
	if machine, ok := h.machine.(Comparable); ok && len(value) > 0 {
		value = machine.Essence(h.scratch, key, value)
	}
	if len(value) == 0 {
		return
	}
	h.digest.ResetWithSeed(xxhash.Sum64String(key))
	_, _ = h.digest.Write(value) // It never fails.
	h.sum += h.digest.Sum64()
}
