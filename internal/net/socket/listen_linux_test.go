package socket_test

import (
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/net/socket"
)

func TestPeerThatTakesNothingIsDropped(t *testing.T) {
	listener, err := socket.Listen("127.0.0.1:0", 300*time.Millisecond)
	require.NoError(t, err)
	defer listener.Close()
	frozen, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer frozen.Close()
	conn, err := listener.Accept()
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, conn.SetWriteDeadline(time.Now().Add(time.Minute)))
	for chunk := make([]byte, 1<<20); err == nil; {
		_, err = conn.Write(chunk)
	}
	require.ErrorIs(t, err, syscall.ETIMEDOUT)
}
