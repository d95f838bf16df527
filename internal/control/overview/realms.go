package overview

import (
	"fmt"
	"slices"
	"strings"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/placement"
)

// describeRealms lists the realms, and says what those with homes give up for staying in their regions.
func describeRealms(status *kestrelv1.StatusResponse, s *survey) {
	for _, region := range status.Regions {
		if region.Realm == "" {
			continue
		}
		at := slices.IndexFunc(status.Realms, func(realm *kestrelv1.RealmStatus) bool { return realm.Name == region.Realm })
		if at < 0 {
			at, status.Realms = len(status.Realms), append(status.Realms, describeRealm(region.Realm, status.Groups, s))
		}
		status.Realms[at].Regions = append(status.Realms[at].Regions, region.Name)
	}
	for _, realm := range status.Realms {
		if realm.Homes == 0 {
			continue
		}
		if len(realm.ShortCells) > 0 {
			status.Warnings = append(status.Warnings, fmt.Sprintf("Realm %s is short of a voter in %s, and borrows none from outside: only its own regions (%s) can fill the seat.",
				realm.Name, list(realm.ShortCells), strings.Join(realm.Regions, ", ")))
		}
		if !realm.SurvivesRegion {
			status.Warnings = append(status.Warnings, fmt.Sprintf("Realm %s is too small for its records to survive the loss of any one region: that takes three.", realm.Name))
		}
	}
}

func describeRealm(name string, groups []*kestrelv1.GroupStatus, s *survey) *kestrelv1.RealmStatus {
	realm := &kestrelv1.RealmStatus{Name: name, SurvivesRegion: placement.ForRealm(s.fleet, name, s.atlas.Voters()).SurvivesRegions()}
	for _, home := range s.atlas.Root().GetHomes() {
		if home.Realm == name {
			realm.Homes++
		}
	}
	within := s.fleet.Within(name)
	for i, g := range groups {
		if g.Realm != name || g.Creating {
			continue
		}
		voters := len(s.groups[i].Desired)
		realm.Cells = append(realm.Cells, g.Name)
		realm.SurvivesRegion = realm.SurvivesRegion && placement.NewPlanner(within, voters).SurvivesRegions()
		if lacksVoter(g, voters) {
			realm.ShortCells = append(realm.ShortCells, g.Name)
		}
	}
	return realm
}
