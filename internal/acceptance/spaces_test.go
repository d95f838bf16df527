package acceptance

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/launch/launchtest"
)

func TestAnySiteFindsASubscriberByItsID(t *testing.T) {
	t.Parallel()
	u := user{T: t, Cluster: launchtest.Start(t, launch.Spec{Sites: []int{2, 2, 1}})}
	const subscribers, count = client.Space("subscribers"), 20
	first, second := u.dial(0), u.dial(4)
	old, next := u.open(first, client.Controller{Name: "meter", Pool: "pool"}), u.open(second, client.Controller{Name: "meter", Pool: "pool"})
	kestrel := u.Sites[0].Argv[0]
	u.start(kestrel, "admin", "add-space", "no/slash", "--addr", u.Sites[0].Addr).exits(2)
	for _, site := range u.Sites[:2] {
		u.start(kestrel, "admin", "add-space", string(subscribers), "--addr", site.Addr).exits(0)
	}

	cells := map[string]bool{}
	for id := range count {
		key := subscribers.Key(fmt.Sprint(id))
		_, err := old.CreateBundle(t.Context(), key, map[string][]byte{key: []byte("session"), key + "/firewall": []byte("rules")})
		require.NoError(t, err)
		lease, err := next.Request(t.Context(), key)
		require.NoError(t, err)
		require.Len(t, lease.Mates(), 2)
		location, err := second.Locate(t.Context(), key)
		require.NoError(t, err)
		cells[location.Cell] = true
	}
	require.Greater(t, len(cells), 1)
	require.Empty(t, old.Leases())

	listed := 0
	for record, err := range second.List(t.Context(), client.Filter{Prefix: subscribers.Prefix()}) {
		require.NoError(t, err)
		require.Equal(t, "meter@"+u.Sites[4].Name, record.Owner)
		listed++
	}
	require.Equal(t, 2*count, listed)

	// The check value of CRC-32 is 0xcbf43926. Records would be lost to their users if this changed.
	printed := u.start(kestrel, "key", string(subscribers), "123456789").exits(0)
	require.Equal(t, "subscribers.38/123456789", strings.TrimSpace(<-printed.lines))
}
