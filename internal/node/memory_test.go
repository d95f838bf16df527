package node_test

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

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/launch/launchtest"
	"example.com/kestrel/internal/node/inflow"
	"example.com/kestrel/internal/shared/limits"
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
