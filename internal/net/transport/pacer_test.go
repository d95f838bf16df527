package transport

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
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
