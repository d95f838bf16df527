package steward

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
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
	change.Quorums = r.plan(v)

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

// vacated reports whether a retiring region's cells have been adopted and its sites hold no replicas.
func vacated(v *view, region *wire.RegionEntry) bool {
	sealed := v.atlas.Map(group.ID(region.Group))
	if !sealed.GetSealed() {
		return false
	}
	quorums, homes := notAdopted(sealed, v.atlas.Map(group.ID(region.Successor)))
	return len(quorums)+len(homes) == 0 && !slices.ContainsFunc(v.atlas.Groups(), func(placed directory.Placed) bool {
		// The region's own quorum has nothing left to decide, and may have lost its majority.
		return placed.Group != region.Group && slices.ContainsFunc(sealed.Sites, func(site *wire.SiteEntry) bool { return placed.Names(site.Name) })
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
