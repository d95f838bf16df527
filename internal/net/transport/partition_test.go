package transport

import (
	"context"
	"net"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/lab/testnet"
)

const messageInterval = 20 * time.Millisecond

// farApart starts two sites with 250 ms between them on the packet-level test network.
func farApart(t *testing.T) (f *fleet, network *testnet.Network, a, b *site) {
	if !testnet.Available() {
		t.Skip("network namespaces are not available")
	}
	t.Parallel()
	network, err := testnet.New(testnet.Uniform(2, 250*time.Millisecond))
	require.NoError(t, err)
	t.Cleanup(network.Close)
	f = newFleet(t)
	return f, network, f.startOn(network, "a", 0, 0), f.startOn(network, "b", 1, 0)
}

// startOn runs a site at an address of the test network.
func (f *fleet) startOn(network *testnet.Network, name string, region, index int) *site {
	return f.startWith(name, func(options Options) (transport *Transport, err error) {
		options.Addr = testnet.SiteAddr(region, index).String() + ":7401"
		if err := network.Do(region, func() error { transport, err = Listen(options); return err }); err != nil {
			return nil, err
		}
		dial := transport.dial
		transport.dial = func(ctx context.Context, protocol, addr string) (conn net.Conn, err error) {
			err = network.Do(region, func() error { conn, err = dial(ctx, protocol, addr); return err })
			return conn, err
		}
		return transport, nil
	})
}

// cut parts two sites for a time, in which one goes on sending numbered messages. It returns how many.
func cut(t *testing.T, network *testnet.Network, from *site, lane Lane, length time.Duration) (sent int) {
	require.NoError(t, network.CutRegions(0, 1))
	for end := time.Now().Add(length); time.Now().Before(end); sent++ {
		require.True(t, from.Send("b", lane, KindGroup, []byte(strconv.Itoa(sent))))
		time.Sleep(messageInterval)
	}
	require.NoError(t, network.Heal())
	return sent
}

func TestBlipCostsNoMessageAndNoConnection(t *testing.T) {
	f, network, a, b := farApart(t)
	f.pass(a, b, LaneLog, "before")
	f.pass(b, a, LaneLog, "before")
	for i := range cut(t, network, a, LaneLog, time.Second) {
		require.Equal(t, strconv.Itoa(i), string(f.next(b).payload))
	}
	require.EqualValues(t, 1, a.handshakes.Load())
}

func TestPartitionEndsAConnectionButNotAKey(t *testing.T) {
	f, network, a, b := farApart(t)
	f.pass(a, b, LaneDatagram, "before")
	f.pass(a, b, LaneLog, "before")
	f.pass(b, a, LaneLog, "before")
	key := f.sendingKey(a, "b")
	cut(t, network, a, LaneLog, 6*time.Second)
	b.Handle(KindRenewal, func(string, []byte) {})
	require.True(t, a.Send("b", LaneDatagram, KindRenewal, nil))
	f.eventually(func() bool { return b.traffic(LaneDatagram, KindRenewal).received.messages.Load() == 1 })
	require.Equal(t, key.id, f.sendingKey(a, "b").id)

	f.reach(a, b, LaneLog)
	require.EqualValues(t, 3, a.handshakes.Load())
	// The other end was idle and never saw its connection die. It must answer on the new one.
	f.pass(b, a, LaneLog, "after")
}
