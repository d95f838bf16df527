package gateway_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/net/transport/transporttest"
)

// Controllers request, hand off and abandon chains while messages are lost and the home moves.
func TestChainsStayWholeUnderChurn(t *testing.T) {
	const chains, lasts = 6, 5 * time.Second
	c := newCluster(t)
	var mu sync.Mutex
	var starts atomic.Int32
	latest := map[string]*client.Lease{}
	work := func(ctx context.Context, lease *client.Lease) {
		if mates := lease.Mates(); ctx.Err() == nil && len(mates) < chainLength {
			// Its mates may have been lost a moment before it.
			time.Sleep(100 * time.Millisecond)
			assert.Error(t, ctx.Err(), "work on %s, fence %d, began with %d records", lease.Key(), lease.Fence(), len(mates))
		}
		starts.Add(1)
		mu.Lock()
		if other := latest[lease.Key()]; other == nil || other.Fence() < lease.Fence() {
			if latest[lease.Key()] = lease; other != nil {
				assert.Error(t, other.Err(), "two believe in %s", lease.Key())
			}
		}
		mu.Unlock()
		_, _ = lease.Put(ctx, []byte(strconv.Itoa(int(lease.Fence()))))
	}
	sites := []string{"r0-s1", "r1-s1", "r2-s1"}
	var controllers []*controller
	for _, site := range sites {
		k := c.open(c.nodes[site].addr, client.Controller{Name: "mover", Pool: "pool", Capacity: 1000, Work: work})
		require.NoError(t, k.WaitStandby(c.ctx))
		go func() {
			for c.ctx.Err() == nil {
				select {
				case <-k.events:
				case <-c.ctx.Done():
				}
			}
		}()
		controllers = append(controllers, k)
	}
	for chain := range chains {
		controllers[0].createChain(fmt.Sprint("east/", chain), 1)
	}

	c.hub.Drop(func(m transporttest.Message) bool { return m.Lane == transport.LaneRequest && rand.IntN(50) == 0 })
	var churning sync.WaitGroup
	end := time.Now().Add(lasts)
	for _, k := range controllers {
		for range 2 {
			churning.Go(func() {
				for time.Now().Before(end) {
					ctx, cancel := context.WithTimeout(c.ctx, time.Duration(1+rand.IntN(100))*time.Millisecond)
					lease, err := k.Request(ctx, fmt.Sprint("east/", rand.IntN(chains), "/", rand.IntN(chainLength)))
					if err == nil && rand.IntN(2) == 0 {
						_ = lease.Handoff(ctx, "mover@"+sites[rand.IntN(len(sites))])
					}
					<-ctx.Done()
					cancel()
				}
			})
		}
	}
	for epoch, from, to := uint64(1), east, west; time.Now().Before(end); epoch, from, to = epoch+1, to, from {
		time.Sleep(lasts / 8)
		c.move("east", from, to, epoch, func() {})
	}
	churning.Wait()
	c.hub.Drop(nil)

	require.EventuallyWithT(t, func(t *assert.CollectT) {
		held := 0
		for _, k := range controllers {
			for _, lease := range k.Leases() {
				held++
				assert.NoError(t, lease.Err())
				assert.Len(t, lease.Mates(), chainLength, lease.Key())
			}
		}
		assert.Equal(t, chains*chainLength, held)
	}, patience, 50*time.Millisecond)
	t.Log(starts.Load(), "leases")
}
