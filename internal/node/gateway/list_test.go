package gateway_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/wire"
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

func TestAListOfSeveralHomesTakesAnUncreatedOneAsEmpty(t *testing.T) {
	c := newCluster(t)
	node := c.nodes["r0-s1"]
	c.open(node.addr, client.Controller{Name: "owner"}).hold("far/k", "value")
	connection, err := client.Dial([]string{node.addr})
	require.NoError(t, err)
	defer connection.Close()
	list := func(ctx context.Context) (*kestrelv1.ListResponse, error) {
		return kestrelv1.NewOwnershipClient(connection.Conn()).List(ctx, &kestrelv1.ListRequest{})
	}
	node.caller.Table().SetHome("added", east, 0)
	page, err := list(c.ctx)
	require.NoError(t, err)
	require.Len(t, page.Records, 1)

	node.caller.Table().SetHome("added", east, 1)
	ctx, cancel := context.WithTimeout(c.ctx, time.Second)
	defer cancel()
	_, err = list(ctx)
	require.Error(t, err, "a home that has been elsewhere may have records")
}

// noAnswer is a directory that takes all the time there is.
type noAnswer struct{ route.Resolver }

func (noAnswer) ResolveCells(ctx context.Context) error {
	<-ctx.Done()
	return route.ErrRefused
}

func TestADrainByNameBeginsWithoutTheDirectory(t *testing.T) {
	c := newCluster(t)
	node := c.nodes["r0-s1"]
	c.open(node.addr, client.Controller{Name: "owner"}).hold("far/k", "value")
	table := node.caller.Table()
	table.SetResolver(noAnswer{table.Resolver()})
	connection, err := client.Dial([]string{node.addr})
	require.NoError(t, err)
	defer connection.Close()
	ctx, cancel := context.WithTimeout(c.ctx, 3*time.Second)
	defer cancel()
	_, err = kestrelv1.NewOwnershipClient(connection.Conn()).Drain(ctx, &kestrelv1.DrainRequest{Controller: "owner"})
	require.Error(t, err)
	cell, _ := table.Home("far")
	stats, err := node.caller.Census(c.ctx, cell, "", &wire.StatsQuery{Controllers: true})
	require.NoError(t, err)
	require.True(t, slices.ContainsFunc(stats.Controllers, (*wire.Stats_Attached).GetDraining))
}

// lateFounding is a directory in which a cell is being founded until it has been read three times.
type lateFounding struct {
	route.Resolver
	cell  group.ID
	reads atomic.Int32
}

func (l *lateFounding) ResolveCells(context.Context) error {
	l.reads.Add(1)
	return nil
}

func (l *lateFounding) Founding() []group.ID {
	if l.reads.Load() < 3 {
		return []group.ID{l.cell}
	}
	return nil
}

func TestADrainByNameWaitsForACellThatIsBeingFounded(t *testing.T) {
	c := newCluster(t)
	node := c.nodes["r0-s1"]
	table := node.caller.Table()
	cell, _ := table.Home("far")
	table.SetResolver(&lateFounding{Resolver: table.Resolver(), cell: cell})
	connection, err := client.Dial([]string{node.addr})
	require.NoError(t, err)
	defer connection.Close()
	_, err = kestrelv1.NewOwnershipClient(connection.Conn()).Drain(c.ctx, &kestrelv1.DrainRequest{Controller: "owner"})
	require.NoError(t, err)
	require.Empty(t, table.Resolver().Founding())
	stats, err := node.caller.Census(c.ctx, cell, "", &wire.StatsQuery{Drains: true})
	require.NoError(t, err)
	require.Len(t, stats.Drains, 1)
}
