package firewall

import (
	"context"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/lab/testnet"
)

func TestAWallSilentlyDropsOnlyItsPortsFromAfar(t *testing.T) {
	if !testnet.Available() {
		t.Skip(testnet.ErrUnavailable)
	}
	network, err := testnet.New(testnet.Uniform(3, time.Millisecond))
	require.NoError(t, err)
	defer network.Close()
	const inside, near, far, walled, open = 0, 1, 2, 7001, 7000
	at := func(region int, port uint16) string {
		return netip.AddrPortFrom(testnet.SiteAddr(region, 0), port).String()
	}
	for _, region := range []int{inside, far} {
		for _, port := range []uint16{walled, open} {
			require.NoError(t, network.Do(region, func() error {
				listener, err := net.Listen("tcp", at(region, port))
				if err == nil {
					t.Cleanup(func() { listener.Close() })
				}
				return err
			}))
		}
	}
	dial := func(from, to int, port uint16, wait time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), wait)
		defer cancel()
		conn, err := network.Dial(ctx, from, "tcp", at(to, port))
		if err == nil {
			conn.Close()
		}
		return err
	}
	var wall *Wall
	if err := network.Do(inside, func() (err error) {
		wall, err = New(Cut{
			Self: testnet.SiteAddr(inside, 0), Far: testnet.SiteAddr(far, 0), Near: []netip.Addr{testnet.ObserverAddr(near)},
			FirstPort: walled, LastPort: walled + 1,
		})
		return err
	}); err != nil {
		t.Skip(err)
	}
	require.NoError(t, dial(far, inside, walled, time.Minute))

	require.NoError(t, wall.Raise())
	require.ErrorContains(t, dial(far, inside, walled, 200*time.Millisecond), "timeout")
	require.ErrorContains(t, dial(inside, far, walled, 200*time.Millisecond), "timeout")
	require.NoError(t, dial(near, inside, walled, time.Minute))
	require.NoError(t, dial(far, inside, open, time.Minute))

	require.NoError(t, wall.Lower())
	require.NoError(t, dial(far, inside, walled, time.Minute))
	require.NoError(t, wall.Close())
}
