package socket_test

import (
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/net/socket"
)

func TestProgressCountsWhatArrivesEitherWay(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	near, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer near.Close()
	far, err := listener.Accept()
	require.NoError(t, err)
	defer far.Close()
	before := socket.ReadProgress(near.(*net.TCPConn))
	for _, way := range [][2]net.Conn{{near, far}, {far, near}} {
		_, err = way[0].Write(make([]byte, 1000))
		require.NoError(t, err)
		_, err = io.ReadFull(way[1], make([]byte, 1000))
		require.NoError(t, err)
	}
	require.EqualValues(t, 2000, socket.ReadProgress(near.(*net.TCPConn)).MovedSince(before))

	stuck := socket.Progress{Acknowledged: 5, Waits: true}
	require.Zero(t, socket.Progress{Acknowledged: 5, Received: 1 << 20, Waits: true}.MovedSince(stuck))
}
