package backup

import (
	"fmt"
	"slices"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

// A move between two cells without a majority may have ended either way. A survivor's frozen copy does not
// tell, since its cell may have thawed the home without it. So the retirement of one cell records the other,
// and its recovery neither serves nor closes the home until that cell is back or retired too.

// everyHome is the name in a doubt about all of a cell's homes.
const everyHome = ""

// doubts lists the homes that either this cell or another without a majority may have, each with that other.
func (s *survey) doubts(cell group.ID) (doubts []*wire.HomeEntry) {
	for _, name := range s.homes(func(_ string, h holder) bool { return h.rather != 0 }) {
		h := s.holders[name]
		ends := append([]group.ID{h.cell, h.rather}, h.origins...)
		if h.older != nil {
			ends = append(ends, h.older.cell)
		}
		slices.Sort(ends)
		for _, other := range slices.Compact(slices.Clone(ends)) {
			if other != cell && s.silent(other) && slices.Contains(ends, cell) {
				doubts = append(doubts, &wire.HomeEntry{Name: name, Group: uint64(other)})
			}
		}
	}
	// An earlier release may have moved any home there, behind the survivor's back.
	for _, other := range s.atlas.Cells() {
		if other.ID != cell && s.silent(other.ID) && !other.Traced && !other.Creating {
			doubts = append(doubts, &wire.HomeEntry{Name: everyHome, Group: other.Group})
		}
	}
	return doubts
}

func doubtWarning(doubt *wire.HomeEntry, cell group.ID) string {
	other := group.ID(doubt.Group)
	if doubt.Name == everyHome {
		return fmt.Sprintf("%v has no majority either, and its region has not seen its homes since the upgrade. Any home may have moved there, "+
			"so this recovery serves none yet: bring %[1]v back or recover it, and then repeat this", other)
	}
	return fmt.Sprintf("home %s is in %v or in %v, which has no majority either, so this recovery does not serve it yet: "+
		"bring %v back or recover it, and then repeat this. If no copy is left by then, the home is closed", doubt.Name, cell, other, other)
}

// rival returns a cell that may yet return and serve a home in a retired one's place, or zero.
func (s *survey) rival(retired *wire.RetiredCell, home string) group.ID {
	if h := s.holders[home]; h.state != nil && s.answers(h.cell) {
		return 0
	}
	for _, doubt := range retired.Doubts {
		if other := group.ID(doubt.Group); (doubt.Name == home || doubt.Name == everyHome) && !s.answers(other) && !s.atlas.Retired(other) {
			return other
		}
	}
	return 0
}

// withLostSince adds the homes that a salvage left out for a doubt, and that have proved to be lost with its cell.
func (s *survey) withLostSince(retired *wire.RetiredCell, homes []*kestrelv1.BackupHome) []*kestrelv1.BackupHome {
	homes, listed := slices.Clone(homes), namesOf(homes)
	for _, doubt := range retired.Doubts {
		name, h := doubt.Name, s.holders[doubt.Name]
		lost := s.stranded(name).GetGroup() == retired.Group || awaited(h.state) && h.epoch == retired.Floor
		if lost && h.older == nil && !listed[name] && !slices.Contains(retired.Homes, name) && s.rival(retired, name) == 0 {
			homes, listed[name] = append(homes, &kestrelv1.BackupHome{Name: name, Lost: true}), true
		}
	}
	return homes
}
