package admin

import (
	"context"
	"strings"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/control/quota"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// namedLaggards is how many of the cells that lack a quota are named.
const namedLaggards = 5

// SetQuota implements kestrelv1.AdminServer.
func (s *Server) SetQuota(ctx context.Context, request *kestrelv1.SetQuotaRequest) (*kestrelv1.Progress, error) {
	return serve(ctx, func(ctx context.Context) (*kestrelv1.Progress, error) {
		if request.Quota == nil {
			return nil, failf(route.ErrInvalid, "the request has no quota")
		}
		prefix, err := limits.CanonicalPrefix(request.Quota.Prefix)
		if err != nil {
			return nil, failf(route.ErrInvalid, "%v", err)
		}
		var version uint64
		var reversed bool
		err = s.Steward.Maps.Update(ctx, group.Root, func(root *wire.Map) (*wire.Change, error) {
			// A misspelt home would leave its tenant without a limit.
			if home := limits.FirstHome(prefix); home != "" && quota.Limits(request.Quota) && directory.Home(root, home) == nil {
				return nil, failf(errNotFound, "there is no home %q", home)
			}
			next, err := quota.With(root.Quotas, request.Quota)
			if err != nil {
				return nil, failf(route.ErrInvalid, "%v", err)
			}
			version = max(root.Quotas.GetVersion(), next.GetVersion())
			if request.Watch {
				reversed = next != nil
				return nil, nil
			}
			return &wire.Change{Quotas: next}, nil
		})
		if err != nil {
			return nil, err
		}
		if reversed {
			return &kestrelv1.Progress{Reversed: true, Detail: "the quota of " + prefix + " has been changed since"}, nil
		}
		switch lacking := s.Observer.LackingQuotas(ctx, version); {
		case len(lacking) > namedLaggards:
			return waiting("waiting for %d cells to take the change", len(lacking))
		case len(lacking) > 0:
			return waiting("waiting for these cells to take the change: %s", strings.Join(lacking, ", "))
		case quota.Limits(request.Quota):
			return done("every cell enforces the quota of %s, in each home that it covers", prefix)
		}
		return done("%s has no quota", prefix)
	})
}
