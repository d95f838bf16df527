package gateway_test

import (
	"context"
	"testing"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/net/auth"
	"example.com/kestrel/internal/net/route"
)

// rootless resolves as a node does whose maps lack a home, and that cannot ask the root.
type rootless struct{ route.Resolver }

func (rootless) ResolveHome(context.Context, string) error {
	return route.ErrNoRoot
}

func TestANodeThatMayHaveMissedAHomeLetsASessionAskAgainToLeaveIt(t *testing.T) {
	const token, key = "the secret of the owner", "late/a"
	c := newCluster(t)
	table := c.nodes["r0-s1"].caller.Table()
	table.SetResolver(rootless{table.Resolver()})
	for site, reason := range map[string]kestrelv1.Failure_Reason{"r0-s1": kestrelv1.Failure_REFUSED, "r1-s1": kestrelv1.Failure_INVALID} {
		api := c.api(site, auth.Anyone)
		_, err := api.Release(c.ctx, &kestrelv1.ReleaseRequest{Session: token, Key: key, Fence: 1})
		requireFailure(t, reason, err)
		_, err = api.Cancel(c.ctx, &kestrelv1.CancelRequest{Session: token, Key: key, RequestId: 1})
		requireFailure(t, reason, err)
		_, err = api.Release(c.ctx, &kestrelv1.ReleaseRequest{Key: key, Fence: 1})
		requireFailure(t, reason, err)
	}
}
