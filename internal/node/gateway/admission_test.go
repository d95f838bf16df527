package gateway

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/lab/bubble"
)

const testRoom, testCost = 12 << 20, 1 << 20

func fill(r *writeMemory, owner string) {
	for r.Take(owner, testCost) {
		continue
	}
}

func TestStreamsOfOneIdentityTakeTurnsAtAFullShare(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newWriteMemory(testRoom)
		p := &pipeline{server: &Server{memory: r}}
		share := r.join("greedy")
		fill(r, share.owner)
		var served [3]int
		var streams sync.WaitGroup
		for i := range served {
			streams.Go(func() {
				for r.await(t.Context(), share, testCost) {
					served[i]++
				}
			})
		}
		// The cell is slow, but saves something well within each stallAfter.
		for range 30 {
			time.Sleep(stallAfter / 3)
			p.settle([]chargedResult{{&kestrelv1.OperationResult{}, charge{account: &account{writeShare: share}, bytes: testCost, pooled: true}}})
		}
		streams.Wait()
		require.Equal(t, [3]int{10, 10, 10}, served)
	})
}

func TestAStalledCellIsRefusedAtOnceAndLeavesRoomForOthers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newWriteMemory(testRoom)
		dead, healthy := r.join("dead"), r.join("healthy")
		fill(r, dead.owner)
		require.False(t, r.await(t.Context(), dead, testCost))
		stalled := time.Now()
		require.False(t, r.await(t.Context(), dead, testCost))
		require.True(t, r.await(t.Context(), healthy, testCost))
		require.Zero(t, time.Since(stalled))
	})
}
