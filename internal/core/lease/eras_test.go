package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/wire"
)

func TestEachEraRaisesTheFencesOnce(t *testing.T) {
	c := newCell(t)
	c.SetFormat(replica.Format060)
	c.SetEra(1, 0)
	require.EqualValues(t, 1, c.take(1, "h/a"))
	c.SetFormat(replica.Format070)
	c.ok(release(1, &wire.Release{Key: "h/a", Fence: 1}))
	c.SetEra(1, 0)
	require.EqualValues(t, eraStep+2, c.take(1, "h/b"))
	c.restart()
	c.SetEra(1, 0)
	require.EqualValues(t, eraStep+3, c.take(1, "h/c"))
	c.SetEra(1<<20, 0)
	require.Less(t, c.take(1, "h/d"), uint64(1)<<GenerationShift)
}

func TestAnEraEndsEveryEarlierLeaseAndWaitsForItsOwner(t *testing.T) {
	c := newCell(t)
	first := c.ok(acquire(1, "h/a"))
	old := first.Grant.Fence
	c.expect(wire.Code_QUEUED, acquire(2, "h/a"))
	c.SetEra(1, 0)
	c.expect(wire.Code_FENCED, write(&wire.Mutation{Key: "h/a", Fence: old}))
	c.restart()
	c.SetEra(1, 0)
	c.expect(wire.Code_FENCED, write(&wire.Mutation{Key: "h/a", Fence: old}))
	require.Equal(t, "b@site", c.read("h/a").Owner)

	const readInLostEntries = 1000
	told, _ := c.streamed(1, first.Attachment, readInLostEntries)
	require.Len(t, told.Grants, 2)
	require.Equal(t, wire.Grant_REVOKED, told.Grants[0].Kind)
	require.Equal(t, old, told.Grants[0].Fence)
	require.True(t, told.Grants[1].Repeated)
	c.ok(release(1, &wire.Release{Key: "h/a", Fence: told.Grants[1].Fence, ToPool: true}))
	require.Equal(t, "c@site", c.read("h/a").Owner)
}

// The lost entries may have thawed the home, and ended its leases.
func TestAnEraEndsTheLeasesOfAFrozenHome(t *testing.T) {
	c := newCell(t)
	old := c.take(1, "h/a")
	c.ok(moveStep(wire.MoveStep_FREEZE, 1, nil))
	c.restart()
	c.SetEra(1, 0)
	c.all()
	c.restart()
	c.ok(moveStep(wire.MoveStep_THAW, 1, nil))
	c.expect(wire.Code_FENCED, write(&wire.Mutation{Key: "h/a", Fence: old}))
}

func TestACancelUndoesAnAcquireFromAnEarlierEra(t *testing.T) {
	c := newCell(t)
	granted := c.ok(acquire(1, "h/a")).Grant
	c.SetEra(1, 0)
	c.ok(cancel(1, "h/a", granted.Acquire))
	require.Empty(t, c.read("h/a").Owner)
}

// vouched is a cell that has begun an era at each of some minutes of one day, knowing of no other cell.
func vouched(t *testing.T, minutes ...int) *State {
	c := newCell(t)
	for i, minute := range minutes {
		c.SetWallTime(time.Date(2027, time.March, 1, 0, minute, 0, 0, time.UTC).UnixMilli())
		c.SetEra(uint64(i+1), 0)
	}
	return c.State
}

func TestAVouchPassesAnEarlierOneThatItKnowsNothingOf(t *testing.T) {
	const grants = 100_000
	require.Greater(t, vouched(t, 2).HighestFence(), vouched(t, 1).HighestFence()+grants)
	require.Greater(t, vouched(t, 0, 2).HighestFence(), vouched(t, 0, 1).HighestFence()+grants)
}

func TestAnEraPassesTheFencesOfOtherCellsWithoutADate(t *testing.T) {
	const restored = 3<<GenerationShift + DatedFences
	c := newCell(t)
	c.SetEra(1, restored)
	require.EqualValues(t, restored+eraStep+1, c.take(1, "h/a"))
}

// A known issue, if a home came from that cell in the lost entries, and none of its replicas answers.
func TestAVouchStillStaysBelowAnUnseenCellThatIsAheadOfTheDate(t *testing.T) {
	require.Less(t, vouched(t, 2).HighestFence(), vouched(t, 0, 1).HighestFence())
}

// A known issue. The lost entries may have held the same arrival, and the end of its leases.
func TestAHomeThatArrivesAgainAfterAVouchStillHasItsOldFences(t *testing.T) {
	source, target := newCell(t), emptyCell(t)
	old := source.take(1, "h/a")
	target.SetEra(1, 0)
	source.moveTo(target, 1)
	target.ok(write(&wire.Mutation{Key: "h/a", Fence: old}))
}
