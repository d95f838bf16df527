package directory_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

// The three maps of a retirement reach a node in any order.
func TestCellOfARetiredRegionIsItsSuccessorsWhateverMapsAreLate(t *testing.T) {
	const gone, heir = 2, 3
	cell := &wire.Quorum{Group: uint64(group.Cell(1, 1))}
	root := &wire.Map{Group: uint64(group.Root), Regions: []*wire.RegionEntry{
		{Name: "gone", Group: gone, State: wire.RegionEntry_RETIRED, Successor: heir}, {Name: "heir", Group: heir},
	}}
	for _, sealed := range []bool{false, true} {
		for _, adopted := range [][]*wire.Quorum{nil, {cell}} {
			groups := directory.Atlas{root, {Group: gone, Sealed: sealed, Quorums: []*wire.Quorum{cell}}, {Group: heir, Quorums: adopted}}.Groups()
			require.Equal(t, []directory.Placed{{Quorum: cell, ID: group.Cell(1, 1), Parent: heir, Region: "heir"}}, groups)
		}
	}
}
