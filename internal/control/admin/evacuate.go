package admin

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/control/overview"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/wire"
)

// DrainRegion implements kestrelv1.AdminServer. All the sites go off duty in one change of the map, and in one entry
// of each cell's log. So none is given a replica or a record that must then move again.
func (s *Server) DrainRegion(ctx context.Context, request *kestrelv1.DrainRegionRequest) (*kestrelv1.Progress, error) {
	return serve(ctx, func(ctx context.Context) (*kestrelv1.Progress, error) {
		if request.Watch && request.Undo {
			return nil, failf(route.ErrInvalid, "an undoing is done at once, and cannot be watched")
		}
		unread := s.Steward.Maps.Refresh(ctx)
		region, err := s.region(request.Region)
		if err != nil {
			return nil, cmp.Or(unread, err)
		}
		var sites []string
		err = s.Steward.Maps.Update(ctx, group.ID(region.Group), func(m *wire.Map) (change *wire.Change, err error) {
			if change, sites, err = planEvacuation(m, request); err == nil && !request.Watch {
				markRegionToo(m, change, !request.Undo, s.atlas().Format())
			}
			return change, err
		})
		if err != nil {
			return reversedOr(err, "region", region.Name)
		}
		if !request.Watch && len(sites) > 0 {
			// The cells' leaders repeat a drain that fails here. An undoing must also void any repeat that is on its way.
			if err := s.orderDuty(ctx, sites, request.Undo); err != nil && request.Undo {
				return nil, failf(route.ErrUnknown, "not every cell was reached, so repeat the command: %v", err)
			}
		}
		if !request.Undo {
			return s.evacuated(ctx, "region "+region.Name, sites, unread)
		}
		if kept := len(s.atlas().Map(group.ID(region.Group)).GetSites()) - len(sites); kept > 0 {
			return done("region %s is back in service, but for %s drained or retired by name", region.Name, overview.Count(kept, "site"))
		}
		return done("region %s is back in service", region.Name)
	})
}

// planEvacuation returns the change that a request asks for, and all the sites that are then as it wants them.
func planEvacuation(m *wire.Map, request *kestrelv1.DrainRegionRequest) (_ *wire.Change, sites []string, _ error) {
	if request.Undo && m.Sealed {
		return nil, nil, failf(route.ErrRefused, "region %s cannot be put back in service: it is being retired", request.Region)
	}
	change := &wire.Change{Version: m.Version}
	for _, old := range m.Sites {
		site := proto.CloneOf(old)
		switch {
		case request.Undo && site.WithRegion:
			site.State = wire.SiteEntry_ACTIVE
		case request.Undo && site.State != wire.SiteEntry_ACTIVE:
			continue
		case request.Undo || m.Sealed || site.State != wire.SiteEntry_ACTIVE:
		case request.Watch:
			return nil, nil, errReversed
		default:
			site.State = wire.SiteEntry_DRAINED
		}
		sites = append(sites, site.Name)
		if site.State != old.State {
			site.WithRegion = !request.Undo
			change.Sites = append(change.Sites, site)
		}
	}
	return change, sites, nil
}

// regionDrained reports whether a region is drained as a whole, and none of its sites has been put back in service since.
func regionDrained(m *wire.Map) bool {
	active := func(site *wire.SiteEntry) bool { return site.State == wire.SiteEntry_ACTIVE }
	marked := func(site *wire.SiteEntry) bool { return site.WithRegion || site.RegionToo }
	return slices.ContainsFunc(m.GetSites(), marked) && !slices.ContainsFunc(m.GetSites(), active)
}

// markRegionToo adds to a change whether the region is drained, at the sites that are off duty by name. They may be all that it has.
func markRegionToo(m *wire.Map, change *wire.Change, drained bool, format replica.Format) {
	if change == nil || m.Sealed || format < replica.Format070 {
		return
	}
	for _, site := range m.Sites {
		i := slices.IndexFunc(change.Sites, func(changed *wire.SiteEntry) bool { return changed.Name == site.Name })
		if i >= 0 {
			site = change.Sites[i]
		}
		marked := drained && site.State != wire.SiteEntry_ACTIVE && !site.WithRegion
		if marked == site.RegionToo {
			continue
		}
		if i < 0 {
			site = proto.CloneOf(site)
			change.Sites = append(change.Sites, site)
		}
		site.RegionToo = marked
	}
}

// orderDuty tells every cell that some sites are off duty, or back on it.
func (s *Server) orderDuty(ctx context.Context, sites []string, undo bool) error {
	_, err := s.toEveryCell(ctx, func() *wire.Operation {
		return &wire.Operation{Kind: &wire.Operation_Drain{Drain: &wire.Drain{Sites: slices.Clone(sites), Undo: undo, OffDuty: true}}}
	})
	return err
}

// evacuated is done once replicasGone is, and the sites' controllers hold nothing and can inherit nothing.
func (s *Server) evacuated(ctx context.Context, who string, sites []string, unread error) (*kestrelv1.Progress, error) {
	replicas, err := s.replicasGone(ctx, who, sites, unread)
	if err != nil {
		return nil, err
	}
	counted, err := s.Steward.Caller.CountHeld(ctx, cellsOf(s.atlas()), &wire.Drain{Sites: sites})
	held := counted[0].Count + route.MissedHomes(counted[0].Homes)
	switch {
	case err != nil:
		return waiting("%s; not every cell has said what its controllers hold: %v", replicas.Detail, err)
	case held > 0:
		return waiting("%s; its controllers hold %s, which move only to a standby with room or to a waiter", replicas.Detail, overview.Count(int(held), "record"))
	case counted[0].Undrained:
		return waiting("%s; some cell has yet to hear of the drain", replicas.Detail)
	}
	replicas.Detail += "; its controllers hold no records"
	return replicas, nil
}
