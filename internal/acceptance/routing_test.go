package acceptance

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/launch/launchtest"
)

func TestAFrontEndFindsOwners(t *testing.T) {
	t.Parallel()
	u := user{T: t, Cluster: launchtest.Start(t, launch.Spec{Sites: []int{1, 1, 1}})}
	o, c, key := &launchtest.Operator{Cluster: u.Cluster, T: t, At: u.Sites[1]}, u.dial(1), "r0-s0/calls/1"
	o.Expect(2, "the limit is 256", "hold", key, "--address", strings.Repeat("a", 257))
	first := u.kestrel(0, "hold", key, "--create", "secret", "--pool", "calls", "--address", "10.0.0.1:80", "--ttl", longTTL)
	first.event("granted")
	require.Equal(t, "10.0.0.1:80", u.kestrel(1, "get", key).next()["owner_address"])
	require.Contains(t, fmt.Sprint(u.curl()("Ownership/Get", object{"key": key})), "owner_address:10.0.0.1:80")

	cursor := t.TempDir() + "/cursor"
	require.NotContains(t, o.Expect(0, "address=10.0.0.1:80", "feed", "*/calls/", "--owners-only", "--once", "--cursor", cursor), "secret")
	o.Expect(2, "kind of feed", "feed", "*/calls/", "--once", "--cursor", cursor)
	lines := o.Command("route", "*/calls/")
	lines.Stdin = strings.NewReader("r0-s0/calls/none\n" + key + "\n")
	printed, _ := lines.Output()
	require.Regexp(t, `error=.*\n.*address=10.0.0.1:80 fence=\d+ behind=false\n`, string(printed))
	require.Equal(t, 6, lines.ProcessState.ExitCode())
	lines = o.Command("route", "*/calls/")
	lines.Stdin = strings.NewReader(strings.Repeat("x", 100_000) + "\n" + key)
	printed, _ = lines.Output()
	require.Regexp(t, `^"x+" error=.*limit is 512"\n.*address=10.0.0.1:80 .*\n$`, string(printed))
	require.Equal(t, 2, lines.ProcessState.ExitCode())
	o.Expect(2, "negative", "rebalance", "--pool", "calls", "--wait", "-1s")

	router, err := c.Router("*/calls/")
	require.NoError(t, err)
	require.NoError(t, router.Wait(t.Context()))
	old, found := router.Lookup(key)
	require.True(t, found)
	again, err := router.Reroute(t.Context(), key, old.Fence)
	require.NoError(t, err)
	require.Equal(t, old.Fence, again.Fence, "the owner is alive")

	t.Log("a call waits for an heir, and the router follows a home that moves")
	first.signal(syscall.SIGKILL)
	u.eventually("the router has no owner", func() bool {
		_, found := router.Lookup(key)
		return !found
	})
	gone, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = router.Owner(gone, key)
	require.ErrorIs(t, err, client.ErrRefused)
	o.Expect(0, "moved", "admin", "move-home", "r0-s0", "r2")
	u.kestrel(2, "standby", "--pool", "calls", "--address", "10.0.0.2:80", "--ttl", longTTL)
	next, err := router.Owner(t.Context(), key)
	require.NoError(t, err)
	require.Equal(t, "10.0.0.2:80", next.Address)
	o.Expect(0, "", "admin", "add-home", "later", "r1")
	u.acquire(u.open(c, client.Controller{Name: "third", Address: "10.0.0.3:80"}), "later/calls/2")
	u.eventually("the router has a record of a new home", func() bool {
		route, _ := router.Lookup("later/calls/2")
		return route.Address == "10.0.0.3:80"
	})

	_, err = router.Owner(t.Context(), "r0-s0/other")
	require.ErrorIs(t, err, client.ErrInvalid)
	router.Close()
	_, err = router.Owner(t.Context(), key)
	require.ErrorIs(t, err, client.ErrClosed)
	unknown, err := c.Router("nowhere/")
	require.NoError(t, err)
	require.ErrorIs(t, unknown.Wait(t.Context()), client.ErrInvalid)
}

func TestReservationsAndRoutersOutlastARestore(t *testing.T) {
	t.Parallel()
	start := func() (user, *launchtest.Operator) {
		u := user{T: t, Cluster: launchtest.Start(t, launch.Spec{Sites: []int{1, 1, 1}})}
		return u, &launchtest.Operator{Cluster: u.Cluster, T: t, At: u.Sites[0]}
	}
	u, o := start()
	host, err := client.NewHost("web", map[string]float64{"cores_capacity": 1}, map[string]string{"reserve_in": "r0-s0"})
	require.NoError(t, err)
	core := map[string]int64{"cores": 1}
	made, err := u.open(u.dial(0), client.Controller{Name: "maker", Pool: "jobs", Address: "old:80"}).Reserve(t.Context(), host, core, nil)
	require.NoError(t, err)
	// The new cluster takes over the address that the front end knows.
	var addr atomic.Pointer[string]
	addr.Store(&u.Sites[0].Addr)
	router, err := u.dial(0, client.WithDialer(func(ctx context.Context, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", *addr.Load())
	})).Router("r0-s0/")
	require.NoError(t, err)
	require.NoError(t, router.Wait(t.Context()))
	file := t.TempDir() + "/backup"
	o.Expect(0, "saved", "backup", file)
	for _, site := range u.Sites {
		site.Kill()
	}
	u.eventually("the router keeps its answer, and says that it is behind", func() bool {
		route, _ := router.Lookup(made.Key())
		require.Equal(t, "old:80", route.Address)
		return route.Behind
	})

	u, o = start()
	o.Expect(0, "", "restore", file, "--generation", "1")
	addr.Store(&u.Sites[0].Addr)
	_, err = u.open(u.dial(1), client.Controller{Name: "rival"}).Reserve(t.Context(), host, core, nil)
	require.ErrorIs(t, err, client.ErrHeld)
	u.open(u.dial(2), client.Controller{Name: "heir", Pool: "jobs", Capacity: 1, Address: "new:80"})
	u.eventually("the router names the heir", func() bool {
		route, _ := router.Lookup(made.Key())
		return route.Address == "new:80" && !route.Behind
	})
}
