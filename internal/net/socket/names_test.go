package socket

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type dialled struct {
	net.Conn
	addr string
}

// dialWithin makes one attempt. 192.0.2.1 is silent, 192.0.2.2 refuses, and all others accept.
func dialWithin(names *Names, limit time.Duration) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	conn, err := names.Resolving(func(ctx context.Context, _, addr string) (net.Conn, error) {
		switch addr {
		case "192.0.2.1:7":
			<-ctx.Done()
			return nil, ctx.Err()
		case "192.0.2.2:7":
			return nil, errors.New("refused")
		}
		return dialled{addr: addr}, nil
	})(ctx, "tcp", "site:7")
	reached, _ := conn.(dialled)
	return reached.addr, err
}

func TestASlowNameServerFailsNoLaterDial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		answers := make(chan error, 1)
		ip := netip.MustParseAddr("192.0.2.9")
		names := NewNames(func(ctx context.Context, _, _ string) ([]netip.Addr, error) {
			select {
			case <-ctx.Done():
				return nil, ctx.Err()
			case err := <-answers:
				if ip = ip.Next(); err != nil {
					return nil, err
				}
				return []netip.Addr{ip}, nil
			}
		})
		reaches := func(want string) {
			addr, err := dialWithin(names, time.Second)
			require.NoError(t, err)
			require.Equal(t, want, addr)
		}
		answer := func(err error) {
			answers <- err
			synctest.Wait()
		}
		_, err := dialWithin(names, time.Second)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.True(t, names.Awaited("site:7"))
		answer(nil)
		require.False(t, names.Awaited("site:7"))
		reaches("192.0.2.10:7")
		answer(&net.DNSError{IsTimeout: true})
		reaches("192.0.2.10:7")
		answer(nil)

		answer(nil)
		reaches("192.0.2.13:7")
		answer(&net.DNSError{IsNotFound: true})
		_, err = dialWithin(names, time.Second)
		require.Error(t, err, "the name is gone")
	})
}

func TestEveryAddressOfANameIsTried(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		addr, err := dialWithin(NewNames(func(context.Context, string, string) ([]netip.Addr, error) {
			return []netip.Addr{netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2"), netip.MustParseAddr("192.0.2.3")}, nil
		}), time.Second)
		require.NoError(t, err)
		require.Equal(t, "192.0.2.3:7", addr)
	})
}
