package admin

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/control/overview"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/placement"
	"example.com/kestrel/internal/node/route"
	"example.com/kestrel/internal/wire"
)

// DrainSite implements kestrelv1.AdminServer.
func (s *Server) DrainSite(ctx context.Context, request *kestrelv1.DrainSiteRequest) (*kestrelv1.Progress, error) {
	return serve(ctx, func(ctx context.Context) (*kestrelv1.Progress, error) {
		site := request.Site
		err := s.updateSite(ctx, site, func(m *wire.Map, entry *wire.SiteEntry) (*wire.Change, error) {
			if request.Undo {
				return withState(m, entry, wire.SiteEntry_ACTIVE), nil
			}
			return withState(m, entry, max(entry.State, wire.SiteEntry_DRAINED)), nil
		})
		if err != nil {
			return nil, err
		}
		atlas := s.atlas()
		groups, open := atlas.GroupsAt(site), atlas.OpenSites()
		replicas := overview.Count(len(groups), "replica")
		switch {
		case request.Undo:
			return done("site %s may hold replicas", site)
		case len(groups) == 0:
			return done("site %s holds no replicas", site)
		case !placement.NewPlanner(atlas.Staying(s.Steward.Topology())).Fits(func(site string) bool { return open[site] }):
			return done("site %s keeps %s, for which no other site has room", site, replicas)
		}
		return waiting("site %s still holds %s", site, replicas)
	})
}

// RetireSite implements kestrelv1.AdminServer.
func (s *Server) RetireSite(ctx context.Context, request *kestrelv1.RetireSiteRequest) (*kestrelv1.Progress, error) {
	return serve(ctx, func(ctx context.Context) (*kestrelv1.Progress, error) {
		site := request.Site
		err := s.updateSite(ctx, site, func(m *wire.Map, entry *wire.SiteEntry) (*wire.Change, error) {
			if !slices.ContainsFunc(m.Sites, func(other *wire.SiteEntry) bool { return other != entry && other.State != wire.SiteEntry_RETIRING }) {
				return nil, failf(route.ErrRefused, "%s is the last site of its region: retire the region instead", site)
			}
			change := withState(m, entry, wire.SiteEntry_RETIRING)
			if err := s.checkShrinking(m, change, request.Force); err != nil || request.DryRun {
				return nil, err
			}
			return change, nil
		})
		switch {
		case err != nil:
			return nil, err
		case request.DryRun:
			return done("site %s can be retired", site)
		}
		return waiting("site %s still holds %s", site, overview.Count(len(s.atlas().GroupsAt(site)), "replica"))
	})
}

func (s *Server) updateSite(ctx context.Context, name string, plan func(*wire.Map, *wire.SiteEntry) (*wire.Change, error)) error {
	missing := failf(errNotFound, "there is no site %q", name)
	_, region := s.atlas().Site(name)
	if region == nil {
		return missing
	}
	return s.Steward.Maps.Update(ctx, group.ID(region.Group), func(m *wire.Map) (*wire.Change, error) {
		if site := directory.Site(m, name); site != nil {
			return plan(m, site)
		}
		return nil, missing
	})
}

func withState(m *wire.Map, site *wire.SiteEntry, state wire.SiteEntry_State) *wire.Change {
	change := &wire.Change{Version: m.Version}
	if site.State != state {
		site = proto.CloneOf(site)
		site.State = state
		change.Sites = append(change.Sites, site)
		if state == wire.SiteEntry_RETIRING {
			change.RetiredSites = []string{site.Name}
		}
	}
	return change
}

// checkShrinking refuses a retirement that would weaken every group, unless it is forced.
func (s *Server) checkShrinking(m *wire.Map, change *wire.Change, force bool) error {
	next, err := directory.Changed(m, change)
	if err != nil {
		return failf(route.ErrRefused, "%v", err)
	}
	atlas := s.atlas()
	shrunk, _ := atlas.With(next)
	before, after := atlas.Staying(s.Steward.Topology()), shrunk.Staying(s.Steward.Topology())
	switch had, left := placement.NewPlanner(before).Size(), placement.NewPlanner(after).Size(); {
	case force:
	case len(before.Regions) >= 3 && len(after.Regions) < 3:
		return failf(route.ErrRefused, "with %s left, records would not survive the loss of one; force goes ahead", overview.Count(len(after.Regions), "region"))
	case left < had:
		return failf(route.ErrRefused, "groups would have %s instead of %d; force goes ahead", overview.Count(left, "voter"), had)
	}
	return nil
}

// RetireRegion implements kestrelv1.AdminServer.
func (s *Server) RetireRegion(ctx context.Context, request *kestrelv1.RetireRegionRequest) (*kestrelv1.Progress, error) {
	return serve(ctx, func(ctx context.Context) (*kestrelv1.Progress, error) {
		err := s.Steward.Maps.Update(ctx, group.Root, func(root *wire.Map) (*wire.Change, error) { return s.planRetirement(root, request) })
		if err != nil {
			return nil, err
		}
		atlas, replicas := s.atlas(), 0
		for _, site := range atlas.Map(group.ID(atlas.Region(request.Region).GetGroup())).GetSites() {
			replicas += len(atlas.GroupsAt(site.Name))
		}
		return waiting("region %s still holds %s", request.Region, overview.Count(replicas, "replica"))
	})
}

func (s *Server) planRetirement(root *wire.Map, request *kestrelv1.RetireRegionRequest) (*wire.Change, error) {
	region, err := s.region(request.Region)
	if err != nil || region.State == wire.RegionEntry_RETIRING {
		return nil, err
	}
	// One at a time, so that no region is sealed while it is adopting another's cells.
	for _, other := range root.Regions {
		if other.State == wire.RegionEntry_RETIRING {
			return nil, failf(route.ErrRefused, "region %s is still being retired", other.Name)
		}
	}
	ranked := placement.Rank(s.atlas().Staying(s.Steward.Topology()), region.Name)
	if len(ranked) < 2 || request.Successor == region.Name {
		return nil, failf(route.ErrInvalid, "region %s needs another region to take its cells", region.Name)
	}
	successor, err := s.activeRegion(cmp.Or(request.Successor, ranked[1]))
	if err != nil {
		return nil, failf(route.ErrInvalid, "successor: %v", err)
	}
	region = proto.CloneOf(region)
	region.State, region.Successor = wire.RegionEntry_RETIRING, uint64(successor)
	change := &wire.Change{Version: root.Version, Regions: []*wire.RegionEntry{region}}
	return change, s.checkShrinking(root, change, request.Force)
}
