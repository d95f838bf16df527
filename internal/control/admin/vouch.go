package admin

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/control/overview"
	"example.com/kestrel/internal/node/route"
	"example.com/kestrel/internal/wire"
)

// VouchSite implements kestrelv1.AdminServer. It needs no quorum.
func (s *Server) VouchSite(ctx context.Context, request *kestrelv1.VouchSiteRequest) (*kestrelv1.Progress, error) {
	return serve(ctx, func(ctx context.Context) (*kestrelv1.Progress, error) {
		site := request.Site
		if _, known := s.Steward.Topology().Site(site); !known {
			return nil, failf(errNotFound, "there is no site %q", site)
		}
		if s.Steward.Prober.Probe(ctx, site, 0) == nil {
			return nil, failf(route.ErrRefused, "site %s does not answer", site)
		}
		glance := s.Steward.Prober.Glance(s.Steward.Site, s.Steward.Topology(), s.atlas())
		var vouched atomic.Int32
		var calls errgroup.Group
		for _, placed := range s.atlas().GroupsAt(site) {
			calls.Go(func() error {
				if glance.Inspect(ctx, placed.Quorum).Echoes[site].GetStatus().GetTrust() != wire.Trust_UNPROVEN {
					return nil
				}
				_, err := s.Steward.Caller.Call(ctx, route.Request{Group: placed.ID, Site: site, Body: &wire.Request{Vouch: true}})
				vouched.Add(1)
				return err
			})
		}
		if err := calls.Wait(); err != nil {
			return nil, err
		}
		return done("vouched for %s at %s", overview.Count(int(vouched.Load()), "replica"), site)
	})
}
