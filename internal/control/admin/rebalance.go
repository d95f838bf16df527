package admin

import (
	"context"
	"errors"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/control/rebalance"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/net/auth"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/shared/limits"
)

// Rebalance implements kestrelv1.AdminServer.
func (s *Server) Rebalance(request *kestrelv1.RebalanceRequest, stream kestrelv1.Admin_RebalanceServer) error {
	ctx := stream.Context()
	if err := auth.From(ctx).MayAdminister(); err != nil {
		return err
	}
	if err := s.checkRebalance(ctx, request); err != nil {
		return failure(err)
	}
	config := rebalance.Config{Cells: s.Steward.Caller, Invite: s.Invite, List: s.listCells()}
	config.RegionOf = func(site string) string { return s.Observer.Topology().RegionOf(site) }
	err := rebalance.Run(ctx, config, request, stream.Send)
	if empty := rebalance.NoMembersError(""); errors.As(err, &empty) {
		err = failf(errNotFound, "%s", empty)
	}
	if err != nil {
		return failure(err)
	}
	return nil
}

func (s *Server) checkRebalance(ctx context.Context, request *kestrelv1.RebalanceRequest) error {
	switch err := limits.Name("pool", request.Pool); {
	case request.Pool == "":
		return failf(route.ErrInvalid, "name a pool")
	case err != nil:
		return failf(route.ErrInvalid, "%v", err)
	case request.Region != "" && request.AcrossRegions:
		return failf(route.ErrInvalid, "a pool is evened out within one region or across all, not both")
	case s.atlas().Format() < replica.Format080:
		return failf(route.ErrRefused, "a rebalance needs format 8: run `kestrel admin finish-upgrade`")
	case request.Region == "":
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, limits.RequestTimeout)
	defer cancel()
	_, err := s.findRegion(ctx, request.Region)
	return err
}

// listCells returns a function that makes sure once that the node's maps have every cell, and from then on leaves that to gossip.
func (s *Server) listCells() func(context.Context) ([]group.ID, error) {
	sure := false
	return func(ctx context.Context) (_ []group.ID, err error) {
		if !sure {
			ctx, cancel := context.WithTimeout(ctx, limits.RequestTimeout)
			defer cancel()
			_, err = s.Steward.Maps.Current(ctx)
			sure = err == nil
		}
		return cellsOf(s.atlas()), err
	}
}
