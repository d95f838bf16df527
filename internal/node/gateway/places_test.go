package gateway_test

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/net/auth"
)

// queued is a call of the library that waits for "east/a".
type queued struct {
	giveUp context.CancelFunc
	done   chan struct{}
	lease  *client.Lease
	err    error
}

func (q *queued) outcome() (*client.Lease, error) {
	<-q.done
	return q.lease, q.err
}

// enqueue starts a call, and returns once the record's queue has so many places.
func (c *cluster) enqueue(places int, call func(context.Context) (*client.Lease, error)) *queued {
	ctx, giveUp := context.WithCancel(c.ctx)
	q := &queued{giveUp: giveUp, done: make(chan struct{})}
	go func() {
		defer close(q.done)
		q.lease, q.err = call(ctx)
	}()
	api := c.api("r0-s0", auth.Anyone)
	require.Eventually(c.t, func() bool {
		answer, _ := api.Get(c.ctx, &kestrelv1.GetRequest{Key: "east/a"})
		return len(answer.GetRecord().GetQueue()) == places
	}, patience, 10*time.Millisecond)
	return q
}

func (k *controller) waits(options ...client.AcquireOption) func(context.Context) (*client.Lease, error) {
	return func(ctx context.Context) (*client.Lease, error) { return k.Acquire(ctx, "east/a", options...) }
}

func TestASecondAcquireWithOtherOptionsKeepsItsPlace(t *testing.T) {
	for name, deletes := range map[string]bool{"the first gives up": false, "the first needs a record that is deleted": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			open := func(name string) *controller { return c.open(c.nodes["r0-s0"].addr, client.Controller{Name: name}) }
			held, twice := open("owner").hold("east/a", "value"), open("twice")
			first := c.enqueue(1, twice.waits(client.IfExists()))
			second := c.enqueue(2, twice.waits(client.InBundle("label")))
			c.enqueue(3, open("last").waits())
			if deletes {
				require.NoError(t, held.Delete(c.ctx))
				_, err := first.outcome()
				require.ErrorIs(t, err, client.ErrNotFound)
			} else {
				first.giveUp()
				_, err := first.outcome()
				require.ErrorIs(t, err, context.Canceled)
				require.NoError(t, held.Release(c.ctx))
			}
			lease, err := second.outcome()
			require.NoError(t, err)
			require.Equal(t, "label", lease.Bundle())
		})
	}
}

func TestARequestAndAnAcquireOfOneSessionShareAWholeBundle(t *testing.T) {
	c := newCluster(t)
	owner := c.open(c.nodes["r0-s0"].addr, client.Controller{Name: "owner", Pool: "pool"})
	_, err := owner.CreateBundle(c.ctx, "pair", map[string][]byte{"east/a": nil, "east/b": nil})
	require.NoError(t, err)
	twice := c.open(c.nodes["r1-s0"].addr, client.Controller{Name: "twice", Pool: "pool"})
	first := c.enqueue(1, twice.waits())
	requested, err := twice.Request(c.ctx, "east/a")
	require.NoError(t, err)
	acquired, err := first.outcome()
	require.NoError(t, err)
	require.Same(t, acquired, requested)

	// A delete waits until the request has left the queue, which must not have cost the session any of the bundle.
	mates := requested.Mates()
	require.Len(t, mates, 2)
	require.NoError(t, requested.Delete(c.ctx))
	_, err = mates[1].Put(c.ctx, []byte("value"))
	require.NoError(t, err)
	require.NoError(t, mates[1].Err())
	_, err = twice.client.Get(c.ctx, "east/a")
	require.ErrorIs(t, err, client.ErrNotFound)
}

// Callers of three sessions take a record in turn, give up at any moment, and release or delete it as soon as they have it.
func TestCallsThatCrowdARecordLeaveNothingBehind(t *testing.T) {
	const callers, rounds = 4, 40
	c := newCluster(t)
	var calling sync.WaitGroup
	for i, site := range []string{"r0-s0", "r1-s0", "r2-s0"} {
		k := c.open(c.nodes[site].addr, client.Controller{Name: "crowd", Pool: "pool"})
		for j := range callers {
			random := rand.New(rand.NewPCG(uint64(i), uint64(j)))
			calling.Go(func() {
				for range rounds {
					k.takeAndLeave(c.ctx, random)
				}
			})
		}
	}
	calling.Wait()
	api := c.api("r0-s0", auth.Anyone)
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		answer, _ := api.Get(c.ctx, &kestrelv1.GetRequest{Key: "east/a"})
		assert.Empty(t, answer.GetRecord().GetQueue())
	}, patience, 10*time.Millisecond)
}

func (k *controller) takeAndLeave(ctx context.Context, random *rand.Rand) {
	wait, impatient := patience, random.IntN(3) == 0
	if impatient {
		wait = time.Duration(random.IntN(20_000)) * time.Microsecond
	}
	bounded, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	calls := []func(context.Context) (*client.Lease, error){
		k.waits(), k.waits(client.IfExists()), k.waits(client.InBundle("label")),
		func(ctx context.Context) (*client.Lease, error) { return k.Request(ctx, "east/a") },
	}
	lease, err := calls[random.IntN(len(calls))](bounded)
	switch {
	case err != nil:
		assert.True(k.t, impatient || bounded.Err() == nil, "a patient call was never served: %v", err)
	case random.IntN(8) == 0:
		_ = lease.Delete(ctx)
	default:
		_ = lease.Release(ctx)
	}
}
