package gateway_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/net/auth"
	"example.com/kestrel/internal/wire"
)

// The first attempt may be waiting in another node, and find the controller running when it arrives.
func TestTheRetryOfAHandoffIsNeverRefused(t *testing.T) {
	c := newCluster(t)
	api := c.api("r0-s1", auth.Anyone)
	token := c.session(api, "owner")
	acquired, err := api.Acquire(c.ctx, &kestrelv1.AcquireRequest{Session: token, Key: "east/a"})
	require.NoError(t, err)
	handoff := &kestrelv1.ReleaseRequest{Session: token, Key: "east/a", Fence: acquired.Grant.Fence, To: "nobody@r0-s1", RequestId: 1}
	_, err = api.Release(c.ctx, handoff)
	requireFailure(t, kestrelv1.Failure_REFUSED, err)
	handoff.RequestId, handoff.Retry = 2, true
	_, err = api.Release(c.ctx, handoff)
	requireFailure(t, kestrelv1.Failure_UNKNOWN, err)
}

func TestADrainIsNotOverWhileNoCellHasCountedAHome(t *testing.T) {
	c := newCluster(t)
	c.open(c.nodes["r0-s1"].addr, client.Controller{Name: "owner"}).hold("east/a", "1")
	// This is what a drain sees that asks the new cell just before a move, and the old one just after.
	for _, step := range []wire.MoveStep_Step{wire.MoveStep_FREEZE, wire.MoveStep_FINISH} {
		c.do(east, &wire.Operation{Kind: &wire.Operation_Move{Move: &wire.MoveStep{Step: step, Home: "east", Epoch: 1, Target: uint64(west)}}})
	}
	drained, err := c.api("r1-s1", auth.Anyone).Drain(c.ctx, &kestrelv1.DrainRequest{Controller: "owner"})
	require.NoError(t, err)
	require.NotZero(t, drained.Remaining)
}
