package gateway_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/net/auth"
	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/net/transport/transporttest"
)

// Small answers pass throughout, as they do on other connections than the one that the grant has clogged.
func TestAnHeirIsReplacedOnlyIfNoLargeMessageReachesItsSite(t *testing.T) {
	for name, holed := range map[string]bool{"large ones are dropped": true, "the grant is only late": false} {
		t.Run(name, func(t *testing.T) {
			replaced := grantLate(t, holed, 6*time.Second)
			if holed {
				require.Eventually(t, replaced, patience, 100*time.Millisecond)
			} else {
				require.Never(t, replaced, 14*time.Second, 100*time.Millisecond)
			}
		})
	}
}

// A known issue: the heir would lose any other leases too, although their small writes pass.
func TestAnHeirWhoseGrantNeverCrossesIsStillEnded(t *testing.T) {
	require.Eventually(t, grantLate(t, false, time.Hour), patience, 100*time.Millisecond)
}

// grantLate returns a function that renews the heir, and reports whether it has been ended.
func grantLate(t *testing.T, holed bool, late time.Duration) func() bool {
	const site = "r1-s1"
	c := newCluster(t)
	owner := c.open(c.nodes["r0-s1"].addr, client.Controller{Name: "owner"})
	lease := owner.hold("east/a", strings.Repeat("x", 4<<10))
	// The library would go to another node.
	api := c.api(site, auth.Anyone)
	opened, err := api.OpenSession(c.ctx, &kestrelv1.OpenSessionRequest{Name: "heir", TtlMs: 4000})
	require.NoError(t, err)
	_, err = api.Events(c.ctx, &kestrelv1.EventsRequest{Session: opened.Session})
	require.NoError(t, err)
	_, err = api.Acquire(c.ctx, &kestrelv1.AcquireRequest{Session: opened.Session, Key: "east/a", Queue: true, RequestId: 1})
	require.NoError(t, err)
	arrives := time.Now().Add(late)
	c.hub.Drop(func(m transporttest.Message) bool {
		return m.To == site && m.Lane != transport.LaneDatagram && len(m.Payload) > 1000 && (holed || len(m.Payload) > 4<<10 && time.Now().Before(arrives))
	})
	require.NoError(t, lease.Release(c.ctx))
	sequence := uint64(0)
	return func() bool {
		sequence++
		renewed, err := api.Renew(c.ctx, &kestrelv1.RenewRequest{Session: opened.Session, Sequence: sequence})
		return err == nil && renewed.Confirmations[0].Ended
	}
}

func TestAnEchoComesBack(t *testing.T) {
	c := newCluster(t)
	api := c.api("r0-s1", auth.Anyone)
	opened, err := api.OpenSession(c.ctx, &kestrelv1.OpenSessionRequest{Name: "owner"})
	require.NoError(t, err)
	for sent, back := range map[int]int{2 << 10: 2 << 10, 1 << 20: 16 << 10} {
		answer, err := api.Renew(c.ctx, &kestrelv1.RenewRequest{Session: opened.Session, Echo: make([]byte, sent)})
		require.NoError(t, err)
		require.Len(t, answer.Echo, back)
	}
}
