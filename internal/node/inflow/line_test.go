package inflow

import (
	"bufio"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

func TestOnlyAClientThatLeavesUnaskedHasHungUp(t *testing.T) {
	for name, c := range map[string]struct {
		end    func(node *conn, client net.Conn) error
		hungUp bool
	}{
		"the client closes": {func(_ *conn, client net.Conn) error { return client.Close() }, true},
		"the node closes":   {func(node *conn, _ net.Conn) error { return node.Close() }, false},
		"it times out":      {func(node *conn, _ net.Conn) error { return node.SetReadDeadline(time.Unix(1, 0)) }, false},
		"the client is sent away": {func(node *conn, client net.Conn) error {
			node.leaves(http2.FrameHeader{Type: http2.FrameGoAway})
			return client.Close()
		}, false},
	} {
		raw, client := net.Pipe()
		node := &conn{Conn: raw, reader: bufio.NewReader(raw), streams: map[uint32]*call{}}
		require.NoError(t, c.end(node, client))
		_, err := node.Read(make([]byte, 1))
		require.Error(t, err)
		require.NoError(t, node.Close())
		require.Equal(t, c.hungUp, Line{conn: node}.HungUp(), name)
	}
}
