package transport

import (
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/lab/bubble"
)

func TestASilentHandshakeHoldsUpNoOther(t *testing.T) {
	f := newFleet(t)
	a, b := f.start("a"), f.start("b")
	// With their turns kept, these would outlast the test's patience.
	for range 2 * patience / handshakeTimeout {
		silent, err := net.Dial("tcp", f.addrs["a"])
		require.NoError(t, err)
		defer silent.Close()
	}
	f.pass(b, a, LaneLog, "in")
	f.pass(a, b, LaneBulk, "out")
}

func TestANodeWithTooManyHandshakesFinishesThoseThatItHasTimeFor(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const steps, possible = 4, 50
		var p pacer
		var all sync.WaitGroup
		var finished atomic.Int32
		deadline := time.Now().Add(handshakeTimeout)
		for range 2 * possible {
			all.Go(func() {
				conn := &corkedConn{}
				_ = p.run(conn, func() error {
					for range steps {
						// As in a read whose bytes have come already.
						p.leave()
						p.enter(conn.ticket)
						time.Sleep(handshakeTimeout / possible / steps)
					}
					if time.Now().Before(deadline) {
						finished.Add(1)
					}
					return nil
				})
			})
		}
		all.Wait()
		require.InDelta(t, possible, finished.Load(), 3)
	})
}
