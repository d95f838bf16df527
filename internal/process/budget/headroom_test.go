package budget

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyALargeHeapThatFillsSlowlyGetsLessRoom(t *testing.T) {
	var h headroom
	var allocated int64
	after := func(periods int, live, each int64) (percent int) {
		for range periods {
			allocated += each
			percent = h.percent(live, allocated)
		}
		return percent
	}
	require.Equal(t, 100, after(10, largeHeap-1, 0))
	require.Equal(t, leastPercent, after(10, 200*mib, 0))
	require.Equal(t, 25, after(1, 200*mib, mib))
	require.Equal(t, 100, after(1, 200*mib, 4*mib), "a rise counts at once")
	require.Equal(t, 100, after(headroomReadings-1, 200*mib, 0), "a lull does not")
	require.Equal(t, leastPercent, after(1, 200*mib, 0))
}

func TestOnlyABusyVoterWithMemoryToSpareKeepsPagesForABurst(t *testing.T) {
	const live = 50 * mib
	for name, c := range map[string]struct {
		asked, memory, aSecond int64
		percent                int
	}{
		"a backup of a full cell": {asked: 170 * mib, memory: 8192 * mib, aSecond: 4 * mib, percent: 400},
		"of a far larger one":     {asked: 4096 * mib, memory: 65536 * mib, aSecond: 40 * mib, percent: 400},
		"no backup":               {memory: 8192 * mib, aSecond: 4 * mib},
		"on a small machine":      {asked: 170 * mib, memory: 256 * mib, aSecond: 4 * mib},
		"of an idle cell":         {asked: 170 * mib, memory: 8192 * mib, aSecond: mib / 10},
	} {
		var room headroom
		room.percent(live, c.aSecond)
		require.Equal(t, c.percent, percentFor(room.reserve(c.asked, c.memory), live), name)
	}
}
