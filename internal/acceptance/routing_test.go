package acceptance

import (
	"context"
	"fmt"
	"strings"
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
