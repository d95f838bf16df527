package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/replica"
)

func TestEachEraRaisesTheFencesOnce(t *testing.T) {
	c := newCell(t)
	c.SetFormat(replica.Format060)
	c.SetEra(1, 0)
	require.EqualValues(t, 1, c.take(1, "h/a"))
	c.SetFormat(replica.Format070)
	c.SetEra(1, 0)
	require.EqualValues(t, eraStep+2, c.take(1, "h/b"))
	c.restart()
	c.SetEra(1, 0)
	require.EqualValues(t, eraStep+3, c.take(1, "h/c"))
	c.SetEra(1<<20, 0)
	require.Less(t, c.take(1, "h/d"), uint64(1)<<GenerationShift)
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
