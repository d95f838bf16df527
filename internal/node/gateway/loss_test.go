package gateway_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/net/auth"
	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/net/transport/transporttest"
)

// Writes without a sequence have only the node's accounting of attempts to keep them from applying
// twice. Each goes to its own record, whose version then counts how often it applied.
func TestOutcomesHoldWhileMessagesAreLostAndTheHomeMoves(t *testing.T) {
	const records, writingSite = 150, "r1-s1"
	c := newCluster(t)
	owner := c.open(c.nodes["r0-s1"].addr, client.Controller{Name: "owner"})
	leases := make([]*client.Lease, records)
	var group sync.WaitGroup
	for i := range leases {
		group.Go(func() {
			var err error
			leases[i], err = owner.TryAcquire(c.ctx, fmt.Sprint("east/", i))
			assert.NoError(t, err)
		})
	}
	group.Wait()
	require.False(t, t.Failed())

	c.hub.Drop(func(m transporttest.Message) bool {
		return (m.From == writingSite || m.To == writingSite) && m.Lane == transport.LaneRequest && rand.IntN(4) == 0
	})
	api, outcomes := c.api(writingSite, auth.Anyone), make([]codes.Code, records)
	for i, lease := range leases {
		group.Go(func() {
			time.Sleep(time.Duration(i) * 20 * time.Millisecond)
			ctx, cancel := context.WithTimeout(c.ctx, time.Duration(1+i%8)*500*time.Millisecond)
			defer cancel()
			_, err := api.Put(ctx, &kestrelv1.PutRequest{Key: lease.Key(), Fence: uint64(lease.Fence())})
			outcomes[i] = status.Code(err)
		})
	}
	pause := func() { time.Sleep(500 * time.Millisecond) }
	pause()
	c.move("east", east, west, 1, pause)
	pause()
	c.move("east", west, east, 2, pause)
	group.Wait()
	c.hub.Drop(nil)

	counts := map[codes.Code]int{}
	for i, lease := range leases {
		record, err := owner.client.Get(c.ctx, lease.Key())
		require.NoError(t, err)
		counts[outcomes[i]]++
		switch outcomes[i] {
		case codes.OK:
			require.EqualValues(t, 1, record.Version, "%s was acknowledged", lease.Key())
		case codes.Unknown, codes.DeadlineExceeded:
			require.LessOrEqual(t, record.Version, uint64(1), "%s was unknown", lease.Key())
		default:
			require.Zero(t, record.Version, "%s failed with %v", lease.Key(), outcomes[i])
		}
	}
	t.Log(counts)
	require.NotZero(t, counts[codes.OK])
}
