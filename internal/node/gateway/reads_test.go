package gateway_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/auth"
	"example.com/kestrel/internal/net/transport/transporttest"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

func (c *cluster) watch(api kestrelv1.OwnershipClient, request *kestrelv1.WatchRequest) (kestrelv1.Ownership_WatchClient, error) {
	stream, err := api.Watch(c.ctx, request)
	require.NoError(c.t, err)
	_, err = stream.Recv()
	return stream, err
}

// requireVersions reads a stream until it has had the given versions of one record, each once and in order.
func requireVersions(t *testing.T, stream kestrelv1.Ownership_WatchClient, key string, from, to uint64) {
	for from <= to {
		response, err := stream.Recv()
		require.NoError(t, err)
		for _, change := range response.Changes {
			require.Equal(t, key, change.Record.Key)
			require.Equal(t, from, change.Record.Version)
			from++
		}
	}
}

// queriesFrom counts a site's queries from now on, and drops those that lost names.
func (c *cluster) queriesFrom(site string, lost func(*wire.Envelope) bool) *atomic.Int64 {
	var queries atomic.Int64
	c.hub.Drop(func(m transporttest.Message) bool {
		envelope := &wire.Envelope{}
		if m.From != site || envelope.UnmarshalVT(m.Payload) != nil || envelope.Request.GetQuery() == nil {
			return false
		}
		queries.Add(1)
		return lost(envelope)
	})
	return &queries
}

func TestWatchersShareFeedsAndMissNothing(t *testing.T) {
	const keys, watchersOfEach, writes = 10, 10, 5
	c := newCluster(t)
	owner, api := c.open(c.nodes["r0-s1"].addr, client.Controller{Name: "owner"}), c.api("r1-s1", auth.Anyone)
	streams := map[*client.Lease][]kestrelv1.Ownership_WatchClient{}
	for i := range keys {
		lease := owner.hold(fmt.Sprint("east/", i), "first")
		for range watchersOfEach {
			stream, err := c.watch(api, &kestrelv1.WatchRequest{Prefix: lease.Key()})
			require.NoError(t, err)
			streams[lease] = append(streams[lease], stream)
		}
	}
	queries := c.queriesFrom("r1-s1", func(*wire.Envelope) bool { return false })
	for lease, watchers := range streams {
		for i := range uint64(writes) {
			_, err := lease.Put(c.ctx, make([]byte, i*5000))
			require.NoError(t, err)
			for _, stream := range watchers {
				requireVersions(t, stream, lease.Key(), i+2, i+2)
			}
		}
	}
	require.Positive(t, queries.Load())
	require.Less(t, queries.Load(), int64(keys*writes*watchersOfEach/2))
}

func TestAWatcherBehindItsFeedCatchesUp(t *testing.T) {
	c := newCluster(t)
	owner, api := c.open(c.nodes["r0-s1"].addr, client.Controller{Name: "owner"}), c.api("r1-s1", auth.Anyone)
	lease := owner.hold("east/a", "first")
	before, err := api.List(c.ctx, &kestrelv1.ListRequest{Prefix: "east/"})
	require.NoError(t, err)
	put := func() {
		_, err := lease.Put(c.ctx, make([]byte, limits.ValueBytes))
		require.NoError(t, err)
	}
	put()
	put()
	stream, err := c.watch(api, &kestrelv1.WatchRequest{Prefix: "east/", After: &before.Revision})
	require.NoError(t, err)
	put()
	requireVersions(t, stream, "east/a", 2, 4)
	put()
	requireVersions(t, stream, "east/a", 5, 5)
}

func TestWatchesThatAreNeverReadCostOthersNothing(t *testing.T) {
	c := newCluster(t)
	owner, modest := c.open(c.nodes["r0-s1"].addr, client.Controller{Name: "owner"}), c.api("r1-s1", auth.Anyone)
	lease := owner.hold("east/a", "first")
	conn, err := grpc.NewClient(c.nodes["r1-s1"].addr, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10))
	require.NoError(t, err)
	defer conn.Close()
	for watches := 0; err == nil; watches++ {
		require.Less(t, watches, 1000, "one client's watches are not bounded")
		_, err = c.watch(kestrelv1.NewOwnershipClient(conn), &kestrelv1.WatchRequest{Prefix: "east/"})
	}
	requireFailure(t, kestrelv1.Failure_REFUSED, err)

	stream, err := c.watch(modest, &kestrelv1.WatchRequest{Prefix: "east/"})
	require.NoError(t, err)
	for version := uint64(2); version < 6; version++ {
		_, err := lease.Put(c.ctx, make([]byte, 100<<10))
		require.NoError(t, err)
		requireVersions(t, stream, "east/a", version, version)
		_, err = modest.Get(c.ctx, &kestrelv1.GetRequest{Key: "east/a"})
		require.NoError(t, err)
	}
}

func TestReadsOfASilentCellLeaveRoomForOthers(t *testing.T) {
	c := newCluster(t)
	owner, api := c.open(c.nodes["r0-s1"].addr, client.Controller{Name: "owner"}), c.api("r1-s1", auth.Anyone)
	owner.hold("west/a", strings.Repeat("v", limits.ValueBytes))
	c.queriesFrom("r1-s1", func(envelope *wire.Envelope) bool { return envelope.Group == uint64(east) })
	ctx, cancel := context.WithCancel(c.ctx)
	var refused atomic.Bool
	var reading sync.WaitGroup
	for range 600 {
		reading.Go(func() {
			if _, err := api.Get(ctx, &kestrelv1.GetRequest{Key: "east/a"}); strings.Contains(err.Error(), "share") {
				refused.Store(true)
			}
		})
	}
	require.Eventually(t, refused.Load, patience, time.Millisecond)
	got, err := api.Get(c.ctx, &kestrelv1.GetRequest{Key: "west/a"})
	require.NoError(t, err)
	require.Len(t, got.Record.Value, limits.ValueBytes)
	cancel()
	reading.Wait()
}

// So many at once get small helpings, which most of these records do not fit.
func TestCrowdedReadsOfLargeValuesAreWhole(t *testing.T) {
	c := newCluster(t)
	owner := c.open(c.nodes["r0-s1"].addr, client.Controller{Name: "owner"})
	var want []string
	for i, home := range []string{"east", "east", "east", "far", "far", "west", "west"} {
		want = append(want, owner.hold(fmt.Sprint(home, "/", i), strings.Repeat("v", i%3*300<<10)).Key())
	}
	var reading sync.WaitGroup
	for range 12 {
		reading.Go(func() {
			var got []string
			for record, err := range owner.client.List(c.ctx, client.Filter{Values: true}) {
				assert.NoError(t, err)
				again, err := owner.client.Get(c.ctx, record.Key)
				assert.NoError(t, err)
				assert.Len(t, again.Value, len(record.Value))
				got = append(got, record.Key)
			}
			assert.Equal(t, want, got)
		})
	}
	reading.Wait()
}

func TestAProbeReadsFromItsCellAndNotTheKeys(t *testing.T) {
	c := newCluster(t)
	api := c.api("r0-s1", tenant("billing", "east/"))
	probe := func(key string, cell group.ID) error {
		ctx, cancel := context.WithTimeout(c.ctx, 5*time.Second)
		defer cancel()
		_, err := api.Get(ctx, &kestrelv1.GetRequest{Key: key, ProbeCell: uint64(cell)})
		return err
	}
	require.NoError(t, probe("east/none", west))
	requireFailure(t, kestrelv1.Failure_NOT_FOUND, probe("east/none", group.Cell(9, 9)))
	requireFailure(t, kestrelv1.Failure_DENIED, probe("west/none", west))
	c.nodes["r1-s0"].stop()
	c.nodes["r2-s0"].stop()
	requireFailure(t, kestrelv1.Failure_REFUSED, probe("east/none", west))
}
