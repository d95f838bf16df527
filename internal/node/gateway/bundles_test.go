package gateway_test

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/net/auth"
	"example.com/kestrel/internal/shared/limits"
)

const chainLength = 4

// createChain makes a bundle whose values have the given size.
func (k *controller) createChain(prefix string, size int) []*client.Lease {
	values := map[string][]byte{}
	for i := range chainLength {
		values[fmt.Sprint(prefix, "/", i)] = bytes.Repeat([]byte{byte(i)}, size)
	}
	chain, err := k.CreateBundle(k.t.Context(), prefix, values)
	require.NoError(k.t, err)
	require.Equal(k.t, chain, chain[0].Mates())
	return chain
}

// awaitChain returns the next bundle that is pushed, which must be whole from its first event on.
func (k *controller) awaitChain() []*client.Lease {
	k.t.Helper()
	chain := k.awaitPush().Mates()
	require.Len(k.t, chain, chainLength)
	// A grant may be in doubt at first.
	for granted := 1; granted < chainLength; {
		if event := <-k.events; event.Kind == client.Granted {
			granted++
			require.Equal(k.t, granted == chainLength, event.Whole)
		}
	}
	return chain
}

func TestRecordsAreCreatedWithTheirValues(t *testing.T) {
	c := newCluster(t)
	first, second := c.open(c.nodes["r0-s1"].addr, client.Controller{Name: "first"}), c.open(c.nodes["r1-s1"].addr, client.Controller{Name: "second"})
	_, err := first.TryAcquire(c.ctx, "east/a", client.IfExists())
	require.ErrorIs(t, err, client.ErrNotFound)
	lease, err := first.Create(c.ctx, "east/a", []byte("whole"))
	require.NoError(t, err)
	value, version := lease.Value()
	require.Equal(t, []any{"whole", uint64(1)}, []any{string(value), version})
	for _, k := range []*controller{first, second} {
		_, err = k.Create(c.ctx, "east/a", nil)
		require.ErrorIs(t, err, client.ErrExists)
	}
	_, err = second.CreateBundle(c.ctx, "label", map[string][]byte{"east/0": nil, "east/a": nil})
	require.ErrorIs(t, err, client.ErrExists)
	_, err = second.CreateBundle(c.ctx, "label", map[string][]byte{"east/0": nil, "west/0": nil})
	require.ErrorIs(t, err, client.ErrInvalid)
	_, err = second.client.Get(c.ctx, "east/0")
	require.ErrorIs(t, err, client.ErrNotFound)

	waited := make(chan error)
	go func() {
		_, err := second.Acquire(c.ctx, "east/a", client.IfExists())
		waited <- err
	}()
	require.Eventually(t, func() bool {
		record, err := first.client.Get(c.ctx, "east/a")
		return err == nil && len(record.Queue) == 1
	}, patience, 10*time.Millisecond)
	require.NoError(t, lease.Delete(c.ctx))
	require.Error(t, <-waited)
	_, err = first.client.Get(c.ctx, "east/a")
	require.ErrorIs(t, err, client.ErrNotFound)
}

func TestAnAcquireWithContradictoryTermsIsInvalid(t *testing.T) {
	c := newCluster(t)
	api := c.api("r0-s1", tenant("billing", "east/billing/"))
	opened, err := api.OpenSession(c.ctx, &kestrelv1.OpenSessionRequest{})
	require.NoError(t, err)
	with := func(key string) *kestrelv1.Creation {
		return &kestrelv1.Creation{Mates: []*kestrelv1.Creation_Mate{{Key: key}}}
	}
	acquire := func(request *kestrelv1.AcquireRequest) error {
		request.Session, request.Key = opened.Session, "east/billing/a"
		_, err := api.Acquire(c.ctx, request)
		return err
	}
	for _, request := range []*kestrelv1.AcquireRequest{
		{Create: &kestrelv1.Creation{}, IfExists: true}, {Create: &kestrelv1.Creation{Value: make([]byte, limits.ValueBytes+1)}}, {Recall: true},
		{Create: with("east/billing/b"), RequestId: 1}, {Create: with("east/billing/b"), Bundle: "b"}, {Create: with("east/billing/a"), Bundle: "b", RequestId: 2},
	} {
		requireFailure(t, kestrelv1.Failure_INVALID, acquire(request))
	}
	requireFailure(t, kestrelv1.Failure_DENIED, acquire(&kestrelv1.AcquireRequest{Create: with("east/other"), Bundle: "b", RequestId: 3}))
}

// The values fill several pages of a stream.
func TestAChainStaysWholeThroughEveryMove(t *testing.T) {
	c := newCluster(t)
	spec := client.Controller{Name: "owner", Pool: "pool", Failback: true}
	owner := c.open(c.nodes["r0-s1"].addr, spec)
	owner.createChain("east/chain", limits.ValueBytes*3/4)
	heir := c.open(c.nodes["r1-s1"].addr, client.Controller{Name: "heir", Pool: "pool", Capacity: 100})
	require.NoError(t, heir.WaitStandby(c.ctx))

	t.Log("failover")
	require.NoError(t, owner.Close(c.ctx))
	heir.awaitChain()
	t.Log("failback")
	spec.Capacity = 100
	owner = c.open(c.nodes["r0-s1"].addr, spec)
	chain := owner.awaitChain()
	t.Log("handoff")
	far := c.open(c.nodes["r2-s1"].addr, client.Controller{Name: "far", Pool: "pool"})
	require.NoError(t, chain[2].Handoff(c.ctx, "far@r2-s1"))
	require.Empty(t, owner.Leases())
	chain = far.awaitChain()
	t.Log("handoff by a caller that knows one fence")
	require.NoError(t, owner.client.Handoff(c.ctx, chain[1].Key(), chain[1].Fence(), "owner@r0-s1"))
	owner.awaitChain()
	t.Log("drain")
	require.NoError(t, owner.Drain(c.ctx))
	heir.awaitChain()
	t.Log("request")
	requested, err := far.Request(c.ctx, "east/chain/3")
	require.NoError(t, err)
	require.Len(t, requested.Mates(), chainLength)
	require.Empty(t, heir.Leases())
	for i, lease := range requested.Mates() {
		value, _ := lease.Value()
		require.EqualValues(t, i, value[0])
	}
	_, err = c.open(c.nodes["r2-s1"].addr, client.Controller{Name: "stranger", Pool: "other"}).Request(c.ctx, "east/chain/3")
	require.ErrorIs(t, err, client.ErrHeld)
}

func TestControllersThatAllRequestAChainTakeTurns(t *testing.T) {
	c := newCluster(t)
	c.open(c.nodes["r0-s1"].addr, client.Controller{Name: "founder", Pool: "pool"}).createChain("east/chain", 1)
	var working [chainLength]atomic.Int32
	work := func(ctx context.Context, lease *client.Lease) {
		value, _ := lease.Value()
		assert.EqualValues(t, 1, working[value[0]].Add(1), "two work on %s", lease.Key())
		<-ctx.Done()
		working[value[0]].Add(-1)
	}
	var requesting sync.WaitGroup
	for i, site := range []string{"r0-s1", "r1-s1", "r2-s1"} {
		k := c.open(c.nodes[site].addr, client.Controller{Name: "mover", Pool: "pool", Work: work})
		requesting.Go(func() {
			for range 10 {
				_, err := k.Request(c.ctx, fmt.Sprint("east/chain/", i))
				assert.NoError(t, err)
			}
		})
	}
	requesting.Wait()
	response, err := c.api("r0-s1", auth.Anyone).List(c.ctx, &kestrelv1.ListRequest{Prefix: "east/"})
	require.NoError(t, err)
	for _, record := range response.Records {
		require.NotEmpty(t, record.Owner)
		require.Equal(t, response.Records[0].Owner, record.Owner)
	}
}

func TestAnUpgradeWaitsForAHomeThatIsMoving(t *testing.T) {
	for name, leave := range map[string]func(*controller, context.Context) error{"close": (*controller).Close, "drain": (*controller).Drain} {
		t.Run(name, func(t *testing.T) {
			c, spec := newCluster(t), client.Controller{Name: "meter", Pool: "pool", Failback: true}
			old := c.open(c.nodes["r0-s1"].addr, spec)
			old.createChain("east/chain", 1)
			upgraded, left := c.open(c.nodes["r0-s1"].addr, spec), make(chan error, 1)
			c.move("east", east, west, 1, func() {
				go func() { left <- leave(old, c.ctx) }()
				require.Never(t, func() bool { return len(left) > 0 }, 500*time.Millisecond, 10*time.Millisecond)
			})
			require.NoError(t, <-left)
			require.Empty(t, old.Leases())
			upgraded.awaitChain()
		})
	}
}

func TestAnUpgradeGoesThroughNoOtherSite(t *testing.T) {
	for name, test := range map[string]struct {
		successor string
		leave     func(*controller, context.Context) error
	}{
		"close":    {"meter", (*controller).Close},
		"drain":    {"meter", (*controller).Drain},
		"drain to": {"meter-2", func(old *controller, ctx context.Context) error { return old.DrainTo(ctx, "meter-2") }},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			elsewhere := c.open(c.nodes["r1-s1"].addr, client.Controller{Name: "elsewhere", Pool: "pool", Capacity: 1000})
			require.NoError(t, elsewhere.WaitStandby(c.ctx))
			spec := client.Controller{Name: "meter", Pool: "pool", Failback: true}
			old := c.open(c.nodes["r0-s1"].addr, spec)
			old.createChain("east/chain", 1)
			old.createChain("west/chain", 1)
			require.ErrorIs(t, old.DrainTo(c.ctx, "nobody"), client.ErrRefused)

			spec.Name = test.successor
			upgraded := c.open(c.nodes["r0-s1"].addr, spec)
			require.NoError(t, test.leave(old, c.ctx))
			upgraded.awaitChain()
			upgraded.awaitChain()
			require.Empty(t, elsewhere.events)
		})
	}
}
