package gateway

import (
	"cmp"
	"context"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/node/reads"
	"example.com/kestrel/internal/process/budget"
)

// The calls that need no session are served by package reads.

func (g *Server) newReads() *reads.Server {
	c := g.config
	return reads.New(reads.Config{
		Site: c.Site, Network: c.Network, Topology: c.Topology, Caller: c.Caller, Codec: c.Codec, Maps: c.Maps, Explain: c.Explain,
		Leaving: g.leaving, KnownCell: g.probed, Logger: c.Logger,
		Incarnation: func(ctx context.Context) (uint32, error) {
			mark, err := g.incarnation(ctx)
			return uint32(mark), err
		},
		ReadBytes:    cmp.Or(c.ReadBytes, budget.Bytes(budget.Reads)),
		WatchBytes:   cmp.Or(c.WatchBytes, budget.Bytes(budget.Watches)),
		OpeningBytes: budget.CallBytes(),
	})
}

// Get implements kestrelv1.OwnershipServer.
func (g *Server) Get(ctx context.Context, request *kestrelv1.GetRequest) (_ *kestrelv1.GetResponse, err error) {
	defer func(started time.Time) { g.metrics.observe("get", started, err) }(time.Now())
	g.busy.Add(1)
	defer g.busy.Add(-1)
	return g.reads.Get(ctx, request)
}

// get is Get for an Operate stream.
func (g *Server) get(who caller, key string, deadline time.Time, finish finisher) error {
	return g.reads.StartGet(who.Identity, who.connection, key, deadline, func(record *kestrelv1.Record, err error) {
		finish(&kestrelv1.OperationResult{Record: record}, err)
	})
}

// List implements kestrelv1.OwnershipServer.
func (g *Server) List(ctx context.Context, request *kestrelv1.ListRequest) (_ *kestrelv1.ListResponse, err error) {
	defer func(started time.Time) { g.metrics.observe("list", started, err) }(time.Now())
	return g.reads.List(ctx, request)
}

// Locate implements kestrelv1.OwnershipServer.
func (g *Server) Locate(ctx context.Context, request *kestrelv1.LocateRequest) (*kestrelv1.LocateResponse, error) {
	return g.reads.Locate(ctx, request)
}

// Watch implements kestrelv1.OwnershipServer.
func (g *Server) Watch(request *kestrelv1.WatchRequest, stream kestrelv1.Ownership_WatchServer) error {
	return g.reads.Watch(request, stream)
}

// Feed implements kestrelv1.OwnershipServer.
func (g *Server) Feed(request *kestrelv1.FeedRequest, stream kestrelv1.Ownership_FeedServer) error {
	return g.reads.Feed(request, stream)
}

// probed returns the cell that a client has named, if this node knows it.
func (g *Server) probed(ctx context.Context, public uint64) (cell group.ID, known bool) {
	if public == 0 {
		return 0, false
	}
	mark, err := g.incarnation(ctx)
	cell, own := mark.cell(public)
	return cell, err == nil && own && cell.IsCell() && g.knows(cell)
}
