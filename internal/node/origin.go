package node

import (
	"slices"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

// origin is what a node knows of its fleet without its disk.
type origin struct {
	file *topology.Topology
	// versions are those of the founding maps, and later lists the file's sites that those lack.
	versions map[uint64]uint64
	later    []string
}

func newOrigin(file *topology.Topology, founding []*wire.Map) origin {
	o, founders := origin{file: file, versions: map[uint64]uint64{}}, map[string]bool{}
	for _, m := range founding {
		o.versions[m.Group] = m.Version
		for _, site := range m.Sites {
			founders[site.Name] = true
		}
	}
	for site := range file.Sites() {
		if len(founding) > 0 && !founders[site.Name] {
			o.later = append(o.later, site.Name)
		}
	}
	return o
}

// outgrown reports whether the file is newer than an atlas: it has more sites than the cluster began with,
// and some map is still the founding one. Every map changes once its cluster runs.
func (o origin) outgrown(atlas directory.Atlas) bool {
	unchanged := func(id uint64) bool { return atlas.Map(group.ID(id)).GetVersion() == o.versions[id] }
	return len(o.later) > 0 && (unchanged(uint64(group.Root)) ||
		slices.ContainsFunc(atlas.Regions(), func(region *wire.RegionEntry) bool { return unchanged(region.Group) }))
}

// exceeds reports whether the file has a site that a fleet lacks, or still awaits.
func (o origin) exceeds(fleet *topology.Topology) bool {
	for site := range o.file.Sites() {
		if mapped, found := fleet.Site(site.Name); !found || mapped.Awaited {
			return true
		}
	}
	return false
}
