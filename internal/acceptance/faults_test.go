package acceptance

import (
	"bytes"
	"fmt"
	"maps"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/launch/launchtest"
)

func TestSessionsThroughFaults(t *testing.T) {
	t.Parallel()
	u := user{T: t, Cluster: launchtest.Start(t, launch.Spec{Sites: []int{2, 2, 1}})}
	u.key = u.Sites[0].Name + "/faults"
	own := u.Sites[4]
	c := u.dial(4)
	lease := u.acquire(u.open(c, client.Controller{Name: "steady"}), u.key)

	changes := make(chan client.Change, 8192)
	go func() {
		defer close(changes)
		for change, err := range c.Watch(t.Context(), u.key, client.Now) {
			if err == nil {
				changes <- change
			}
		}
	}()
	require.Equal(t, client.Started, receive(u, changes).Kind)
	_, version := lease.Value()

	// inFlight lets some writes reach the cell before a fault, and leaves others on their way.
	inFlight := func(lease *client.Lease, fault func()) {
		_, start := lease.Value()
		u.pipeline(lease, 600, func() {
			for _, version := lease.Value(); version == start && !t.Failed(); _, version = lease.Value() {
				time.Sleep(100 * time.Microsecond)
			}
			fault()
		})
	}
	t.Log("the session's node crashes and comes back")
	inFlight(lease, func() { require.NoError(t, own.Restart()) })
	for range 600 {
		version++
		require.Equal(t, version, receive(u, changes).Record.Version, "the watch must have each change once")
	}
	launchtest.WaitReady(t, u.Cluster)

	t.Log("a session with a list of nodes leaves one that hangs")
	listed, err := client.Dial([]string{u.Sites[3].Addr, u.Sites[1].Addr})
	require.NoError(t, err)
	defer listed.Close()
	roaming := u.acquire(u.open(listed, client.Controller{Name: "roaming", TTL: 4 * time.Second}), u.key+"/roaming")
	inFlight(roaming, u.Sites[3].Pause)
	u.Sites[3].Resume()

	t.Log("a session follows the advice of a node that stops")
	advised := u.acquire(u.open(u.dial(2), client.Controller{Name: "advised"}), u.key+"/advised")
	inFlight(advised, u.Sites[2].Stop)

	t.Log("without a majority a leased program is paused, and nobody becomes the owner")
	program := u.kestrel(4, "hold", u.key+"/program", "--ttl", "3s", "--", "sh", "-c", `echo "{\"pid\": $$}"; exec sleep 600`)
	printed := program.next()
	maps.Copy(printed, program.next())
	paused := func() bool {
		state, err := exec.Command("ps", "-o", "stat=", "-p", fmt.Sprint(printed["pid"])).Output()
		require.NoError(t, err)
		// A stopped process that is also pinned shows as "t".
		return bytes.ContainsAny(state, "Tt")
	}
	u.Sites[0].Pause()
	u.Sites[1].Pause()
	holder := u.kestrel(4, "hold", u.key+"/refused", "--timeout", "1s")
	require.Contains(t, []int{4, 5}, receive(u, holder.exit))
	require.Empty(t, receive(u, holder.lines))
	u.kestrel(4, "get", u.key, "--timeout", "1s").exits(4)
	program.event("doubt")
	u.eventually("the program is paused", paused)
	u.Sites[0].Resume()
	u.Sites[1].Resume()
	program.event("resumed")
	u.eventually("the program runs again", func() bool { return !paused() })
	program.signal(syscall.SIGTERM).exits(0)
}
