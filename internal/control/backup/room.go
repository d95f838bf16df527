package backup

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

// bytesByCell adds what a request has yet to put in each cell to what the restore's earlier requests have. A home without
// a cell is spread over its region's. One that is half restored counts for nothing, since it is too late to refuse it.
func bytesByCell(s *survey, request *kestrelv1.BeginRestoreRequest, floor uint64, regions map[string]group.ID) map[uint64]uint64 {
	bytes, cellsOf := map[uint64]uint64{}, map[shelf][]uint64{}
	maps.Copy(bytes, request.EarlierBytes)
	for _, placed := range s.atlas.Cells() {
		at := shelf{placed.Parent, placed.Realm}
		cellsOf[at] = append(cellsOf[at], placed.Group)
	}
	for _, home := range request.Summary.Homes {
		h := s.holders[home.Name]
		if filledBy(h.state, request.Source, floor, home.Edition) {
			continue
		}
		cells := []uint64{uint64(h.cell)}
		if !s.answers(h.cell) {
			listedIn := group.ID(directory.Home(s.atlas.Root(), home.Name).GetGroup())
			cells = cellsOf[shelf{cmp.Or(listedIn, regionFor(regions, s.atlas.Root(), home, request.Region)), home.Realm}]
		}
		for _, cell := range cells {
			bytes[cell] += home.StoredBytes / uint64(len(cells))
		}
	}
	return bytes
}

// growth is what a restore adds to a site's disk, in all and to one replica.
type growth struct{ total, largest int64 }

// lack is how much more the site must have free. Its reserve holds a second copy of its largest replica.
func (g growth) lack(room *wire.Echo_Room) int64 {
	if room == nil {
		return 0
	}
	return g.total + max(g.largest-room.Largest, 0) + room.Reserve - room.Free
}

// checkRoom refuses a restore that would leave a voter short of disk, and so would stop half way.
func (k *Keeper) checkRoom(ctx context.Context, s *survey, bytes map[uint64]uint64) error {
	growths := map[string]growth{}
	for _, placed := range s.atlas.Cells() {
		for _, site := range placed.Voters {
			if added := int64(bytes[placed.Group]); added > 0 && site != s.atlas.Witness(placed.Quorum) {
				growths[site] = growth{growths[site].total + added, max(growths[site].largest, added)}
			}
		}
	}
	sites := slices.Sorted(maps.Keys(growths))
	for i, echo := range k.Prober.ProbeAll(ctx, sites) {
		if lack := growths[sites[i]].lack(echo.GetRoom()); lack > 0 {
			return refusef("site %s is short of room for the backup, by about %d MiB: add space, or restore fewer homes (--skip-space-check tries even so)",
				sites[i], lack>>20+1)
		}
	}
	return nil
}
