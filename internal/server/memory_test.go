package server_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/launch/launchtest"
	"example.com/kestrel/internal/node/inflow"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/shared/sleep"
)

// post reads only the header of its answer, on a connection that buffers little of the rest.
func post(t *testing.T, addr, method, body string) (*http.Response, net.Conn) {
	conn, err := net.Dial("tcp", addr)
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	require.NoError(t, conn.(*net.TCPConn).SetReadBuffer(64<<10))
	_, err = fmt.Fprintf(conn, "POST /v1/Ownership/%s HTTP/1.1\r\nHost: node\r\nContent-Length: %d\r\n\r\n%s", method, len(body), body)
	require.NoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	require.NoError(t, err)
	return response, conn
}

func TestJSONHoldsBoundedMemory(t *testing.T) {
	site := launchtest.Start(t, launch.Spec{Sites: []int{1}}).Sites[0]
	c, err := client.Dial([]string{site.Addr})
	require.NoError(t, err)
	defer c.Close()
	session, err := c.Open(t.Context(), client.Controller{Name: "writer", TTL: limits.MaximumTTL})
	require.NoError(t, err)
	const values = 6
	for i := range values {
		lease, err := session.TryAcquire(t.Context(), fmt.Sprint("r0-s0/", i))
		require.NoError(t, err)
		_, err = lease.Put(t.Context(), make([]byte, limits.ValueBytes))
		require.NoError(t, err)
	}

	// Each watch has more to send than the kernel will take, and together they need more than the node
	// gives to watches on any machine.
	var unread []net.Conn
	for range 16 {
		_, conn := post(t, site.HTTPAddr, "Watch", `{"prefix": "r0-s0/", "after": 0}`) //nolint:bodyclose // Its connection is closed.
		unread = append(unread, conn)
	}
	closed := func(conn net.Conn) bool { _, err := conn.Write([]byte("\n")); return err != nil }
	require.Eventually(t, func() bool { return slices.ContainsFunc(unread, closed) }, patience, interval, "unread answers are not bounded")
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	written := 0
	for change, err := range c.Watch(ctx, "r0-s0/", 0) {
		require.NoError(t, err)
		if change.Kind == client.Written {
			if written++; written == values {
				break
			}
		}
	}
	require.Equal(t, values, written, "unread answers starve a watcher that reads")
	_, err = c.Get(t.Context(), "r0-s0/0")
	require.NoError(t, err)

	response, _ := post(t, site.HTTPAddr, "Batch", `{"mutations": [{}`+strings.Repeat(",{}", inflow.MaxFields+1)+`]}`)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, http.StatusBadRequest, response.StatusCode)
	require.Contains(t, string(text), "fields")
}

func TestFullNodeTakesSessionsThatMove(t *testing.T) {
	site := launchtest.Start(t, launch.Spec{Sites: []int{1}, Env: []string{"GOMEMLIMIT=180MiB"}}).Sites[0]
	dial := func() kestrelv1.OwnershipClient {
		conn, err := grpc.NewClient(site.Addr, grpc.WithTransportCredentials(insecure.NewCredentials()))
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		return kestrelv1.NewOwnershipClient(conn)
	}
	// A session of the Go library keeps three streams open. Each of these is shown to work.
	open := func(api kestrelv1.OwnershipClient, cursors ...*kestrelv1.Cursor) error {
		if _, err := api.OpenSession(t.Context(), &kestrelv1.OpenSessionRequest{Cursors: cursors}); err != nil {
			return err
		}
		for range 3 {
			stream, err := api.Operate(t.Context())
			require.NoError(t, err)
			require.NoError(t, stream.Send(&kestrelv1.OperateRequest{Operations: []*kestrelv1.Operation{{}}}))
			_, err = stream.Recv()
			require.NoError(t, err)
		}
		return nil
	}
	resident, moving := dial(), dial()
	sessions, err := 0, open(resident)
	for ; err == nil; err = open(resident) {
		sessions++
	}
	require.ErrorContains(t, err, "kept for those of a node that fails")
	require.Greater(t, sessions, 500)
	for range sessions / 2 {
		require.NoError(t, open(moving, &kestrelv1.Cursor{Cell: uint64(group.Cell(1, 1)), Attachment: 1}))
	}
}

func TestGrantedValuesThatAreNotReadHoldBoundedMemory(t *testing.T) {
	site := launchtest.Start(t, launch.Spec{Sites: []int{1}, Env: []string{"GOMEMLIMIT=180MiB"}}).Sites[0]
	dial := func() kestrelv1.OwnershipClient {
		conn, err := grpc.NewClient(site.Addr, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10))
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		return kestrelv1.NewOwnershipClient(conn)
	}
	reader, deaf := dial(), dial()
	opened, err := reader.OpenSession(t.Context(), &kestrelv1.OpenSessionRequest{TtlMs: uint32(limits.MaximumTTL.Milliseconds())})
	require.NoError(t, err)
	go func() {
		for sequence := uint64(1); sleep.For(t.Context(), limits.RenewalPeriod); sequence++ {
			_, _ = reader.Renew(t.Context(), &kestrelv1.RenewRequest{Session: opened.Session, Sequence: sequence})
		}
	}()
	acquire := &kestrelv1.AcquireRequest{Session: opened.Session, Key: "r0-s0/large", RequestId: 1}
	granted, err := reader.Acquire(t.Context(), acquire)
	require.NoError(t, err)
	_, err = reader.Put(t.Context(), &kestrelv1.PutRequest{Key: acquire.Key, Fence: granted.Grant.Fence, Value: make([]byte, limits.ValueBytes)})
	require.NoError(t, err)

	const repeats = 80
	stream, err := deaf.Operate(t.Context())
	require.NoError(t, err)
	operations := slices.Repeat([]*kestrelv1.Operation{{Kind: &kestrelv1.Operation_Acquire{Acquire: acquire}}}, repeats)
	require.NoError(t, stream.Send(&kestrelv1.OperateRequest{Session: opened.Session, Operations: operations}))
	_, err = stream.Header()
	require.NoError(t, err)
	// This one is answered after all the repeats.
	_, err = reader.Acquire(t.Context(), &kestrelv1.AcquireRequest{Session: opened.Session, Key: "r0-s0/small"})
	require.NoError(t, err)
	// Any sooner, this value would hold the place that it then finds free.
	require.Eventually(t, func() bool { _, err := deaf.Acquire(t.Context(), acquire); return err != nil }, patience, interval)
	values := 0
	for results := 0; results < repeats; {
		response, err := stream.Recv()
		require.NoError(t, err)
		for _, result := range response.Results {
			if results++; result.Failure == nil {
				values++
			} else {
				require.Equal(t, kestrelv1.Failure_UNKNOWN, result.Failure.Reason, "the lease is granted")
			}
		}
	}
	require.Less(t, values, repeats/2)
	require.Eventually(t, func() bool { _, err := deaf.Acquire(t.Context(), acquire); return err == nil }, patience, interval)
}

func TestASmallNodeGrantsManyLargeValuesAtOnce(t *testing.T) {
	site := launchtest.Start(t, launch.Spec{Sites: []int{1}, Env: []string{"GOMEMLIMIT=180MiB"}}).Sites[0]
	c, err := client.Dial([]string{site.Addr})
	require.NoError(t, err)
	defer c.Close()
	session, err := c.Open(t.Context(), client.Controller{Name: "taker", TTL: limits.MaximumTTL})
	require.NoError(t, err)
	const records = 48
	for i := range records {
		lease, err := session.TryAcquire(t.Context(), fmt.Sprint("r0-s0/", i))
		require.NoError(t, err)
		_, err = lease.Put(t.Context(), make([]byte, limits.ValueBytes))
		require.NoError(t, err)
		require.NoError(t, lease.Release(t.Context()))
	}
	var acquires errgroup.Group
	for i := range records {
		acquires.Go(func() error {
			_, err := session.TryAcquire(t.Context(), fmt.Sprint("r0-s0/", i))
			return err
		})
	}
	require.NoError(t, acquires.Wait())
}
