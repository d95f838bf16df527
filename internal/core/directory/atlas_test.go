package directory_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/config/topology/topologytest"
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

func TestTheRootListsEveryFirstCellInAFewBytes(t *testing.T) {
	fleet := topologytest.Fleet(slices.Repeat([]int{200}, 15), func(a, b int) time.Duration { return time.Duration(b-a) * 20 * time.Millisecond })
	fleet.Settings.SitesPerCell = 5
	atlas := directory.Atlas(directory.Founding(fleet))
	require.Len(t, atlas.Root().Cells, 600)
	require.Len(t, atlas.Cells(), 600)
	require.Empty(t, atlas.Unmapped())
	require.Len(t, atlas[:len(atlas)-1].Unmapped(), 40, "the last region's map is missing")
	list := &wire.Map{Cells: atlas.Root().Cells}
	require.Less(t, list.SizeVT(), 2000)
	t.Logf("%d of %d bytes", list.SizeVT(), atlas.Root().SizeVT())
}
