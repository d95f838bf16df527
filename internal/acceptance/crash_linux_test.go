package acceptance

import (
	"context"
	"io"
	"net"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/launch/launchtest"
)

// proxy passes connections on to a node until cut is called, which closes them all.
func (u user) proxy(site int) (addr string, cut func()) {
	ctx, cut := context.WithCancel(u.Context())
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(u, err)
	context.AfterFunc(ctx, func() { listener.Close() })
	pass := func(from, to net.Conn) {
		context.AfterFunc(ctx, func() { to.Close() })
		_, _ = io.Copy(to, from)
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			if far, err := net.Dial("tcp", u.Sites[site].Addr); err == nil {
				go pass(near, far)
				go pass(far, near)
			}
		}
	}()
	return listener.Addr().String(), cut
}

// causeOfFailover is why a controller lost its records.
func (u user) causeOfFailover(name string) string {
	told, err := kestrelv1.NewAdminClient(u.dial(0).Conn()).Failovers(u.Context(), &kestrelv1.FailoversRequest{})
	require.NoError(u, err)
	i := slices.IndexFunc(told.Failovers, func(f *kestrelv1.Failover) bool { return strings.HasPrefix(f.Controller, name+"@") })
	require.GreaterOrEqual(u, i, 0)
	require.False(u, told.Failovers[i].Planned)
	return told.Failovers[i].Cause
}

func TestOnlyAProcessThatHasEndedCountsAsCrashed(t *testing.T) {
	t.Parallel()
	share(t, launchtest.Start(t, launch.Spec{Sites: []int{3}}), map[string]func(user){
		"killed": func(u user) {
			run := func() *process {
				return u.kestrel(0, "standby", "--name", "killed", "--pool", "killed", "--failback", "--ttl", longTTL)
			}
			owner := run()
			owner.event("ready")
			_, fence := u.hold(0, "--name", "maker")
			u.kestrel(0, "handoff", u.key, "killed", "--fence", fence).exits(0)
			fence = number(u, owner.event("granted")["fence"])
			u.kestrel(0, "put", u.key, "last", "--fence", fence).exits(0)
			heir := u.kestrel(1, "standby", "--pool", "killed", "--ttl", longTTL)
			heir.event("ready")
			owner.signal(syscall.SIGKILL)
			require.Equal(u, "last", heir.event("granted")["value"])
			require.Equal(u, "crashed", u.causeOfFailover("killed"))
			u.kestrel(0, "put", u.key, "late", "--fence", fence).exits(3)

			run()
			c := u.dial(0)
			u.eventually("the record fails back", func() bool { return strings.HasPrefix(u.record(c, u.key).Owner, "killed@") })
		},
		"paused-behind-a-proxy-that-fails": func(u user) {
			addr, cut := u.proxy(0)
			owner := u.start(launchtest.Binary(u), "hold", u.key, "--json", "--addr", addr, "--name", "paused", "--ttl", longTTL.String())
			owner.event("granted")
			heir := u.queue(1)
			owner.signal(syscall.SIGSTOP)
			cut()
			heir.event("granted")
			require.Equal(u, "silent", u.causeOfFailover("paused"))
		},
		"told-by-a-watcher": func(u user) {
			session, err := u.dial(0).Open(u.Context(), client.Controller{Name: "watched", Delegates: true})
			require.NoError(u, err)
			lease, err := session.TryAcquire(u.Context(), u.key)
			require.NoError(u, err)
			heir := u.queue(1)
			require.NoError(u, session.Crashed(u.Context()))
			require.ErrorIs(u, lease.Err(), client.ErrLost)
			heir.event("granted")
			require.Equal(u, "crashed", u.causeOfFailover("watched"))
		},
	})
}
