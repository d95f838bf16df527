package admin

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/control/overview"
	"example.com/kestrel/internal/control/probe"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/wire"
)

// fencePatience bounds the search for the highest fence, and then its telling. A vouch must not wait for sites that are away.
const fencePatience = 2 * time.Second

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
		s.shareHighestFence(ctx, glance, replicas)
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

// shareHighestFence tells the voters of some replicas' cells, any of which may come to lead, the highest fence that can be found.
// If the vouch is wrong, its cell may have lost a restore, or the arrival of a home, that had raised its fences as far.
func (s *Server) shareHighestFence(ctx context.Context, glance *probe.Glance, replicas []*wire.ReplicaStatus) {
	if len(replicas) == 0 {
		return
	}
	atlas := s.atlas()
	cells := atlas.Cells()
	sightings := make([]probe.Sighting, len(cells))
	var all sync.WaitGroup
	survey, endSurvey := context.WithTimeout(ctx, fencePatience)
	defer endSurvey()
	for i, cell := range cells {
		all.Go(func() { sightings[i] = glance.Inspect(survey, cell.Quorum) })
	}
	all.Wait()
	highest := atlas.Root().GetFenceFloor()
	for _, sighting := range sightings {
		for _, echo := range sighting.Echoes {
			highest = max(highest, echo.GetStatus().GetFence())
		}
	}
	ctx, cancel := context.WithTimeout(ctx, fencePatience)
	defer cancel()
	for _, status := range replicas {
		for _, peer := range status.Peers {
			if probe.Hears(peer) {
				all.Go(func() {
					// A voter that misses this still leaps by the date.
					_, _ = s.Steward.Caller.Call(ctx, route.Request{Group: group.ID(status.Group), Site: peer.Site, Body: &wire.Request{KnownFence: highest}})
				})
			}
		}
	}
	all.Wait()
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
