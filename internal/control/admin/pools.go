package admin

import (
	"context"
	"fmt"
	"strings"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/control/overview"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// RetirePool implements kestrelv1.AdminServer. No cell remembers it, so the name can be used again at once.
func (s *Server) RetirePool(ctx context.Context, request *kestrelv1.RetirePoolRequest) (*kestrelv1.Progress, error) {
	return serve(ctx, func(ctx context.Context) (*kestrelv1.Progress, error) {
		pool := request.Pool
		if pool == "" {
			return nil, failf(route.ErrInvalid, "name a pool")
		}
		if err := limits.Name("pool", pool); err != nil {
			return nil, failf(route.ErrInvalid, "%v", err)
		}
		if !request.Force {
			member, err := s.memberOf(ctx, pool)
			switch {
			case err != nil:
				return nil, err
			case member != "" && request.Begun:
				return backInUse(pool, member)
			case member != "":
				return nil, failf(route.ErrRefused, "pool %s still has controllers, such as %s: stop them, or use force", pool, member)
			}
		}
		results, err := s.toEveryCell(ctx, func() *wire.Operation {
			return &wire.Operation{Kind: &wire.Operation_RetirePool{RetirePool: &wire.RetirePool{Pool: pool, Force: request.Force}}}
		})
		left := &wire.Result{}
		for _, result := range results {
			switch result.GetCode() {
			case wire.Code_OK:
				route.AddCounts(left, result)
			case wire.Code_HELD:
				return backInUse(pool, result.Owner)
			default:
				err = fmt.Errorf("one answered %v %s", result.Code, result.Detail)
			}
		}
		if err != nil {
			return waiting("pool %s has not been retired in every cell: %v", pool, err)
		}
		if count := left.Count + route.MissedHomes(left.Homes); count > 0 {
			return waiting("pool %s still has %s to free", pool, overview.Count(int(count), "record"))
		}
		return done("no record waits for pool %s", pool)
	})
}

// memberOf names one of a pool's controllers, if it has any.
func (s *Server) memberOf(ctx context.Context, pool string) (string, error) {
	listed := s.Observer.Controllers(ctx)
	for _, controller := range listed.Controllers {
		if controller.Pool == pool {
			return controller.Name + "@" + controller.Site, nil
		}
	}
	if len(listed.Missing) > 0 {
		return "", failf(route.ErrRefused, "pool %s may have controllers in cells that do not answer: %s", pool, strings.Join(listed.Missing, ", "))
	}
	return "", nil
}

func backInUse(pool, member string) (*kestrelv1.Progress, error) {
	return &kestrelv1.Progress{Reversed: true, Detail: fmt.Sprintf("controller %s has joined pool %s, of whose records some may be free by now", member, pool)}, nil
}
