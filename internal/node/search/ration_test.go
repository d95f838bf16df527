package search

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/strain"
	"example.com/kestrel/internal/wire/searchwire"
)

func TestAPunctualNodeRationsSearchOnlyForALeaderThatMayShareItsFullMachine(t *testing.T) {
	behind := false
	s := &Service{Behind: func() bool { return behind }}
	require.False(t, s.short(strain.Reading{Full: true}))
	require.True(t, s.short(strain.Reading{Starved: true, Longest: time.Second}))
	behind = true
	require.False(t, s.short(strain.Reading{}))
	require.True(t, s.short(strain.Reading{Full: true}))
}

func TestSearchYieldsOnlyWhileWritesWaitAndNoNeighbourHasTime(t *testing.T) {
	for state, served := range map[[2]bool]int{{false, false}: 100, {true, false}: 100, {false, true}: 100, {true, true}: 10} {
		synctest.Test(t, func(t *testing.T) {
			s := &Service{Behind: func() bool { return state[0] }, Shared: func() bool { return state[1] }}
			s.rations, s.postponed = newFairRate(rationsPerSecond, mostRations), newPostponed(s.unstrained)
			var count atomic.Int32
			var queries sync.WaitGroup
			for range 100 {
				queries.Go(func() {
					if s.ration(t.Context()) == nil {
						count.Add(1)
					}
				})
				time.Sleep(100 * time.Millisecond)
			}
			queries.Wait()
			require.InDelta(t, served, count.Load(), 1, "behind and shared: %v", state)
		})
	}
}

// askAt has a node that rations every query asked at a steady rate for a minute. It returns the refusals and the longest wait.
func askAt(t *testing.T, perSecond int) (refused int, longest time.Duration) {
	s := &Service{rations: newFairRate(rationsPerSecond, mostRations)}
	s.postponed = newPostponed(s.unstrained)
	s.strain.Store(math.Float64bits(1))
	var mu sync.Mutex
	var queries sync.WaitGroup
	for range 60 * perSecond {
		queries.Go(func() {
			began := time.Now()
			err := s.ration(t.Context())
			mu.Lock()
			defer mu.Unlock()
			if longest = max(longest, time.Since(began)); err != nil {
				refused++
			}
		})
		time.Sleep(time.Second / time.Duration(perSecond))
	}
	queries.Wait()
	return refused, longest
}

func TestALastingShortageRefusesOnlyWhatTheRationsCannotServeInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		refused, longest := askAt(t, rationsPerSecond-1)
		require.Zero(t, refused)
		require.Zero(t, longest)
		refused, _ = askAt(t, rationsPerSecond+2)
		require.Zero(t, refused)
		refused, longest = askAt(t, 5*rationsPerSecond)
		require.InEpsilon(t, 60*4*rationsPerSecond, refused, .1)
		require.LessOrEqual(t, longest, longestPostponed)
	})
}

func TestQueriesOutwaitABriefShortageAndLeaveOneByOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newPostponed(never)
		over := time.Now().Add(2900 * time.Millisecond)
		left := make(chan time.Time, 5)
		for range cap(left) {
			go func() {
				if queue.await(t.Context(), "a", func() bool { return time.Now().After(over) }) == nil {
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
		queue := newPostponed(never)
		var refused atomic.Int32
		var queries sync.WaitGroup
		began := time.Now()
		for range 2 * mostPostponed {
			queries.Go(func() {
				if queue.await(t.Context(), "a", func() bool { return false }) != nil {
					refused.Add(1)
				}
			})
		}
		synctest.Wait()
		require.EqualValues(t, mostPostponed, refused.Load())
		queries.Wait()
		require.EqualValues(t, 2*mostPostponed, refused.Load())
		require.Equal(t, longestPostponed, time.Since(began))
		require.NoError(t, queue.await(t.Context(), "a", func() bool { return true }))
	})
}

func never() bool { return false }

func TestAFloodLeavesAnotherIdentityItsTurnsInAShortage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, rations := newPostponed(never), newFairRate(rationsPerSecond, mostRations)
		flooding, stop := context.WithCancel(t.Context())
		ask := func(identity string) error {
			return queue.await(flooding, identity, func() bool { return rations.allow(identity, mostRations, time.Now()) })
		}
		var flood sync.WaitGroup
		defer flood.Wait()
		defer stop()
		for range 3 * mostPostponed {
			flood.Go(func() {
				for flooding.Err() == nil {
					_ = ask("greedy")
					time.Sleep(30 * time.Millisecond)
				}
			})
		}
		for range 10 {
			time.Sleep(250 * time.Millisecond)
			require.NoError(t, ask("polite"))
		}
	})
}

func TestNoQueryIsRefusedOnceTheShortageHasPassed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		over := time.Now().Add(longestPostponed / 2)
		passed := func() bool { return time.Now().After(over) }
		queue := newPostponed(passed)
		outcomes := make(chan error, mostPostponed)
		for range mostPostponed {
			go func() { outcomes <- queue.await(t.Context(), "a", passed) }()
		}
		for range mostPostponed {
			require.NoError(t, <-outcomes)
		}
		require.Empty(t, queue.lines)
	})
}

func TestAFloodQueuesApartAndIsShedFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Service{modestRate: newFairRate(rationsPerSecond, mostRations), queries: make(chan event, queueLength), bulk: make(chan event, queueLength)}
		require.True(t, s.sheds(&searchwire.Request{}, 2*maxQueueDelay))
		for range queueLength {
			s.queueFor("greedy") <- event{}
		}
		require.Len(t, s.queries, mostRations)
		s.queueFor("polite") <- event{}
		require.Len(t, s.queries, mostRations+1)
		require.False(t, s.sheds(&searchwire.Request{}, 2*maxQueueDelay))
		require.True(t, s.sheds(&searchwire.Request{Bulk: true}, 2*maxQueueDelay))
	})
}

func TestAStalledMemberServesItsOwnFewQueriesBehindOthersPulls(t *testing.T) {
	s := &Service{queries: make(chan event, queueLength), bulk: make(chan event, queueLength)}
	for range queueLength - 1 {
		s.queries <- event{message: &searchwire.Message{Request: &searchwire.Request{}}}
	}
	s.enqueue(s.queries)
	require.False(t, s.backlogged(s.queries, 2*time.Second))
}
