package admin

import (
	"cmp"
	"context"
	"slices"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/control/overview"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/placement"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/wire"
)

// DrainSite implements kestrelv1.AdminServer.
func (s *Server) DrainSite(ctx context.Context, request *kestrelv1.DrainSiteRequest) (*kestrelv1.Progress, error) {
	return serve(ctx, func(ctx context.Context) (*kestrelv1.Progress, error) {
		site := request.Site
		if request.Watch && request.Undo {
			return nil, failf(route.ErrInvalid, "an undoing is done at once, and cannot be watched")
		}
		// A drain needs only the site's own region, but what it reports depends on all.
		unread := s.Steward.Maps.Refresh(ctx)
		_, region := s.atlas().Site(site)
		if region == nil {
			return nil, cmp.Or(unread, missingSite(site))
		}
		err := s.Steward.Maps.Update(ctx, group.ID(region.Group), func(m *wire.Map) (*wire.Change, error) {
			change, err := planDrain(m, request)
			if !request.Watch {
				markRegionToo(m, change, regionDrained(m) && !request.Undo, s.atlas().Format())
			}
			return change, err
		})
		if err != nil {
			return reversedOr(err, "site", site)
		}
		if request.Undo {
			return done("site %s may hold replicas", site)
		}
		return s.replicasGone(ctx, "site "+site, []string{site}, unread)
	})
}

// planDrain gives a site the state that a request asks for.
func planDrain(m *wire.Map, request *kestrelv1.DrainSiteRequest) (*wire.Change, error) {
	switch entry := directory.Site(m, request.Site); {
	case entry == nil:
		return nil, missingSite(request.Site)
	case request.Undo && m.Sealed:
		return nil, failf(route.ErrRefused, "site %s cannot be put back in service: its region is being retired", request.Site)
	case request.Undo:
		return withState(m, entry, wire.SiteEntry_ACTIVE), nil
	case m.Sealed:
		// Its sites are off duty already.
		return nil, nil
	case request.Watch && entry.State == wire.SiteEntry_ACTIVE:
		return nil, errReversed
	case request.Watch:
		return nil, nil
	default:
		return withState(m, entry, max(entry.State, wire.SiteEntry_DRAINED)), nil
	}
}

// replicasGone is done once some drained sites lead nothing, and hold only replicas that have nowhere to go.
// Unread is the error, if any, of a Refresh since the call began.
func (s *Server) replicasGone(ctx context.Context, who string, sites []string, unread error) (*kestrelv1.Progress, error) {
	if unread != nil {
		// The cells' voters have the maps of a parent that does not answer.
		_, unread = s.Steward.Maps.Current(ctx)
	}
	atlas := s.atlas()
	groups := slices.DeleteFunc(atlas.Groups(), func(p directory.Placed) bool { return !slices.ContainsFunc(sites, p.Names) })
	count := 0
	for _, placed := range groups {
		count += len(slices.DeleteFunc(slices.Clone(sites), func(site string) bool { return !placed.Names(site) }))
	}
	replicas := overview.Count(count, "replica")
	switch {
	case unread != nil:
		return waiting("%s holds %s, and perhaps more: %v", who, replicas, unread)
	case len(groups) == 0:
		return done("%s holds no replicas", who)
	case s.fits(atlas) && slices.ContainsFunc(groups, unconfined) || s.someCanMove(atlas, groups):
		return waiting("%s still holds %s; %s", who, replicas, needsDisk)
	}
	if led := s.ledFrom(ctx, atlas, groups, sites); led > 0 {
		return waiting("%s still leads %s; a leader gives way only to a voter that has caught up, and not while it is overloaded", who, overview.Count(led, "group"))
	}
	return done("%s keeps %s, for which no other site has room", who, replicas)
}

// someCanMove reports whether one of the groups is to have fewer voters at drained sites. With three regions and one
// of them drained, a group of five keeps one there, since no other may have three.
func (s *Server) someCanMove(atlas directory.Atlas, groups []directory.Placed) bool {
	staying := atlas.Staying(s.Steward.Topology())
	planner := placement.NewPlanner(staying, atlas.Voters())
	open := atlas.OpenSites()
	isOpen := func(site string) bool { return open[site] }
	closed := func(sites []string) int { return len(slices.DeleteFunc(slices.Clone(sites), isOpen)) }
	return slices.ContainsFunc(groups, func(p directory.Placed) bool {
		planner.Confine(p.ID, p.Realm)
		least := closed(planner.Voters(p.ID, staying.Regions[0].Name, p.Desired, isOpen))
		return max(closed(p.Desired), closed(p.Voters)) > least
	})
}

// ledFrom counts the groups that one of the sites leads, although they have a voter in service.
func (s *Server) ledFrom(ctx context.Context, atlas directory.Atlas, groups []directory.Placed, sites []string) (led int) {
	open := atlas.OpenSites()
	var quorums []*wire.Quorum
	for _, placed := range groups {
		if slices.ContainsFunc(placed.Voters, func(site string) bool { return open[site] }) {
			quorums = append(quorums, placed.Quorum)
		}
	}
	for _, sighting := range s.Steward.Prober.InspectAll(ctx, quorums) {
		// A look that was cut short shows nothing.
		if slices.Contains(sites, sighting.Status.GetLeader()) || ctx.Err() != nil {
			led++
		}
	}
	return led
}
