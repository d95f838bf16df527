package admin

import (
	"context"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/control/overview"
	"example.com/kestrel/internal/net/route"
)

// Failovers implements kestrelv1.AdminServer.
func (s *Server) Failovers(ctx context.Context, request *kestrelv1.FailoversRequest) (*kestrelv1.FailoversResponse, error) {
	return show(ctx, func(ctx context.Context) (*kestrelv1.FailoversResponse, error) {
		if request.Limit > overview.MaxFailovers {
			return nil, failf(route.ErrInvalid, "the limit is at most %d, not %d", overview.MaxFailovers, request.Limit)
		}
		return s.Observer.Failovers(ctx, request), nil
	})
}

// Controllers implements kestrelv1.AdminServer.
func (s *Server) Controllers(ctx context.Context, _ *kestrelv1.ControllersRequest) (*kestrelv1.ControllersResponse, error) {
	return show(ctx, func(ctx context.Context) (*kestrelv1.ControllersResponse, error) {
		return s.Observer.Controllers(ctx), nil
	})
}
