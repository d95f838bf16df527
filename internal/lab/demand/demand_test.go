package demand

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSkewSharesTheWholeRateAndCapsTheHottest(t *testing.T) {
	for keys, rate := range map[int]float64{1: 7, 10: 1000, 50: 2000, 130_000: 6600} {
		skew, total := NewSkew(keys, rate), 0.0
		for rank := 1; rank <= keys; rank++ {
			total += skew.Rate(rank)
		}
		require.InEpsilon(t, rate, total, 1e-6)
		require.InDelta(t, min(rate, HottestKey), skew.Rate(1), 1e-6)
	}
}

func TestOnlyAnOpenLoopMakesUpForAFreeze(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rate, seconds, frozen = 1000, 20, 10
		count := func(catchUp time.Duration) (arrivals int) {
			ctx, stop := context.WithTimeout(t.Context(), seconds*time.Second)
			defer stop()
			for due := range VaryingArrivals(ctx, func() float64 { return rate }, catchUp) {
				require.False(t, due.After(time.Now()))
				if arrivals++; arrivals == 1 {
					time.Sleep(frozen * time.Second)
				}
			}
			return arrivals
		}
		require.InEpsilon(t, rate*seconds, count(time.Hour), 0.1)
		require.InEpsilon(t, rate*(seconds-frozen), count(time.Second), 0.1)
	})
}

func TestEachCallsOnceForEveryNumberUntilAnError(t *testing.T) {
	var sum atomic.Int64
	require.NoError(t, Each(t.Context(), 100, 7, func(i int) error { sum.Add(int64(i)); return nil }))
	require.EqualValues(t, 4950, sum.Load())
	calls, failure := 0, errors.New("failure")
	require.ErrorIs(t, Each(t.Context(), 100, 1, func(int) error { calls++; return failure }), failure)
	require.Equal(t, 1, calls)
}
