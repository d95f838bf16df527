package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAStandingQueueHoldsOperationsBack(t *testing.T) {
	const quick, slow = 80 * time.Millisecond, 100 * time.Millisecond
	for name, test := range map[string]struct {
		took              []time.Duration
		inFlight, waiting int
		want              time.Duration
	}{
		"a far cell":         {[]time.Duration{slow, slow, slow, slow}, 1, 1, 0},
		"lost packets":       {[]time.Duration{quick, time.Second, time.Second}, 1, 1, 0},
		"a queue":            {[]time.Duration{quick, slow, slow, slow}, 1, 1, gapPerDelay * (slow - quick - ordinaryDelay)},
		"a long queue":       {[]time.Duration{quick, time.Second, time.Second, time.Second}, 1, 1, maxGap},
		"a queue that ended": {[]time.Duration{quick, slow, slow, slow, quick}, 1, 1, 0},
		"nothing in flight":  {[]time.Duration{quick, slow, slow, slow}, 0, 1, 0},
		"a full message":     {[]time.Duration{quick, slow, slow, slow}, 1, fullOperations, 0},
	} {
		t.Run(name, func(t *testing.T) {
			p, now, cell := pipeline{sent: map[uint64]*operation{}}, time.Now(), quickest{}
			for _, took := range test.took {
				now = now.Add(took)
				p.pace.observe(now.Add(-took), cell.delay(took, now))
			}
			for tag := range test.inFlight {
				p.sent[uint64(tag)] = &operation{}
			}
			for range test.waiting {
				p.enqueue(&operation{})
			}
			p.pace.sentAt = now
			require.Equal(t, test.want, p.hold(now))
		})
	}
}

func TestALeaderThatMovesAwayIsNoQueueForLong(t *testing.T) {
	cell, now := quickest{}, time.Now()
	cell.delay(time.Millisecond, now)
	require.Positive(t, cell.delay(time.Second, now.Add(quickestLasts+1)))
	require.Zero(t, cell.delay(time.Second, now.Add(2*quickestLasts+2)))
}
