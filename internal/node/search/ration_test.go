package search

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/strain"
)

func TestAPunctualNodeShedsSearchOnlyForALeaderThatMayShareItsFullMachine(t *testing.T) {
	behind := false
	s := &Service{Behind: func() bool { return behind }}
	require.Zero(t, s.strainedCost(strain.Reading{Full: true}))
	require.Positive(t, s.strainedCost(strain.Reading{Starved: true, Longest: time.Second}))
	behind = true
	require.Zero(t, s.strainedCost(strain.Reading{}))
	require.Equal(t, mostRations, s.strainedCost(strain.Reading{Full: true}))
}

func TestQueriesOutwaitABriefShortageAndLeaveOneByOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := postponed{head: make(chan struct{}, 1)}
		over := time.Now().Add(2900 * time.Millisecond)
		left := make(chan time.Time, 5)
		for range cap(left) {
			go func() {
				if queue.await(t.Context(), func() bool { return time.Now().After(over) }) == nil {
					left <- time.Now()
				}
			}()
		}
		last := <-left
		require.WithinRange(t, last, over, over.Add(postponedStep))
		for range cap(left) - 1 {
			next := <-left
			require.Equal(t, postponedStep, next.Sub(last))
			last = next
		}
	})
}

func TestALongShortageRefusesAFloodAtOnceAndTheRestInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := postponed{head: make(chan struct{}, 1)}
		var refused atomic.Int32
		var queries sync.WaitGroup
		began := time.Now()
		for range 100 {
			queries.Go(func() {
				if queue.await(t.Context(), func() bool { return false }) != nil {
					refused.Add(1)
				}
			})
		}
		synctest.Wait()
		require.EqualValues(t, 100-mostPostponed, refused.Load())
		queries.Wait()
		require.EqualValues(t, 100, refused.Load())
		require.Equal(t, longestPostponed, time.Since(began))
		require.NoError(t, queue.await(t.Context(), func() bool { return true }))
	})
}
