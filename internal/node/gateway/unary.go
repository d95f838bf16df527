package gateway

import (
	"context"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/node/failure"
	"example.com/kestrel/internal/node/inflow"
	"example.com/kestrel/internal/wire"
)

// Acquire implements kestrelv1.OwnershipServer.
func (g *Server) Acquire(ctx context.Context, request *kestrelv1.AcquireRequest) (*kestrelv1.AcquireResponse, error) {
	result, err := g.run(ctx, request.Session, &kestrelv1.Operation{Kind: &kestrelv1.Operation_Acquire{Acquire: request}})
	return result.GetAcquire(), err
}

// Cancel implements kestrelv1.OwnershipServer.
func (g *Server) Cancel(ctx context.Context, request *kestrelv1.CancelRequest) (*kestrelv1.CancelResponse, error) {
	result, err := g.run(ctx, request.Session, &kestrelv1.Operation{Kind: &kestrelv1.Operation_Cancel{Cancel: request}})
	return &kestrelv1.CancelResponse{Late: result.GetLate(), ReturnedFence: result.GetReturnedFence()}, err
}

// Release implements kestrelv1.OwnershipServer.
func (g *Server) Release(ctx context.Context, request *kestrelv1.ReleaseRequest) (*kestrelv1.ReleaseResponse, error) {
	_, err := g.run(ctx, request.Session, &kestrelv1.Operation{Kind: &kestrelv1.Operation_Release{Release: request}})
	return &kestrelv1.ReleaseResponse{}, err
}

// Batch implements kestrelv1.OwnershipServer.
func (g *Server) Batch(ctx context.Context, request *kestrelv1.BatchRequest) (*kestrelv1.BatchResponse, error) {
	result, err := g.run(ctx, request.Session, &kestrelv1.Operation{Kind: &kestrelv1.Operation_Batch{Batch: request}})
	return &kestrelv1.BatchResponse{Versions: result.GetVersions(), AliasLists: result.GetAliasLists()}, err
}

// Put implements kestrelv1.OwnershipServer.
func (g *Server) Put(ctx context.Context, request *kestrelv1.PutRequest) (*kestrelv1.PutResponse, error) {
	put := &kestrelv1.Mutation{Key: request.Key, Fence: request.Fence, Value: request.Value, ExpectedVersion: request.ExpectedVersion, Expiry: request.Expiry, Aliases: request.Aliases}
	batch, err := g.Batch(ctx, &kestrelv1.BatchRequest{Mutations: []*kestrelv1.Mutation{put}})
	if err != nil {
		return nil, err
	}
	response := &kestrelv1.PutResponse{Version: batch.Versions[0]}
	if len(batch.AliasLists) > 0 {
		response.Aliases = batch.AliasLists[0].Aliases
	}
	return response, nil
}

// Delete implements kestrelv1.OwnershipServer.
func (g *Server) Delete(ctx context.Context, request *kestrelv1.DeleteRequest) (*kestrelv1.DeleteResponse, error) {
	remove := &kestrelv1.Mutation{Key: request.Key, Fence: request.Fence, Delete: true, ExpectedVersion: request.ExpectedVersion}
	_, err := g.Batch(ctx, &kestrelv1.BatchRequest{Mutations: []*kestrelv1.Mutation{remove}})
	return &kestrelv1.DeleteResponse{}, err
}

// Revoke implements kestrelv1.OwnershipServer.
func (g *Server) Revoke(ctx context.Context, request *kestrelv1.RevokeRequest) (*kestrelv1.RevokeResponse, error) {
	who := newCaller(ctx, "")
	if !who.IsOperator() {
		return nil, failure.Of(who.Deny("administer the cluster, and so not revoke %q", request.Key))
	}
	home, err := who.home(request.Key)
	if err != nil {
		return nil, failure.Of(err)
	}
	ctx, cancel := inflow.Bound(ctx)
	defer cancel()
	body := who.operation()
	body.Kind = &wire.Operation_Revoke{Revoke: &wire.Revoke{Key: request.Key, Force: request.Force}}
	done := make(chan error, 1)
	op := simple(body, home, request.Key, func(_ *kestrelv1.OperationResult, err error) { done <- err })
	op.Deadline, _ = ctx.Deadline()
	g.config.Caller.Submit(op)
	return &kestrelv1.RevokeResponse{}, <-done
}
