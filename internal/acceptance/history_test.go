package acceptance

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/launch/launchtest"
)

func TestAnOperatorSeesWhatHappened(t *testing.T) {
	t.Parallel()
	u := user{T: t, Cluster: launchtest.Start(t, launch.Spec{Sites: []int{1, 1, 1}})}
	key, ownerName, heirName := u.Sites[0].Name+"/a", "owner@"+u.Sites[0].Name, "heir@"+u.Sites[1].Name
	status := func(code int, flags ...any) object {
		p := u.kestrel(2, append([]any{"status"}, flags...)...)
		defer p.exits(code)
		return p.next()
	}
	owner := u.kestrel(0, "hold", key, "--name", "owner", "--pool", "p", "--ttl", "4s")
	owner.event("granted")
	require.Contains(t, status(0, "--wait", "30s")["warnings"], "Some records would find no heir if their region died now: those held in r0.")

	t.Log("the owner falls silent with nobody to inherit")
	silenced := time.Now()
	owner.signal(syscall.SIGSTOP)
	u.eventually("the record waits", func() bool { return status(0)["health"] == "DEGRADED" })
	require.Contains(t, status(7, "--check")["warnings"], "1 record waiting for an owner. To list them: kestrel list --waiting")
	require.Equal(t, key, u.kestrel(2, "list", "--waiting").next()["key"])

	heir := u.kestrel(1, "standby", "--name", "heir", "--pool", "p", "--capacity", 7, "--ttl", "10s")
	status(0, "--wait", "30s")
	listed := u.kestrel(2, "controllers").next()
	require.Equal(t, []any{"heir", u.Sites[1].Name, "p"}, []any{listed["name"], listed["site"], listed["pool"]})
	require.Equal(t, []int64{1, 7}, []int64{number(t, listed["held"]), number(t, listed["capacity"])})

	told := u.kestrel(0, "failovers").next()
	require.Equal(t, []any{ownerName, "silent", []any{heirName}}, []any{told["controller"], told["cause"], told["heirs"]})
	at, err := time.Parse(time.RFC3339, told["at"].(string))
	require.NoError(t, err)
	require.WithinDuration(t, silenced, at, 4*time.Second)
	require.GreaterOrEqual(t, number(t, told["took_ms"]), int64(4000))

	t.Log("every node tells the same, also after all have crashed")
	heir.signal(syscall.SIGSTOP)
	for _, site := range u.Sites {
		require.NoError(t, site.Restart())
	}
	launchtest.WaitReady(t, u.Cluster)
	for site := range u.Sites {
		require.Equal(t, told, u.kestrel(site, "failovers").next())
	}
}
