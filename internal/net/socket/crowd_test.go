package socket_test

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/net/socket"
)

type pipes struct {
	net.Listener
	arriving chan net.Conn
}

func (p pipes) Accept() (net.Conn, error) {
	if conn, open := <-p.arriving; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func TestACrowdDropsTheIdlestOrElseTheNewcomer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		crowd, port := socket.NewCrowd(2, time.Second), pipes{arriving: make(chan net.Conn)}
		defer close(port.arriving)
		go func() {
			for listener := crowd.Listener(port); ; {
				conn, err := listener.Accept()
				if err != nil {
					return
				}
				go func() { _, _ = io.Copy(io.Discard, conn); conn.Close() }()
			}
		}()
		dial := func() net.Conn {
			near, far := net.Pipe()
			t.Cleanup(func() { near.Close() })
			port.arriving <- far
			synctest.Wait()
			return near
		}
		works := func(conn net.Conn) bool { _, err := conn.Write([]byte{1}); synctest.Wait(); return err == nil }

		busy, leaked := dial(), dial()
		require.False(t, works(dial()))
		time.Sleep(2 * time.Second)
		require.True(t, works(busy))
		late := dial()
		require.Equal(t, []bool{true, false, true}, []bool{works(busy), works(leaked), works(late)})
		busy.Close()
		synctest.Wait()
		require.True(t, works(dial()))
		require.EqualValues(t, 2, crowd.Dropped())
	})
}
