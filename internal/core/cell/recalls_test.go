package cell

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/lease"
)

// widestRecall drains some sessions for 5 s. Their recalls take 200 ms, and each ends no more than so many a second.
// It returns the most that each had open.
func widestRecall(short bool, rates ...int) []int {
	const period = 100 * time.Millisecond
	var pace recallPace
	open, fresh, most := make([]int, len(rates)), make([]int, len(rates)), make([]int, len(rates))
	for now := period; now < 5*time.Second; now += period {
		pace.begin(now, short)
		for i, rate := range rates {
			open[i] -= min(open[i]-fresh[i], rate/10)
			fresh[i] = max(pace.Limit(lease.SessionID(i))-open[i], 0)
			pace.Planned(lease.SessionID(i), open[i], fresh[i])
			open[i] += fresh[i]
			most[i] = max(most[i], open[i])
		}
	}
	return most
}

func TestRecallsKeepToThePaceOfTheirControllers(t *testing.T) {
	const quick, slow = 100_000, 100
	require.Equal(t, []int{mostRecalls}, widestRecall(false, quick))
	require.Equal(t, []int{mostRecalls / 2, leastRecalls}, widestRecall(false, quick, slow))
	require.Equal(t, []int{leastRecalls}, widestRecall(true, quick))
}
