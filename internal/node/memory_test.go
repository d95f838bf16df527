package node_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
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
	get := func() error { _, err := c.Get(t.Context(), "r0-s0/0"); return err }

	// Each watch has more to send than the kernel will take.
	var unread []net.Conn
	for get() == nil {
		require.Less(t, len(unread), 200, "unread answers are not bounded")
		_, conn := post(t, site.HTTPAddr, "Watch", `{"prefix": "r0-s0/", "after": 0}`) //nolint:bodyclose // Its connection is closed.
		unread = append(unread, conn)
	}
	require.ErrorContains(t, get(), "have not read")
	_, err = session.TryAcquire(t.Context(), "r0-s0/small")
	require.NoError(t, err)
	_, err = c.Get(t.Context(), "r0-s0/small")
	require.NoError(t, err)
	for _, conn := range unread {
		conn.Close()
	}
	require.Eventually(t, func() bool { return get() == nil }, patience, interval)

	response, _ := post(t, site.HTTPAddr, "Batch", `{"mutations": [{}`+strings.Repeat(",{}", inflow.MaxFields+1)+`]}`)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, http.StatusBadRequest, response.StatusCode)
	require.Contains(t, string(text), "fields")
}
