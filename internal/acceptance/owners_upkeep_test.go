package acceptance

import (
	"context"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/client"
	"example.com/kestrel/client/leader"
	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/launch/launchtest"
)

func TestAHeldProgramsWritesFollowItsSession(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has abstract sockets")
	}
	t.Parallel()
	cluster := launchtest.Start(t, launch.Spec{Sites: []int{3}})
	u := user{t, cluster, cluster.Sites[0].Name + "/written"}
	u.holdWith(`while :; do save again; sleep 0.1; done`)
	cluster.Sites[0].Stop()
	c := u.dial(1)
	stoppedAt := u.record(c, u.key).Version
	u.eventually("the program goes on writing", func() bool { return u.record(c, u.key).Version > stoppedAt+1 })
}

func TestALeaderHasTheFleetsTTL(t *testing.T) {
	t.Parallel()
	cluster := launchtest.Start(t, launch.Spec{Sites: []int{1}, Customize: func(s *topology.Topology) { s.Settings.TTL = longTTL }})
	u := user{t, cluster, cluster.Sites[0].Name + "/leader"}
	c := u.dial(0)
	session, err := c.Open(t.Context(), client.Controller{Name: "beside", TTL: longTTL * 3 / 10})
	require.NoError(t, err)
	require.NoError(t, leader.Run(t.Context(), c, u.key, func(ctx context.Context, _ client.Fence) {
		beside, err := session.TryAcquire(ctx, u.key+"-beside")
		if err != nil {
			t.Error(err)
			return
		}
		cluster.Sites[0].Pause()
		defer cluster.Sites[0].Resume()
		if <-beside.Context().Done(); ctx.Err() != nil {
			t.Error("the leader's term has ended before a lease with a shorter TTL")
			c.Close()
		}
	}))
}
