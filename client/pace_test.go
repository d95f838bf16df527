package client

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAStandingQueueHoldsOperationsBack(t *testing.T) {
	const quick, slow, period = 80 * time.Millisecond, 100 * time.Millisecond, 50 * time.Millisecond
	// after is one quick write, and then one that took so long in each period of a span.
	after := func(span, took time.Duration) []time.Duration {
		return append([]time.Duration{quick}, slices.Repeat([]time.Duration{took}, int(span/period))...)
	}
	queue := after(time.Second, slow)
	for name, test := range map[string]struct {
		took              []time.Duration
		inFlight, waiting int
		want              time.Duration
	}{
		"a far cell":               {queue[1:], 1, 1, 0},
		"a lost packet":            {after(queueStands, time.Second), 1, 1, 0},
		"a queue":                  {queue, 1, 1, gapPerDelay * (slow - quick - ordinaryDelay)},
		"a long queue":             {after(time.Second, time.Second), 1, 1, maxGap},
		"a queue that ended":       {append(slices.Clone(queue), quick), 1, 1, 0},
		"a leader that moved away": {after(2*quickestLasts+time.Second, time.Second), 1, 1, 0},
		"nothing in flight":        {queue, 0, 1, 0},
		"a full message":           {queue, 1, fullOperations, 0},
	} {
		t.Run(name, func(t *testing.T) {
			p, now, quickest := pipeline{sent: map[uint64]*operation{}}, time.Now(), least{}
			for _, took := range test.took {
				now = now.Add(period)
				p.pace.observe(took, &quickest, now)
			}
			for tag := range test.inFlight {
				p.sent[uint64(tag)] = &operation{}
			}
			for range test.waiting {
				p.enqueue(&operation{deadline: now.Add(time.Minute)})
			}
			p.pace.sentAt = now
			require.Equal(t, test.want, p.hold(now))
		})
	}
}

func TestAnOperationIsNotHeldTowardsItsDeadline(t *testing.T) {
	now := time.Now()
	p := pipeline{sent: map[uint64]*operation{1: {}}, pace: pace{gap: maxGap, sentAt: now}}
	p.enqueue(&operation{deadline: now.Add(time.Minute)})
	require.Equal(t, maxGap, p.hold(now))
	p.enqueue(&operation{deadline: now.Add(maxGap)})
	require.Zero(t, p.hold(now))
}
