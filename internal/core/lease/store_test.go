package lease

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

func (c *testCell) deleteRecord(key string) {
	c.ok(write(&wire.Mutation{Key: key, Fence: c.read(key).Fence, Delete: true}))
}

func TestKeysWithOneHashAreKeptApart(t *testing.T) {
	var first, second string
	for seen := map[uint32]string{}; first == ""; seen[keyHash(second)] = second {
		second = fmt.Sprint("h/", len(seen))
		first = seen[keyHash(second)]
	}
	for _, keys := range [][2]string{{first, second}, {second, first}} {
		gone, kept := keys[0], keys[1]
		c := newCell(t)
		fences := map[string]uint64{first: c.take(1, first), second: c.take(2, second)}
		c.deleteRecord(gone)
		require.Nil(t, c.records.find(gone))
		require.Equal(t, fences[kept], c.read(kept).Fence)

		again := c.take(3, gone)
		c.deleteRecord(kept)
		require.Nil(t, c.records.find(kept))
		require.Equal(t, again, c.read(gone).Fence)
	}
}

func TestSlabsAreUsedAgainAndGivenBack(t *testing.T) {
	require.EqualValues(t, 32<<10, unsafe.Sizeof([slabRecords]record{}), "a field that most records lack belongs in the traits")
	c := largeCell(t, 3*slabRecords)
	for i := range slabRecords + 1 {
		c.deleteRecord(fmt.Sprintf("h/%07d", i))
	}
	c.Save()
	require.Nil(t, c.records.slabs[0].records)
	for i := range slabRecords + 1 {
		key := fmt.Sprint("h/new", i)
		c.take(1, key)
		require.Zero(t, c.read(key).Version)
	}
	require.Len(t, c.records.slabs, 3)
	require.Len(t, c.allRecords(), 3*slabRecords)
	require.Zero(t, c.records.private)
}

// A cell of up to mostChecked records has its indexes checked after each command of every test.
const mostChecked = 16

// checkIndexes compares them with the records. One that kept a removed record would later name whichever took its slot.
func (c *testCell) checkIndexes() {
	owed, private, kept, listed := newOwedLots(), 0, 0, 0
	for _, r := range c.allRecords() {
		owed.add(r)
		if !r.shared {
			private++
		}
		if r.inMemory() {
			kept++
		}
		if r.held() {
			require.True(c.t, r.owner.records.Has(r), r.key)
			listed++
		}
	}
	for _, i := range c.records.removed {
		if !c.records.at(i).shared {
			private++
		}
	}
	requireSameLots(c.t, owed, c.owedLots)
	require.Equal(c.t, private, c.records.private)
	require.Equal(c.t, kept, c.values.list.len()-len(c.values.free))
	present := func(r *record) bool {
		require.Same(c.t, r, c.records.find(r.key))
		return true
	}
	for _, session := range slices.Concat(c.attached, c.ended) {
		session.records.Ascend(present)
		c.checkCounts(session)
		for _, set := range []map[*record]struct{}{session.waits, session.unanswered, session.unheard} {
			maps.Keys(set)(present)
		}
		if !session.ended {
			listed -= session.records.Len()
		}
	}
	require.Zero(c.t, listed)
	for _, displaced := range c.displaced {
		displaced.Ascend(present)
	}
	for _, p := range c.pools {
		p.orphans.Ascend(present)
	}
	c.contested.Ascend(present)
}

func requireSameLots(t require.TestingT, want, got owedLots) {
	require.Len(t, got.first, len(want.first))
	require.Len(t, got.more, len(want.more))
	for acquire := range want.first {
		require.ElementsMatch(t, want.of(acquire), got.of(acquire))
	}
}
