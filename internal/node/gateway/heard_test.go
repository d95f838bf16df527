package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/net/auth"
	"example.com/kestrel/internal/shared/limits"
)

func TestOnlyADeliveredGrantChangesARecordsPool(t *testing.T) {
	for delivered, pool := range map[bool]string{false: "radios", true: "tools"} {
		t.Run(pool, func(t *testing.T) {
			c := newCluster(t)
			api, token := c.api("r0-s1", auth.Anyone), "the secret of this tool"
			_, err := api.OpenSession(c.ctx, &kestrelv1.OpenSessionRequest{Session: token, Name: "tool", Pool: "tools", TtlMs: 10_000})
			require.NoError(t, err)
			_, err = api.Acquire(c.ctx, &kestrelv1.AcquireRequest{Session: token, Key: "east/own", RequestId: 1})
			require.NoError(t, err)
			owner := c.open(c.nodes["r0-s1"].addr, client.Controller{Name: "owner", Pool: "radios"})
			lease := owner.hold("east/a", "passed")
			renew := func(sequence uint64) {
				_, err := api.Renew(c.ctx, &kestrelv1.RenewRequest{Session: token, Sequence: sequence})
				require.NoError(t, err)
			}
			renew(1)
			require.NoError(t, lease.Handoff(c.ctx, "tool"))
			if delivered {
				events, err := api.Events(c.ctx, &kestrelv1.EventsRequest{Session: token})
				require.NoError(t, err)
				for page := new(kestrelv1.EventsResponse); len(page.Events) == 0; {
					page, err = events.Recv()
					require.NoError(t, err)
				}
			}
			renew(2)
			_, err = api.CloseSession(c.ctx, &kestrelv1.CloseSessionRequest{Session: token, Crashed: true})
			require.NoError(t, err)
			record, err := owner.client.Get(c.ctx, "east/a")
			require.NoError(t, err)
			require.Equal(t, pool, record.Pool)
		})
	}
}

// A dead machine's connection stays open, so its node can still send it the grant.
func TestAHandoffJustAfterANearNamesakesLastRenewalReachesTheLiveOne(t *testing.T) {
	c := newCluster(t)
	api, token := c.api("r0-s1", auth.Anyone), "the secret of this tool"
	_, err := api.OpenSession(c.ctx, &kestrelv1.OpenSessionRequest{Session: token, Name: "tool", TtlMs: 10_000})
	require.NoError(t, err)
	far := c.open(c.nodes["r1-s1"].addr, client.Controller{Name: "tool", TTL: limits.MaximumTTL})
	far.hold("east/far", "value")
	owner := c.open(c.nodes["r0-s1"].addr, client.Controller{Name: "owner", TTL: limits.MaximumTTL})
	lease := owner.hold("east/a", "passed")
	_, err = api.Acquire(c.ctx, &kestrelv1.AcquireRequest{Session: token, Key: "east/near", RequestId: 1})
	require.NoError(t, err)
	events, err := api.Events(c.ctx, &kestrelv1.EventsRequest{Session: token})
	require.NoError(t, err)
	_, err = api.Renew(c.ctx, &kestrelv1.RenewRequest{Session: token, Sequence: 1})
	require.NoError(t, err)
	require.NoError(t, lease.Handoff(c.ctx, "tool"))
	for page := new(kestrelv1.EventsResponse); len(page.Events) == 0; {
		page, err = events.Recv()
		require.NoError(t, err)
	}
	_, err = api.CloseSession(c.ctx, &kestrelv1.CloseSessionRequest{Session: token, Crashed: true})
	require.NoError(t, err)
	require.Eventually(t, func() bool { return len(far.Leases()) == 2 }, patience, 10*time.Millisecond)
}
