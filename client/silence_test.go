package client_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/test/bufconn"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/bubble"
)

// quietNode serves health only. Its watch is a call that says nothing after its first answer.
type quietNode struct {
	*health.Server
	api            healthpb.HealthClient
	frozen         atomic.Bool
	probes, writes atomic.Int64
}

func (n *quietNode) Check(ctx context.Context, request *healthpb.HealthCheckRequest) (*healthpb.HealthCheckResponse, error) {
	n.probes.Add(1)
	return n.Server.Check(ctx, request)
}

// freezable is the client's end of a connection. A frozen node's kernel still takes what it writes.
type freezable struct {
	net.Conn
	node *quietNode
}

func (c freezable) Write(data []byte) (int, error) {
	if c.node.writes.Add(1); c.node.frozen.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func withQuietNode(t *testing.T, script func(*testing.T, *quietNode), options ...grpc.ServerOption) {
	bubble.Test(t, func(t *testing.T) {
		n, listener, server := &quietNode{Server: health.NewServer()}, bufconn.Listen(1<<16), grpc.NewServer(options...)
		healthpb.RegisterHealthServer(server, n)
		go func() { _ = server.Serve(listener) }()
		defer server.Stop()
		c, err := client.Dial([]string{"a:1"}, client.WithDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			conn, err := listener.DialContext(ctx)
			return freezable{conn, n}, err
		}))
		require.NoError(t, err)
		defer c.Close()
		n.api = healthpb.NewHealthClient(c.Conn())
		script(t, n)
	})
}

// watch starts a call, and returns a channel that is closed when it fails.
func (n *quietNode) watch(ctx context.Context, t *testing.T) <-chan struct{} {
	stream, err := n.api.Watch(ctx, &healthpb.HealthCheckRequest{})
	require.NoError(t, err)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		for err == nil {
			_, err = stream.Recv()
		}
	}()
	synctest.Wait()
	return ended
}

func requireOpenFor(t *testing.T, duration time.Duration, ended <-chan struct{}) {
	select {
	case <-ended:
		require.Fail(t, "a healthy node's call failed")
	case <-time.After(duration):
	}
}

func TestFrozenNodeIsNoticed(t *testing.T) {
	withQuietNode(t, func(t *testing.T, n *quietNode) {
		ended := n.watch(t.Context(), t)
		requireOpenFor(t, 10*time.Minute+time.Second, ended)
		require.EqualValues(t, 60, n.probes.Load())
		n.frozen.Store(true)
		frozenAt := time.Now()
		<-ended
		require.LessOrEqual(t, time.Since(frozenAt), 15*time.Second)
	})
}

func TestIdleConnectionIsLeftAloneUntilACall(t *testing.T) {
	withQuietNode(t, func(t *testing.T, n *quietNode) {
		ctx, cancel := context.WithCancel(t.Context())
		n.watch(ctx, t)
		cancel()
		synctest.Wait()
		writes := n.writes.Load()
		time.Sleep(10 * time.Minute)
		require.Equal(t, writes, n.writes.Load())

		n.frozen.Store(true)
		calledAt := time.Now()
		_, err := n.api.List(t.Context(), &healthpb.HealthListRequest{})
		require.Error(t, err)
		require.Less(t, time.Since(calledAt), 6*time.Second)
	})
}

func TestBusyConnectionIsNotProbed(t *testing.T) {
	withQuietNode(t, func(t *testing.T, n *quietNode) {
		ended := n.watch(t.Context(), t)
		for range 100 {
			_, err := n.api.List(t.Context(), &healthpb.HealthListRequest{})
			require.NoError(t, err)
			requireOpenFor(t, 9*time.Second, ended)
		}
		require.Zero(t, n.probes.Load())
	})
}

func TestConnectionWithNoStreamToSpareIsKept(t *testing.T) {
	withQuietNode(t, func(t *testing.T, n *quietNode) {
		requireOpenFor(t, time.Minute, n.watch(t.Context(), t))
	}, grpc.MaxConcurrentStreams(1))
}
