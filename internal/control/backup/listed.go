package backup

import (
	"context"
	"maps"
	"slices"
	"strings"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

// placeUnmapped stands in for the entry of a cell that only the root lists. Its voters may be at any site that has a replica, or does not say.
func (k *Keeper) placeUnmapped(atlas directory.Atlas, id group.ID, sites []string) directory.Placed {
	if len(sites) == 0 {
		// No replica is left, as any site can confirm.
		sites = []string{k.Site}
	}
	parent := group.Region(id.RegionNumber())
	return directory.Placed{ID: id, Parent: parent, Region: directory.Region(atlas.Root(), parent).GetName(), Quorum: &wire.Quorum{Group: uint64(id), Voters: sites}}
}

// surveyAll is the survey of a recovery, which must overlook no cell that may have a home. It first reads some regions' maps, if they answer.
//
// It reads the root's list of cells after they have answered. Say that A is retired, a new cell C is then listed, and B moves
// a home to C before it is asked. B truly answers that it does not serve the home, and only the later list has C.
func (k *Keeper) surveyAll(ctx context.Context, regions ...group.ID) (*survey, error) {
	if err := k.listOlderCells(ctx); err != nil {
		return nil, err
	}
	for {
		for _, id := range k.Maps.Atlas().Unmapped() {
			regions = append(regions, group.Region(id.RegionNumber()))
		}
		k.answering(ctx, regions)
		s, err := k.survey(ctx, true)
		if err != nil {
			return nil, err
		}
		root, err := k.readRoot(ctx)
		if err != nil {
			return nil, err
		}
		if s.covers(root) {
			return s, nil
		}
		regions = nil
	}
}

// covers reports whether each cell that a root lists was retired or has been asked.
func (s *survey) covers(root *wire.Map) bool {
	return !slices.ContainsFunc(root.Cells, func(cell uint64) bool { return s.accounts[group.ID(cell)] == nil && !s.atlas.Retired(group.ID(cell)) })
}

// listOlderCells refuses until the root lists the cells that are from before release 0.6.0. The regions know them.
// If one of those has no quorum, the sites do, but only all together: a cell that can serve again has a replica at some.
func (k *Keeper) listOlderCells(ctx context.Context) error {
	if k.Maps.ListOlderCells(ctx) == nil {
		return nil
	}
	found, silent := k.findReplicas(ctx)
	silent = append(silent, unmappedSites(k.File, k.Maps.Atlas())...)
	if len(silent) == 0 && k.Maps.Atlas().Complete() {
		var cells []uint64
		for _, id := range slices.Sorted(maps.Keys(found)) {
			if id.IsCell() {
				cells = append(cells, uint64(id))
			}
		}
		return k.Maps.CompleteList(ctx, cells)
	}
	s, err := k.survey(ctx, true)
	if err != nil {
		return err
	}
	return refusef("the root cannot list every cell until all region quorums, or else all sites, have answered once since the upgrade. "+
		"Start these sites, with empty data folders if theirs are lost: %s. Take any that never joined out of this node's topology file. Of the known cells, these have no majority: %s",
		strings.Join(silent, " "), listCells(s.unheard()))
}

// unmappedSites lists those of the node's topology file that its maps neither have nor have retired. They may have joined
// by a region's map that no running site has, and hold a whole cell. Their gossip brings that map once they run.
func unmappedSites(file *topology.Topology, atlas directory.Atlas) (sites []string) {
	if file == nil {
		return nil
	}
	for site := range file.Sites() {
		// The root, which has answered, knows every region.
		if entry, _ := atlas.Site(site.Name); entry == nil && atlas.Region(site.Region) != nil && !atlas.SiteRetired(site.Name) {
			sites = append(sites, site.Name)
		}
	}
	return sites
}
