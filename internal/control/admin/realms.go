package admin

import (
	"cmp"
	"context"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/control/overview"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/placement"
	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/wire"
)

var errRealmFormat = failf(route.ErrRefused, "realms need format 8: run `kestrel admin finish-upgrade`")

// checkNewRealmHome refuses a home in a realm that cannot keep it or, unless that is forced, that would not outlive one of its regions.
func (s *Server) checkNewRealmHome(root *wire.Map, request *kestrelv1.AddHomeRequest) error {
	realm := request.Realm
	if realm == "" {
		return nil
	}
	atlas, _ := s.atlas().With(root)
	within := atlas.Staying(s.Steward.Topology()).Within(realm)
	_, inside := within.Region(request.Region)
	planner := placement.ForRealm(within, realm, atlas.Voters())
	switch {
	case atlas.Format() < replica.Format080:
		return errRealmFormat
	case len(within.Regions) == 0:
		return failf(errNotFound, "there is no realm %q: give some regions that realm in the topology, and apply it", realm)
	case request.Region != "" && !inside:
		return failf(route.ErrInvalid, "region %s is not in realm %s", request.Region, realm)
	case !planner.HasSites():
		return failf(route.ErrRefused, "realm %s has too few running sites for the %s of a cell, even with force: add sites to it", realm, overview.Count(planner.Size(), "voter"))
	case !planner.SurvivesRegions() && !request.Force:
		return failf(route.ErrRefused, "realm %s has %s in %s, so its records would not survive the loss of one region; force goes ahead",
			realm, overview.Count(within.SiteCount(), "site"), overview.Count(len(within.Regions), "region"))
	}
	return nil
}

func checkRealmRequest(request *kestrelv1.AddHomeRequest) error {
	if request.Realm == "" && request.Force {
		return failf(route.ErrInvalid, "force is only for a realm that is too small")
	}
	if err := topology.CheckName(request.Realm); request.Realm != "" && err != nil {
		return failf(route.ErrInvalid, "realm: %v", err)
	}
	return nil
}

// checkSameRealm refuses to pass off a home that exists as one of another realm.
func checkSameRealm(home *wire.HomeEntry, realm string) error {
	if home.Realm == realm {
		return nil
	}
	return failf(route.ErrRefused, "home %s exists already in %s, and a home's realm never changes", home.Name, directory.ForRealm(home.Realm))
}

// checkRealms refuses a file that takes a region out of a realm which has homes.
func checkRealms(atlas directory.Atlas, file *topology.Topology) error {
	for _, region := range file.Regions {
		switch before := atlas.Region(region.Name).GetRealm(); {
		case before == region.Realm:
		case atlas.Format() < replica.Format080:
			return errRealmFormat
		case directory.Inhabited(atlas.Root(), before):
			return failf(route.ErrRefused, "region %s keeps records of realm %s, and leaves it only by admin retire-region: list it with that realm", region.Name, before)
		}
	}
	return nil
}

// mayTakeCells reports whether a region can adopt the cells of one that retires.
func mayTakeCells(atlas directory.Atlas, retiring *wire.RegionEntry, successor string) bool {
	return !directory.Inhabited(atlas.Root(), retiring.Realm) || atlas.Region(successor).GetRealm() == retiring.Realm
}

// checkRealmsShrinking is checkShrinking for each realm's cells, which need not all have as many voters.
func checkRealmsShrinking(atlas directory.Atlas, before, after *topology.Topology, force bool) error {
	for _, cell := range atlas.Groups() {
		realm, voters := cell.Realm, len(cell.Desired)
		if realm == "" {
			continue
		}
		had, left := placement.NewPlanner(before.Within(realm), voters), placement.NewPlanner(after.Within(realm), voters)
		switch {
		case before.Within(realm).SiteCount() == after.Within(realm).SiteCount():
		case !left.HasSites():
			return failf(route.ErrRefused, "realm %s would have too few sites for the %s of %v: add sites to it first", realm, overview.Count(voters, "voter"), cell.ID)
		case !force && had.SurvivesRegions() && !left.SurvivesRegions():
			return failf(route.ErrRefused, "the records of realm %s would not survive the loss of one of its regions; force goes ahead", realm)
		}
	}
	return nil
}

// cellsFor leaves of some cells those that may keep a home, and refuses if there is none.
func (s *Server) cellsFor(home string, from group.ID, cells []directory.Placed, name string) (fit []directory.Placed, _ error) {
	realm, err := s.Steward.RealmOf(home, from)
	for _, cell := range cells {
		if cell.Realm == realm {
			fit = append(fit, cell)
		}
	}
	if len(fit) == 0 {
		err = cmp.Or(err, failf(route.ErrRefused, "home %s belongs to %s, and %s has no place for such homes", home, directory.ForRealm(realm), name))
	}
	return fit, err
}

func unconfined(p directory.Placed) bool { return p.Realm == "" }

// realmToGrow is the realm whose cells a request counts, or empty.
func (s *Server) realmToGrow(ctx context.Context, request *kestrelv1.GrowRegionRequest) (string, error) {
	if !request.OfRealm {
		return "", nil
	}
	root, err := s.Steward.Maps.Read(ctx, group.Root)
	realm := s.atlas().Region(request.Region).GetRealm()
	if err == nil && !directory.Inhabited(root, realm) {
		err = failf(route.ErrRefused, "region %s is in no realm that has homes", request.Region)
	}
	return realm, err
}
