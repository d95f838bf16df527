// Package directory holds the maps of the hierarchy: which regions, sites, groups and homes exist.
//
// The root quorum and each region quorum replicate one map with the same Machine. A map changes
// only by compare-and-swap on its version, so whoever plans a change needs no lock and may retry.
// Every node keeps a copy of all maps, an Atlas, on disk and swaps newer versions with a few
// neighbours. A copy may be stale, and is only ever a hint: each group's own log decides its
// voters, and each cell decides which homes it serves. So nothing that a controller does waits for
// a directory.
package directory

import (
	"errors"
	"fmt"
	"slices"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/wire"
)

// mapKey is the one key of a directory's table. Its number is the format of the value.
const mapKey = "map/1"

// Machine is the state machine of the root quorum and of the region quorums.
type Machine struct {
	table   replica.Table
	current *wire.Map
	encoded []byte
	unsaved bool
}

// NewMachine returns an empty directory.
func NewMachine(group.ID) replica.Machine { return &Machine{} }

// Load implements replica.Machine.
func (m *Machine) Load(table replica.Table, scan replica.Scanner) error {
	*m = Machine{table: table, current: &wire.Map{}}
	return scan("", func(key string, value []byte) error {
		if key != mapKey {
			return fmt.Errorf("the directory holds %q, which this release cannot read", key)
		}
		m.encoded = slices.Clone(value)
		return m.current.UnmarshalVT(value)
	})
}

// Apply executes a wire.Change and answers with a wire.ChangeResult.
func (m *Machine) Apply(_ uint64, command []byte, _ bool) []byte {
	change := &wire.Change{}
	err := change.UnmarshalVT(command)
	var next *wire.Map
	if err == nil {
		next, err = Changed(m.current, change)
	}
	switch {
	case errors.Is(err, ErrStale):
		return wire.Encode(&wire.ChangeResult{Code: wire.ChangeResult_STALE})
	case err != nil:
		return wire.Encode(&wire.ChangeResult{Code: wire.ChangeResult_INVALID, Detail: err.Error()})
	}
	m.current, m.encoded, m.unsaved = next, wire.Encode(next), true
	return wire.Encode(&wire.ChangeResult{})
}

// Query takes a wire.Map that holds only the version that the caller has, and answers with the
// whole map, or with nothing if that is no newer.
func (m *Machine) Query(query []byte) ([]byte, bool) {
	known := &wire.Map{}
	if known.UnmarshalVT(query) == nil && known.Version >= m.current.Version {
		return nil, false
	}
	return m.encoded, true
}

// Essence implements replica.Comparable. A release puts the fields that it does not know last, so the map is encoded afresh.
func (*Machine) Essence(_ []byte, _ string, value []byte) []byte {
	saved := &wire.Map{}
	if saved.UnmarshalVT(value) != nil {
		return value
	}
	return wire.Encode(saved)
}

// Save implements replica.Machine.
func (m *Machine) Save() {
	if m.unsaved {
		m.table.Set(mapKey, m.encoded)
		m.unsaved = false
	}
}
