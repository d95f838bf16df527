package gateway

import (
	"context"
	"strings"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/node/route"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

const (
	// maxReads is how many gets, lists and watches a node serves at once. It refuses further ones.
	maxReads = 4096
	// watchWait is how long a replica keeps a watch's question. Nothing else would show that the
	// replica has died, so this bounds how long changes can then be held up.
	watchWait = 3 * time.Second
)

// admitRead takes a place among the reads in progress, which the caller gives back with endRead.
func (g *Server) admitRead() error {
	select {
	case g.reads <- struct{}{}:
		return nil
	default:
		return failf(kestrelv1.Failure_REFUSED, "this node has %d reads and watches in progress, which is its limit", maxReads)
	}
}

func (g *Server) endRead() { <-g.reads }

// query reads the cell that serves a home. Subject is what an error names.
func (g *Server) query(ctx context.Context, home, subject string, query route.CellQuery) (*wire.Answer, error) {
	answer, _, err := g.config.Caller.QueryHome(ctx, home, query)
	if err != nil {
		return nil, asFailure(err)
	}
	if err := g.config.Codec.admit(answer.SizeVT()); err != nil {
		return nil, err
	}
	return answer, codeError(answer.Code, answer.Detail, subject)
}

func getQuery(key string) route.CellQuery {
	return route.CellQuery{Query: &wire.Query{Kind: &wire.Query_Get{Get: key}}}
}

func (g *Server) get(who caller, key string, deadline time.Time, finish finisher) error {
	home, err := who.home(key)
	if err != nil {
		return err
	}
	if err := g.admitRead(); err != nil {
		return err
	}
	go func() {
		defer g.endRead()
		ctx, cancel := context.WithDeadline(context.Background(), deadline)
		defer cancel()
		answer, err := g.query(ctx, home, key, getQuery(key))
		result := &kestrelv1.OperationResult{}
		for _, record := range answer.GetRecords() {
			result.Record = publicRecord(record)
		}
		finish(result, err)
	}()
	return nil
}

func publicRecord(r *wire.Record) *kestrelv1.Record {
	return &kestrelv1.Record{
		Key: r.GetKey(), Value: r.GetValue(), Version: r.GetVersion(), Owner: r.GetOwner(), Fence: r.GetFence(),
		Bundle: r.GetBundle(), Pool: r.GetPool(), Queue: r.GetQueue(),
	}
}

// Locate implements kestrelv1.OwnershipServer.
func (g *Server) Locate(ctx context.Context, request *kestrelv1.LocateRequest) (*kestrelv1.LocateResponse, error) {
	home, err := newCaller(ctx, "").home(request.Key)
	if err != nil {
		return nil, asFailure(err)
	}
	ctx, cancel := bound(ctx)
	defer cancel()
	// Only the cell that serves the home, under a leader with a majority, answers a read.
	_, cell, err := g.config.Caller.QueryHome(ctx, home, getQuery(request.Key))
	if err != nil {
		return nil, asFailure(err)
	}
	voters, _ := g.config.Caller.Table().Voters(cell)
	return &kestrelv1.LocateResponse{Cell: cell.String(), Leader: g.config.Caller.Leader(cell), Voters: voters}, nil
}

// Watch implements kestrelv1.OwnershipServer.
func (g *Server) Watch(request *kestrelv1.WatchRequest, stream kestrelv1.Ownership_WatchServer) error {
	home, err := newCaller(stream.Context(), "").prefixHome(request.Prefix)
	if err != nil {
		return asFailure(err)
	}
	if home == "" {
		return invalidf("a watch's prefix must start with \"home/\", and %q does not", request.Prefix)
	}
	if err := g.admitRead(); err != nil {
		return err
	}
	defer g.endRead()
	ctx, cancel := context.WithCancel(stream.Context())
	defer cancel()
	defer context.AfterFunc(g.leaving, cancel)()
	if err = g.watch(ctx, home, request, stream); g.leaving.Err() != nil {
		return failf(kestrelv1.Failure_REFUSED, "this node is stopping; resume the watch on another")
	}
	return err
}

func (g *Server) watch(ctx context.Context, home string, request *kestrelv1.WatchRequest, stream kestrelv1.Ownership_WatchServer) error {
	now, err := g.query(ctx, home, request.Prefix, listQuery(&wire.ListQuery{Prefix: request.Prefix, Limit: 1}))
	if err != nil {
		return err
	}
	response := &kestrelv1.WatchResponse{Revision: now.Position}
	if request.After != nil {
		if response.Revision = *request.After; response.Revision > now.Position {
			return invalidf("home %q has reached only revision %d, not %d", home, now.Position, response.Revision)
		}
	}
	for {
		if err := stream.Send(response); err != nil {
			return err
		}
		// Changes outside the prefix move the revision on too, but are worth a message only now
		// and then, so that a watch that resumes is not too far behind.
		watch := &wire.WatchQuery{Prefix: request.Prefix, After: response.Revision}
		sent, sentAt := response.Revision, time.Now()
		response = &kestrelv1.WatchResponse{}
		for len(response.Changes) == 0 && (watch.After == sent || time.Since(sentAt) < watchWait) {
			query := route.CellQuery{Query: &wire.Query{Kind: &wire.Query_Watch{Watch: watch}}, Stale: true, Wait: watchWait}
			answer, err := g.query(ctx, home, request.Prefix, query)
			if err != nil {
				return err
			}
			watch.After = max(watch.After, answer.Position)
			response.Revision = watch.After
			for _, event := range answer.Events {
				change := &kestrelv1.Change{Kind: kestrelv1.Change_Kind(event.Kind), Revision: event.Revision, Record: publicRecord(event.Record)}
				response.Changes = append(response.Changes, change)
			}
		}
	}
}

// prefixHome checks a prefix and returns the home that it lies in, or "" if it has no slash.
func (c caller) prefixHome(prefix string) (string, error) {
	if len(prefix) > limits.KeyBytes {
		return "", invalidf("prefix is %d bytes; the limit is %d", len(prefix), limits.KeyBytes)
	}
	home, _, inHome := strings.Cut(prefix, "/")
	if !inHome {
		home = ""
	} else if home == "" {
		return "", invalidf("prefix %q names no home", prefix)
	}
	return home, c.MayUseKey(prefix)
}
