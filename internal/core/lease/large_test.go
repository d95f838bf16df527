package lease

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

func largeCell(t require.TestingT, records int) *testCell {
	c := newCell(t)
	for i := range records {
		c.take(uint64(1+i%20), fmt.Sprintf("h/%07d", i))
	}
	return c
}

func TestLargeHomeIsSavedAndDroppedInSteps(t *testing.T) {
	const records = 2*stepRecords + 5
	c, target := largeCell(t, records), emptyCell(t)
	require.True(t, c.SaveSome())
	// A record that has been saved changes again before the checkpoint.
	first, last := "h/0000000", fmt.Sprintf("h/%07d", records-1)
	require.Contains(t, c.memory, recordPrefix+first)
	for _, key := range []string{first, last} {
		c.ok(write(&wire.Mutation{Key: key, Fence: c.read(key).Fence, Value: []byte("late")}))
	}
	require.True(t, c.SaveSome())
	require.False(t, c.SaveSome())
	c.restart()
	require.Equal(t, "late", string(c.read(first).Value))
	require.Equal(t, "late", string(c.read(last).Value))
	require.Len(t, c.allRecords(), records)

	c.moveTo(target, 1)
	c.restart()
	require.Len(t, c.allRecords(), records-stepRecords)
	c.expect(wire.Code_WRONG_CELL, acquire(1, last))
	listed, _ := c.ask(&wire.Query{Kind: &wire.Query_List{List: &wire.ListQuery{}}})
	require.Empty(t, listed.Records)
	require.EqualValues(t, 5, c.ok(moveStep(wire.MoveStep_FINISH, 1, nil)).Home.Records)

	// The home comes back before the last of its old records are gone.
	target.ok(write(&wire.Mutation{Key: last, Fence: target.read(last).Fence, Delete: true}))
	target.moveTo(c, 2)
	require.Len(t, c.allRecords(), records-1)
	c.ok(moveStep(wire.MoveStep_FINISH, 1, nil))
	require.Len(t, c.allRecords(), records-1, "a late step of the first move")
}

// BenchmarkFreezeAndThaw times the two steps that still visit every record of a home.
func BenchmarkFreezeAndThaw(b *testing.B) {
	for _, records := range []int{65_000, 650_000} {
		b.Run(fmt.Sprint(records), func(b *testing.B) {
			c := largeCell(b, records)
			for epoch := uint64(1); b.Loop(); epoch++ {
				c.ok(moveStep(wire.MoveStep_FREEZE, epoch, nil))
				c.ok(moveStep(wire.MoveStep_THAW, epoch, nil))
			}
		})
	}
}
