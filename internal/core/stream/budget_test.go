package stream_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/stream"
)

func TestABudgetShrinksOnlyWhileAQueueStands(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	var budget stream.Budget
	now := time.Minute
	whole := budget.At(now, roundTrip)
	// run keeps the budget full against a cell that saves so much in a round trip, and returns the last frame's time.
	run := func(capacity int) (took time.Duration) {
		for until := now + 5*time.Second; now < until; now += 10 * time.Millisecond {
			took = max(roundTrip, roundTrip*time.Duration(budget.At(now, roundTrip))/time.Duration(capacity))
			budget.Observe(now-took, now, roundTrip)
		}
		return took
	}
	run(whole)
	require.Equal(t, whole, budget.At(now, roundTrip))
	require.Less(t, run(whole/5), 2*roundTrip)
	require.Greater(t, budget.At(now, roundTrip), whole/5, "the cell is kept busy")
	require.Equal(t, whole, budget.At(now+2*time.Second, roundTrip), "the next burst starts at full speed")
}
