package admin

import (
	"context"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// addSpace creates the homes of a key space that do not exist yet, in one region or by turns in all of the fleet or of a realm.
func (s *Server) addSpace(ctx context.Context, request *kestrelv1.AddHomeRequest) (*kestrelv1.Progress, error) {
	space, region, realm := request.Home, request.Region, request.Realm
	for _, name := range []string{space, limits.SpaceHome(space, 0)} {
		if err := topology.CheckName(name); err != nil {
			return nil, failf(route.ErrInvalid, "key space: %v", err)
		}
	}
	if region != "" {
		if _, err := s.findRegion(ctx, region); err != nil {
			return nil, err
		}
		if _, err := s.activeRegion(region); err != nil {
			return nil, err
		}
	}
	err := s.Steward.Maps.Update(ctx, group.Root, func(root *wire.Map) (*wire.Change, error) {
		missing, err := missingHomes(root, space, realm)
		if err != nil || len(missing) == 0 {
			return nil, err
		}
		if err := s.checkNewRealmHome(root, request); err != nil {
			return nil, err
		}
		var regions []uint64
		for _, entry := range root.Regions {
			if entry.State == wire.RegionEntry_ACTIVE && (region == "" || entry.Name == region) && (realm == "" || entry.Realm == realm) {
				regions = append(regions, entry.Group)
			}
		}
		if len(regions) == 0 {
			return nil, failf(route.ErrRefused, "region %s is being retired", region)
		}
		change := &wire.Change{}
		for _, number := range missing {
			if err := createHome(root, change, limits.SpaceHome(space, number), realm, regions[int(number)%len(regions)]); err != nil {
				return nil, err
			}
		}
		return change, nil
	})
	if err != nil {
		return nil, err
	}
	if served := s.servedHomes(ctx, space); served < limits.SpaceHomes {
		return waiting("%d of the %d homes of key space %s exist", served, limits.SpaceHomes, space)
	}
	if realm != "" {
		return done("key space %s has %d homes in realm %s", space, limits.SpaceHomes, realm)
	}
	return done("key space %s has %d homes", space, limits.SpaceHomes)
}

// missingHomes numbers the homes of a key space that do not exist. Those that do must be of the realm.
func missingHomes(root *wire.Map, space, realm string) (missing []uint32, _ error) {
	for number := range uint32(limits.SpaceHomes) {
		if entry := directory.Home(root, limits.SpaceHome(space, number)); entry == nil {
			missing = append(missing, number)
		} else if err := checkSameRealm(entry, realm); err != nil {
			return nil, err
		}
	}
	return missing, nil
}

// servedHomes counts a key space's homes up to the first that its cell does not have.
func (s *Server) servedHomes(ctx context.Context, space string) (count uint32) {
	placed, known := s.atlas().Homes(), map[string]bool{}
	for ; count < limits.SpaceHomes; count++ {
		home := limits.SpaceHome(space, count)
		if entry := placed[home]; entry != nil && !known[home] {
			stats, _ := s.Steward.Caller.Stats(ctx, group.ID(entry.Group), "")
			for _, state := range stats.GetHomes() {
				known[state.Name] = true
			}
		}
		if !known[home] {
			break
		}
	}
	return count
}
