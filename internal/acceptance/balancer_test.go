package acceptance

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/client"
)

var balancerTests = map[string]func(user){
	"balancer-takes-turns": func(u user) { keepsItsLease(u, func(connection int) int { return connection % 2 }) },
	// Renewals then stay with a node that still knows the session.
	"balancer-changes-its-mind": func(u user) { keepsItsLease(u, func(connection int) int { return min(connection/2, 1) }) },
}

// keepsItsLease uses one address whose connections lead to the chosen sites, and breaks the first connection.
func keepsItsLease(u user, siteOf func(connection int) int) {
	var mu sync.Mutex
	var connections []net.Conn
	c := u.dial(0, client.WithDialer(func(ctx context.Context, _ string) (net.Conn, error) {
		mu.Lock()
		defer mu.Unlock()
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", u.Sites[siteOf(len(connections))].Addr)
		connections = append(connections, conn)
		return conn, err
	}))
	session, err := c.Open(u.Context(), client.Controller{Name: "balanced", TTL: longTTL})
	require.NoError(u, err)
	lease, err := session.TryAcquire(u.Context(), u.key)
	require.NoError(u, err)

	mu.Lock()
	connections[0].Close()
	mu.Unlock()
	broken := time.Now()
	later, err := session.TryAcquire(u.Context(), u.Sites[len(u.Sites)-1].Name+"/"+u.key)
	require.NoError(u, err)
	for _, each := range []*client.Lease{lease, later} {
		u.eventually("the lease is renewed", func() bool { return each.Deadline().After(broken.Add(longTTL + 3*time.Second)) })
		_, err = each.Put(u.Context(), []byte("kept"))
		require.NoError(u, err)
	}
}
