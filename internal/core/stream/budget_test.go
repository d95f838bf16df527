package stream_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/stream"
)

func TestABudgetFollowsWhatTheCellGetsDone(t *testing.T) {
	const roundTrip, whole = 125 * time.Millisecond, 16 << 20
	var budget stream.Budget
	now := time.Minute
	first := budget.At(now, roundTrip)
	// run keeps the budget full against a cell that saves so much in a round trip, and returns the longest and the last frame's time.
	run := func(capacity int) (longest, took time.Duration) {
		for until := now + 5*time.Second; now < until; now += 10 * time.Millisecond {
			took = max(roundTrip, roundTrip*time.Duration(budget.At(now, roundTrip))/time.Duration(capacity))
			longest = max(longest, took)
			budget.Observe(0, true, now-took, now, roundTrip)
		}
		return longest, took
	}
	longest, _ := run(whole / 8)
	require.Less(t, longest, roundTrip*3/2, "a flood builds no queue as it begins")
	run(whole)
	require.Equal(t, whole, budget.At(now, roundTrip))
	_, took := run(whole / 5)
	require.Less(t, took, roundTrip*5/4)
	require.Greater(t, budget.At(now, roundTrip), whole/5, "the cell is kept busy")
	run(1)
	require.Greater(t, budget.At(now, roundTrip), whole/32, "a delay that credit does not cure stops nobody")
	require.Equal(t, first, budget.At(now+2*time.Second, roundTrip), "the cut ends with the flood")
}
