package admin

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/control/overview"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/placement"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/wire"
)

const needsDisk = "a replica moves only to a site with spare disk for two copies of it"

// errReversed stops a request that only watches, if it would have to change something.
var errReversed = errors.New("the change has been reversed")

// reversedOr answers a request whose plan has failed.
func reversedOr(err error, kind, name string) (*kestrelv1.Progress, error) {
	if errors.Is(err, errReversed) {
		return &kestrelv1.Progress{Reversed: true, Detail: kind + " " + name + " has been put back in service"}, nil
	}
	return nil, err
}

func missingSite(name string) error { return failf(errNotFound, "there is no site %q", name) }

// fits reports whether the sites that may be given replicas have room for a group's voters.
func (s *Server) fits(atlas directory.Atlas) bool {
	open := atlas.OpenSites()
	return placement.NewPlanner(atlas.Staying(s.Steward.Topology()), atlas.Voters()).Fits(func(site string) bool { return open[site] })
}

// RetireSite implements kestrelv1.AdminServer.
func (s *Server) RetireSite(ctx context.Context, request *kestrelv1.RetireSiteRequest) (*kestrelv1.Progress, error) {
	return serve(ctx, func(ctx context.Context) (*kestrelv1.Progress, error) {
		site := request.Site
		err := s.inTurn(ctx, func(atlas directory.Atlas) (changes, error) {
			entry, region := atlas.Site(site)
			if entry == nil {
				return nil, missingSite(site)
			}
			if request.Watch && entry.State != wire.SiteEntry_RETIRING {
				return nil, errReversed
			}
			m := atlas.Map(group.ID(region.Group))
			if !slices.ContainsFunc(m.Sites, func(other *wire.SiteEntry) bool { return other != entry && other.State != wire.SiteEntry_RETIRING }) {
				return nil, failf(route.ErrRefused, "%s is the last site of its region: retire the region instead", site)
			}
			change := withState(m, entry, wire.SiteEntry_RETIRING)
			if err := s.checkShrinking(atlas, m, change, request.Force); err != nil || request.DryRun {
				return nil, err
			}
			return changes{group.ID(m.Group): change}, nil
		})
		switch {
		case errors.Is(err, errNotFound) && s.atlas().SiteRetired(site):
			return done("site %s is retired: stop its node and revoke its certificate", site)
		case err != nil:
			return reversedOr(err, "site", site)
		case request.DryRun:
			return done("site %s can be retired", site)
		}
		if replicas := len(s.atlas().GroupsAt(site)); replicas > 0 {
			return waiting("site %s still holds %s; %s", site, overview.Count(replicas, "replica"), needsDisk)
		}
		held, err := s.Steward.HeldAt(ctx, site)
		if err != nil {
			return waiting("site %s stays until every cell has said that its controllers hold nothing: %v", site, err)
		}
		return waiting("the controllers of site %s hold %s", site, overview.Count(int(held[site]), "record"))
	})
}

// wasRegion reports whether a name that the fleet lacks has been retired.
func wasRegion(atlas directory.Atlas, name string) bool {
	return slices.ContainsFunc(atlas.Root().GetRegions(), func(r *wire.RegionEntry) bool { return r.Name == name })
}

func withState(m *wire.Map, site *wire.SiteEntry, state wire.SiteEntry_State) *wire.Change {
	change := &wire.Change{Version: m.Version}
	if site.State != state || site.WithRegion {
		site = proto.CloneOf(site)
		site.State = state
		site.WithRegion = false
		change.Sites = append(change.Sites, site)
		if state == wire.SiteEntry_RETIRING {
			change.RetiredSites = []string{site.Name}
		}
	}
	return change
}

// checkShrinking refuses a retirement whose replicas would have nowhere to go and, unless it is forced,
// one that would weaken every group.
func (s *Server) checkShrinking(atlas directory.Atlas, m *wire.Map, change *wire.Change, force bool) error {
	if directory.Empty(change) {
		return nil
	}
	next, err := directory.Changed(m, change)
	if err != nil {
		return failf(route.ErrRefused, "%v", err)
	}
	shrunk, _ := atlas.With(next)
	before, after := atlas.Staying(s.Steward.Topology()), shrunk.Staying(s.Steward.Topology())
	var drained []string
	vacating := false
	for site := range before.Sites() {
		if _, stays := after.Site(site.Name); !stays {
			vacating = vacating || len(atlas.GroupsAt(site.Name)) > 0
		} else if entry, _ := atlas.Site(site.Name); entry.State == wire.SiteEntry_DRAINED {
			drained = append(drained, site.Name)
		}
	}
	regionsBefore, regionsAfter := startedRegions(before), startedRegions(after)
	if err := checkRealmsShrinking(atlas, before, after, force); err != nil {
		return err
	}
	voters := overview.Count(atlas.Voters(), "voter")
	switch had, left := placement.NewPlanner(before, atlas.Voters()), placement.NewPlanner(after, atlas.Voters()); {
	case regionsAfter == 0:
		return failf(route.ErrRefused, "no site that has ever run would be left")
	case !left.HasSites():
		return failf(route.ErrRefused, "too few sites would be left for the %s of each group, and %s", voters, placement.Resizing)
	case vacating && !placement.Movable(atlas.Voters()):
		return failf(route.ErrRefused, "an only voter stays at its site, and %s", placement.Resizing)
	case vacating && len(drained) > 0 && !s.fits(shrunk):
		return failf(route.ErrRefused, "its replicas would have nowhere to go while these sites are drained: %s", strings.Join(drained, " "))
	case force:
	case regionsBefore >= 3 && regionsAfter < 3:
		return failf(route.ErrRefused, "with %s left, records would not survive the loss of one; force goes ahead", overview.Count(regionsAfter, "region"))
	case had.OutlivesRegions() && !left.OutlivesRegions():
		return failf(route.ErrRefused, "one region would have most of the %s of each group, and records would not survive its loss; force goes ahead", voters)
	}
	return nil
}

func startedRegions(fleet *topology.Topology) int {
	return len(fleet.Edited(func(site *topology.Site) bool { return !site.Awaited }).Regions)
}

// RetireRegion implements kestrelv1.AdminServer.
func (s *Server) RetireRegion(ctx context.Context, request *kestrelv1.RetireRegionRequest) (*kestrelv1.Progress, error) {
	return serve(ctx, func(ctx context.Context) (*kestrelv1.Progress, error) {
		err := s.inTurn(ctx, func(atlas directory.Atlas) (changes, error) {
			change, err := s.planRetirement(atlas, request)
			return changes{group.Root: change}, err
		})
		if errors.Is(err, errNotFound) && wasRegion(s.atlas(), request.Region) {
			return done("region %s is retired: stop its nodes and revoke their certificates", request.Region)
		} else if err != nil {
			return reversedOr(err, "region", request.Region)
		}
		atlas, replicas := s.atlas(), 0
		for _, site := range atlas.Map(group.ID(atlas.Region(request.Region).GetGroup())).GetSites() {
			replicas += len(atlas.GroupsAt(site.Name))
		}
		return waiting("region %s still holds %s", request.Region, overview.Count(replicas, "replica"))
	})
}

func (s *Server) planRetirement(atlas directory.Atlas, request *kestrelv1.RetireRegionRequest) (*wire.Change, error) {
	root := atlas.Root()
	region, err := s.region(request.Region)
	if err != nil || region.State == wire.RegionEntry_RETIRING {
		return nil, err
	}
	if request.Watch {
		return nil, errReversed
	}
	// One at a time, so that no region is sealed while it is adopting another's cells.
	for _, other := range root.Regions {
		if other.State == wire.RegionEntry_RETIRING {
			return nil, failf(route.ErrRefused, "region %s is still being retired", other.Name)
		}
	}
	// A region that has not been founded could adopt nothing.
	unfounded := func(name string) bool {
		return name != region.Name && directory.Quorum(root, group.ID(atlas.Region(name).GetGroup())).GetCreating()
	}
	ranked := slices.DeleteFunc(placement.Rank(atlas.Staying(s.Steward.Topology()), region.Name), unfounded)
	if len(ranked) < 2 || request.Successor == region.Name || unfounded(request.Successor) {
		return nil, failf(route.ErrInvalid, "region %s needs another region to take its cells", region.Name)
	}
	ranked = slices.DeleteFunc(ranked, func(name string) bool { return !mayTakeCells(atlas, region, name) })
	if len(ranked) < 2 || request.Successor != "" && !mayTakeCells(atlas, region, request.Successor) {
		return nil, failf(route.ErrRefused, "region %s needs another region of realm %s to take its cells", region.Name, region.Realm)
	}
	successor, err := s.activeRegion(cmp.Or(request.Successor, ranked[1]))
	if err != nil {
		return nil, failf(route.ErrInvalid, "successor: %v", err)
	}
	region = proto.CloneOf(region)
	region.State, region.Successor = wire.RegionEntry_RETIRING, uint64(successor)
	change := &wire.Change{Version: root.Version, Regions: []*wire.RegionEntry{region}}
	return change, s.checkShrinking(atlas, root, change, request.Force)
}
