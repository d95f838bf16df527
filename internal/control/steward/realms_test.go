package steward

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

// The realm's regions are the farthest from each other, and more regions lie between than a steward probes for other cells.
func TestARealmsCellsAreFoundedAndRepairedInsideIt(t *testing.T) {
	regions := topologytest.Fleet(slices.Repeat([]int{2}, 12), func(a, b int) time.Duration { return time.Duration(10*max(a-b, b-a)) * time.Millisecond }).Regions
	for _, i := range []int{0, 9, 10, 11} {
		regions[i].Realm = "eu"
	}
	f := newFleet(t, topology.New(regions))
	f.commit(group.Root, &wire.Change{Homes: []*wire.HomeEntry{{Name: "people", Group: uint64(group.Region(1)), Realm: "eu"}}})
	f.run(time.Minute)
	cell := group.ID(f.atlas.Homes()["people"].GetGroup())
	require.Equal(t, "eu", f.atlas.Quorum(cell).GetRealm())
	require.Len(t, f.atlas.CellRealms(), 4)

	f.stopRegion("r0")
	f.run(3 * time.Minute)
	require.Len(t, f.able(cell), 5)
	require.Subset(t, []string{"r9", "r10", "r11"}, f.regions(cell))
	require.Equal(t, "eu", f.atlas.Quorum(cell).Realm)

	// A region with one voter is lost, and the others have two each already.
	last := f.regions(cell)[4]
	f.stopRegion(last)
	f.run(3 * time.Minute)
	require.Len(t, f.able(cell), 4)
	require.Subset(t, []string{"r0", "r9", "r10", "r11"}, f.regions(cell))
	require.Equal(t, "eu", directory.Home(f.atlas.Root(), "people").Realm)
}
