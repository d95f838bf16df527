package lease

import (
	"fmt"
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
