package gateway_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/node/route"
)

// oneAnswer is a directory that says once which homes there are, and is then down.
type oneAnswer struct {
	route.Resolver
	asked atomic.Bool
}

func (r *oneAnswer) ResolveHomes(context.Context, string) error {
	if r.asked.Swap(true) {
		return route.ErrRefused
	}
	return nil
}

func TestLaterPagesNeedTheDirectoryOnlyAtANodeThatKnowsOtherHomes(t *testing.T) {
	c := newCluster(t)
	node := c.nodes["r0-s1"]
	table := node.caller.Table()
	table.SetResolver(&oneAnswer{Resolver: table.Resolver()})
	connection, err := client.Dial([]string{node.addr})
	require.NoError(t, err)
	defer connection.Close()
	api := kestrelv1.NewOwnershipClient(connection.Conn())

	first, err := api.List(c.ctx, &kestrelv1.ListRequest{})
	require.NoError(t, err)
	next := &kestrelv1.ListRequest{After: "far/", ReadAt: first.ReadAt}
	_, err = api.List(c.ctx, next)
	require.NoError(t, err)
	_, err = api.List(c.ctx, &kestrelv1.ListRequest{})
	require.ErrorIs(t, client.ReadError(err), client.ErrRefused, "a new list")
	table.SetHome("added", east, 0)
	_, err = api.List(c.ctx, next)
	require.ErrorIs(t, client.ReadError(err), client.ErrRefused, "other homes")
}
