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
