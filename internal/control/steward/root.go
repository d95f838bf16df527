package steward

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

const (
	// formerSitesPerCell was the default before 0.8.0. 0.3.0 saved it as if it had been chosen.
	formerSitesPerCell = 20
	// By that default a region of over five sites had at least so many cells.
	formerLeastCells = 2
)

// planRoot works out the root quorum's next change.
func (r *repairer) planRoot(v *view) *wire.Change {
	change := &wire.Change{Version: v.own.Version}
	for _, region := range v.own.Regions {
		if region.State == wire.RegionEntry_RETIRING && vacated(v, region) {
			retire(v, region, change)
			return change
		}
	}
	change.Quorums, change.Settings = r.plan(v), r.revisedSettings(v)

	parents := map[uint64]group.ID{}
	for _, placed := range v.atlas.Groups() {
		parents[placed.Group] = placed.Parent
	}
	newest := v.atlas.Homes()
	for _, home := range v.own.Homes {
		if moved := newest[home.Name]; moved.GetEpoch() > home.Epoch && parents[moved.Group] != 0 {
			change.Homes = append(change.Homes, &wire.HomeEntry{Name: home.Name, Group: uint64(parents[moved.Group]), Epoch: moved.Epoch})
		}
	}
	return change
}

// revisedSettings gives an upgraded fleet today's defaults, or returns nil. It waits until every
// parent has all its voters and the maps are calm, which suggests that the upgrade is over.
func (r *repairer) revisedSettings(v *view) *wire.PlacementSettings {
	if v.own.Settings.GetRevised() || !v.healthy() || v.now.Sub(r.calmSince) < calmFor {
		return nil
	}
	settings := v.staying.Settings
	if settings.SitesPerCell == formerSitesPerCell {
		settings.SitesPerCell = 0
	}
	return directory.SettingsEntry(settings)
}

// vacated reports whether a retiring region's cells have been adopted and its sites hold no replicas.
func vacated(v *view, region *wire.RegionEntry) bool {
	sealed := v.atlas.Map(group.ID(region.Group))
	// A region changes nothing until the root has recorded its founding, so one without that needs no seal.
	unfounded := directory.Quorum(v.own, group.ID(region.Group)).GetCreating() && len(sealed.GetQuorums()) == 0
	if !sealed.GetSealed() && !unfounded {
		return false
	}
	quorums, homes := notAdopted(sealed, v.atlas.Map(group.ID(region.Successor)))
	return len(quorums)+len(homes) == 0 && !slices.ContainsFunc(v.atlas.Groups(), func(placed directory.Placed) bool {
		// The region's own quorum has nothing left to decide, and may have lost its majority.
		return placed.Group != region.Group && slices.ContainsFunc(sealed.GetSites(), func(site *wire.SiteEntry) bool { return placed.Names(site.Name) })
	})
}

func retire(v *view, region *wire.RegionEntry, change *wire.Change) {
	retired := proto.CloneOf(region)
	retired.State = wire.RegionEntry_RETIRED
	change.Regions, change.RemoveQuorums = []*wire.RegionEntry{retired}, []uint64{region.Group}
	for _, home := range v.own.Homes {
		if home.Group == region.Group {
			change.Homes = append(change.Homes, &wire.HomeEntry{Name: home.Name, Group: region.Successor, Epoch: home.Epoch})
		}
	}
}
