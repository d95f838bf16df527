package lease

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

// newShuffledCell gives each of some sessions a range of keys, which it has acquired in no order. Each value is its key.
func newShuffledCell(t *testing.T, owners, each int) *testCell {
	c := newCell(t)
	for chunk := range slices.Chunk(rand.New(rand.NewPCG(1, 2)).Perm(owners*each), 64) {
		var acquires, writes []*wire.Operation
		for _, i := range chunk {
			acquires = append(acquires, acquire(uint64(1+i/each), fmt.Sprintf("h/%06d", i)))
		}
		for _, result := range c.all(acquires...) {
			writes = append(writes, write(&wire.Mutation{Key: result.Grant.Key, Fence: result.Grant.Fence, Value: []byte(result.Grant.Key)}))
		}
		c.all(writes...)
	}
	c.Save()
	return c
}

// inheritedKeys reads all of a session's grants.
func (c *testCell) inheritedKeys(session uint64) (keys []string) {
	for page := (&wire.Answer{More: true}); page.More; {
		page, _ = c.stream(&wire.StreamQuery{Session: session, After: page.Position})
		for _, grant := range page.Grants {
			require.Equal(c.t, grant.Key, string(grant.Value))
			keys = append(keys, grant.Key)
		}
	}
	return keys
}

func TestALargeBurstIsReadInRunsToItsEndWithoutReadingAhead(t *testing.T) {
	const records, heir = LargeBurst + 8*DealRecords, 3
	c := newShuffledCell(t, 2, records/2)
	c.ok(standBy(heir, records))
	c.command(&wire.Command{Expire: append(c.expiry(1), c.expiry(2)...), Deal: deal(heir)})
	require.Equal(t, DealRecords, c.Unwritten(), "the first deal gives out records")
	table := &countingTable{memoryTable: c.memory}
	c.table = table
	for c.ofEndedSessions() > 0 {
		c.command(&wire.Command{Deal: deal(heir)})
	}
	require.Len(t, c.inheritedKeys(heir), records)
	require.Less(t, table.reads, records/shortestRead)
}

func TestASweepDealsAlikeAfterARestartAndGoesBackForALaterOwner(t *testing.T) {
	const each, heir = LargeBurst/2 + DealRecords, 3
	dealt := func(restarts bool) []string {
		c := newShuffledCell(t, 2, each)
		c.ok(standBy(heir, 2*each))
		c.command(&wire.Command{Expire: c.expiry(2), Deal: deal(heir)})
		for i := 0; c.ofEndedSessions() > 0; i++ {
			command := &wire.Command{Deal: deal(heir)}
			if i == 2 {
				command.Expire = c.expiry(1)
			}
			if restarts && (i == 1 || i == 4) {
				c.restart()
			}
			c.command(command)
		}
		return c.inheritedKeys(heir)
	}
	keys := dealt(false)
	require.Len(t, keys, 2*each)
	require.Equal(t, "h/000000", keys[3*DealRecords])
	require.True(t, slices.Equal(keys, dealt(true)))
}

func TestWhatIsReadAheadOfASweepIsWhatItDealsFirst(t *testing.T) {
	const each, step = LargeBurst/2 + DealRecords, 256
	c := newShuffledCell(t, 2, each)
	c.table = &countingTable{memoryTable: c.memory}
	require.Equal(t, step, c.Preload(2, step))
	require.Zero(t, c.preloaded.bytes, "a step passes over only so many of the first owner's records")
	for range (each/sweptShare + DealRecords) / step {
		require.Equal(t, step, c.Preload(2, step))
	}
	c.command(&wire.Command{Expire: c.expiry(2)})
	first := c.sweep(DealRecords)
	require.Len(t, first, DealRecords)
	require.False(t, slices.ContainsFunc(first, func(r *record) bool { return !r.inMemory() }))
}
