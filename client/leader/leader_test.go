package leader_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/kestrel/client"
	"example.com/kestrel/client/leader"
	"example.com/kestrel/kestreltest"
)

// patience only keeps a broken test from hanging.
const patience = 40 * time.Second

// election is the candidates for one key. It fails the test if two lead at once.
type election struct {
	testing.TB
	*kestreltest.Cluster
	key string
	// Each candidate takes slowness to stop, and is allowed as its options say.
	slowness time.Duration
	options  []leader.Option
	leaders  atomic.Int32
	terms    chan term
}

type term struct {
	*candidate
	ctx   context.Context
	fence client.Fence
	began time.Time
}

type candidate struct {
	*kestreltest.Machine
	// probe is a lease on the same machine, which outlasts the leader's.
	probe  *client.Lease
	stop   context.CancelFunc
	result chan error
}

func newElection(t testing.TB, cluster *kestreltest.Cluster, slowness time.Duration, options ...leader.Option) *election {
	return &election{TB: t, Cluster: cluster, key: "r0-s0/" + t.Name(), slowness: slowness, options: options, terms: make(chan term, 16)}
}

func (e *election) stand(site string) {
	ctx, stop := context.WithCancel(e.Context())
	c := &candidate{Machine: e.Machine(site), stop: stop, result: make(chan error, 1)}
	session, err := c.Open(ctx, client.Controller{Name: "probe", TTL: 6 * time.Second})
	require.NoError(e, err)
	c.probe, err = session.Acquire(ctx, e.key+"/"+site)
	require.NoError(e, err)
	go func() {
		c.result <- leader.Run(ctx, c.Client, e.key, func(ctx context.Context, fence client.Fence) {
			assert.EqualValues(e, 1, e.leaders.Add(1), "leaders at once")
			defer e.leaders.Add(-1)
			e.terms <- term{c, ctx, fence, time.Now()}
			<-ctx.Done()
			time.Sleep(e.slowness)
		}, e.options...)
	}()
}

// contested returns the first leader's term once another candidate waits.
func (e *election) contested() term {
	e.stand("r0-s0")
	first := receive(e, e.terms)
	e.stand("r1-s0")
	e.awaitQueue()
	return first
}

func (e *election) awaitQueue() {
	require.Eventually(e, func() bool {
		record, _ := e.Operator.Get(e.Context(), e.key)
		return len(record.Queue) == 1
	}, patience, 10*time.Millisecond)
}

func receive[T any](t testing.TB, from <-chan T) T {
	t.Helper()
	select {
	case value := <-from:
		return value
	case <-time.After(patience):
		t.Fatal("nothing arrived")
		panic("unreachable")
	}
}

func TestRun(t *testing.T) {
	cluster := kestreltest.Start(t)
	slow := func(t *testing.T) *election {
		return newElection(t, cluster, time.Second, leader.WithStopTime(3*time.Second))
	}
	t.Run("cut", func(t *testing.T) {
		e := slow(t)
		first := e.contested()
		first.Lose(first.probe)
		second := receive(t, e.terms)
		require.ErrorIs(t, context.Cause(first.ctx), client.ErrDoubt)
		require.NotSame(t, first.candidate, second.candidate)
		require.Greater(t, second.fence, first.fence)

		second.stop()
		require.NoError(t, receive(t, second.result))
		require.Same(t, first.candidate, receive(t, e.terms).candidate)
	})
	t.Run("doubt", func(t *testing.T) {
		e := slow(t)
		first := e.contested()
		resume := first.Doubt(first.probe)
		require.Error(t, first.ctx.Err())
		resume()
		require.Equal(t, first.fence, receive(t, e.terms).fence)
	})
	t.Run("recall", func(t *testing.T) {
		e := slow(t)
		first := e.contested()
		require.NoError(t, cluster.Operator.Revoke(t.Context(), e.key, false))
		require.NotSame(t, first.candidate, receive(t, e.terms).candidate)
		e.awaitQueue()
	})
	t.Run("return", func(t *testing.T) {
		calls := 0
		require.NoError(t, leader.Run(t.Context(), cluster.Operator, "r0-s0/once", func(context.Context, client.Fence) { calls++ }))
		require.Equal(t, 1, calls)
		cluster.AwaitOwner("r0-s0/once", "")
	})
	t.Run("overrun", func(t *testing.T) {
		machine := cluster.Machine("r0-s0")
		require.ErrorIs(t, leader.Run(t.Context(), machine.Client, "r0-s0/stuck", func(context.Context, client.Fence) {
			machine.Crash()
			<-t.Context().Done()
		}), leader.ErrOverran)
	})
	t.Run("bad-input", func(t *testing.T) {
		never := func(context.Context, client.Fence) { t.Error("it led") }
		require.ErrorIs(t, leader.Run(t.Context(), cluster.Operator, "no-such-home/key", never), client.ErrInvalid)
		require.ErrorIs(t, leader.Run(t.Context(), cluster.Operator, "r0-s0/key", never, leader.WithStopTime(time.Minute)), client.ErrInvalid)
		require.ErrorIs(t, leader.Run(t.Context(), cluster.Machine("r0-s0", "r1-s0/").Client, "r0-s0/key", never), client.ErrDenied)
	})
}

// BenchmarkCut reports the time from cutting a leader off until the next one's function starts, with the defaults.
func BenchmarkCut(b *testing.B) {
	e := newElection(b, kestreltest.Start(b), 400*time.Millisecond)
	var total, longest time.Duration
	for b.Loop() {
		e.key += "+"
		first := e.contested()
		cut := time.Now()
		first.Lose(first.probe)
		second := receive(b, e.terms)
		total += second.began.Sub(cut)
		longest = max(longest, second.began.Sub(cut))
		for _, each := range []term{first, second} {
			each.stop()
			require.NoError(b, receive(b, each.result))
		}
	}
	b.ReportMetric(total.Seconds()/float64(b.N), "mean-s")
	b.ReportMetric(longest.Seconds(), "longest-s")
}
