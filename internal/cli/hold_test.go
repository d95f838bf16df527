package cli

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/launch/launchtest"
)

func TestAnUnwantedRecordStaysInItsPoolThoughItsFirstReleaseFails(t *testing.T) {
	site := launchtest.Start(t, launch.Spec{Sites: []int{1}}).Sites[0]
	direct, err := client.Dial([]string{site.Addr})
	require.NoError(t, err)
	defer direct.Close()
	session, err := direct.Open(t.Context(), client.Controller{Name: "busy", Pool: "pool", TTL: 10 * time.Second})
	require.NoError(t, err)
	lease, err := session.Acquire(t.Context(), site.Name+"/stray")
	require.NoError(t, err)

	heals := time.Now().Add(declinePeriod + time.Second)
	late, err := client.Dial([]string{site.Addr}, client.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		if time.Now().Before(heals) {
			return nil, net.ErrClosed
		}
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}))
	require.NoError(t, err)
	defer late.Close()
	(&holder{connection: &connection{Client: late, timeout: time.Second}}).decline(lease)

	record, err := direct.Get(t.Context(), lease.Key())
	require.NoError(t, err)
	require.Equal(t, []string{"", "pool"}, []string{record.Owner, record.Pool})
}
