package standbys

import (
	"slices"

	"example.com/kestrel/internal/core/group"
)

// withoutForeign leaves out the cells of other realms. They give this region's members nothing, so room there would be wasted.
func (v *Surveyor) withoutForeign(cells []group.ID) []group.ID {
	if v.config.Maps == nil {
		return cells
	}
	realms, fleet := v.config.Maps.Atlas().CellRealms(), v.config.Topology()
	return slices.DeleteFunc(cells, func(cell group.ID) bool { return !fleet.Admits(realms[cell], v.config.Site) })
}
