package acceptance

import (
	"os/exec"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/launch/launchtest"
)

// The manual forbids formatting a replaced disk. An operator who does so anyway must lose nothing.
func TestFormattingReplacedDisksLosesNothing(t *testing.T) {
	t.Parallel()
	u := user{T: t, Cluster: launchtest.Start(t, launch.Spec{Sites: []int{2, 2, 1}})}
	c := u.dial(4)
	session := u.open(c, client.Controller{Name: "steady"})
	var leases []*client.Lease
	for _, site := range u.Sites {
		leases = append(leases, u.acquire(session, site.Name+"/kept"))
	}
	write := func(value string) {
		for _, lease := range leases {
			_, err := lease.Put(t.Context(), []byte(value))
			require.NoError(t, err)
		}
	}
	kept := func(value string) {
		launchtest.WaitReady(t, u.Cluster)
		for _, lease := range leases {
			record := u.record(u.dial(0), lease.Key())
			require.Equal(t, value, string(record.Value))
			require.Equal(t, lease.Fence(), record.Fence)
		}
	}
	for count := 1; count <= 2; count++ {
		write(strconv.Itoa(count))
		u.format(u.Sites[:count]...)
		kept(strconv.Itoa(count))
	}

	t.Log("the only copy of a write is away while the other two are formatted")
	formatted, behind, last := u.Sites[:2], u.Sites[2:4], u.Sites[4]
	for _, site := range behind {
		site.Kill()
	}
	write("3")
	for _, site := range []*launch.Site{last, formatted[0], formatted[1]} {
		site.Kill()
	}
	for _, site := range behind {
		require.NoError(t, site.Start())
	}
	_, err := u.dial(2, client.WithTimeout(time.Second)).Get(t.Context(), leases[0].Key())
	require.ErrorIs(t, err, client.ErrRefused)
	u.format(formatted...)
	_, err = u.dial(2, client.WithTimeout(6*time.Second)).Get(t.Context(), leases[0].Key())
	require.ErrorIs(t, err, client.ErrRefused)
	require.NoError(t, last.Start())
	launchtest.WaitReady(t, u.Cluster)
	for _, lease := range leases {
		require.Equal(t, "3", string(u.record(c, lease.Key()).Value))
	}
}

// Four founders are formatted again while the only one with data is down. They must not found the
// groups anew, however long it stays away.
func TestFormattedFoundersWaitForTheLast(t *testing.T) {
	t.Parallel()
	u := user{T: t, Cluster: launchtest.Start(t, launch.Spec{Sites: []int{2, 2, 1}})}
	key := u.Sites[0].Name + "/kept"
	u.acquire(u.open(u.dial(4), client.Controller{Name: "steady"}), key)
	for _, site := range u.Sites {
		site.Kill()
	}
	u.format(u.Sites[:4]...)
	// A new group would answer that there is no such record.
	_, err := u.dial(0, client.WithTimeout(7*time.Second)).Get(t.Context(), key)
	require.ErrorIs(t, err, client.ErrRefused)
	require.NoError(t, u.Sites[4].Start())
	_, err = u.dial(0, client.WithTimeout(5*time.Second)).Get(t.Context(), key)
	require.ErrorIs(t, err, client.ErrRefused, "one disk of five proves nothing")
}

func (u user) format(sites ...*launch.Site) {
	for _, site := range sites {
		require.NoError(u, site.Wipe())
	}
	for _, site := range sites {
		argv := slices.Replace(slices.Clone(site.Argv), 1, 2, "format")
		output, err := exec.Command(argv[0], argv[1:]...).CombinedOutput()
		require.NoError(u, err, "%s", output)
		require.NoError(u, site.Start())
	}
}
