package admin

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/control/overview"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/route"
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
		groups := s.groupsAt(ctx, site)
		replicas := make([]*wire.ReplicaStatus, len(groups))
		var looks sync.WaitGroup
		for i, quorum := range groups {
			looks.Go(func() {
				if sighting := glance.Inspect(ctx, quorum); !sighting.Status.GetLeading() {
					replicas[i] = sighting.Echoes[site].GetStatus()
				}
			})
		}
		looks.Wait()
		forgetful := slices.ContainsFunc(replicas, (*wire.ReplicaStatus).GetForgetful)
		wentBack := slices.ContainsFunc(replicas, (*wire.ReplicaStatus).GetWentBack)
		replicas = slices.DeleteFunc(replicas, func(status *wire.ReplicaStatus) bool { return status.GetTrust() != wire.Trust_UNPROVEN })
		if wentBack || len(replicas) == 0 && forgetful {
			return nil, failf(route.ErrRefused, "the disk of site %s was replaced or rolled back, and lacks writes: bring another voter back", site)
		}
		for _, status := range replicas {
			if status.Suspicion != wire.Suspicion_NO_SUSPICION && !request.Force {
				return nil, failf(route.ErrRefused, "%s: bring another voter back, or take that risk with --force", overview.Suspect(status.Suspicion, site))
			}
		}
		var calls errgroup.Group
		for _, status := range replicas {
			calls.Go(func() error {
				_, err := s.Steward.Caller.Call(ctx, route.Request{Group: group.ID(status.Group), Site: site, Body: &wire.Request{Vouch: true, ForceVouch: request.Force}})
				return err
			})
		}
		if err := calls.Wait(); err != nil {
			return nil, err
		}
		return done("vouched for %s at %s", overview.Count(len(replicas), "replica"), site)
	})
}

// groupsAt lists the groups that a site has replicas of. While no parent has a leader, this node's maps may not name them all.
func (s *Server) groupsAt(ctx context.Context, site string) (groups []*wire.Quorum) {
	unmapped, _ := s.Steward.Prober.FindReplicas(ctx, []string{site})
	for _, placed := range s.atlas().GroupsAt(site) {
		groups = append(groups, placed.Quorum)
		delete(unmapped, placed.ID)
	}
	for id := range unmapped {
		groups = append(groups, &wire.Quorum{Group: uint64(id), Voters: []string{site}})
	}
	return groups
}
