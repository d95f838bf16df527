package server

import (
	"slices"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

// origin is what a node knows of its fleet without its disk.
type origin struct {
	file        *topology.Topology
	leastVoters int
	// versions are those of the founding maps, and later says that the file has sites which those lack.
	versions map[uint64]uint64
	later    bool
}

func newOrigin(file *topology.Topology, leastVoters int, founding []*wire.Map) origin {
	o, founders := origin{file: file, leastVoters: leastVoters, versions: map[uint64]uint64{}}, map[string]bool{}
	for _, m := range founding {
		o.versions[m.Group] = m.Version
		for _, site := range m.Sites {
			founders[site.Name] = true
		}
	}
	for site := range file.Sites() {
		if len(founding) > 0 && !founders[site.Name] {
			o.later = true
		}
	}
	return o
}

// outgrown reports whether the file is newer than an atlas. That is so if the atlas has fewer voters than the cluster. It is also
// so if the file has more sites than the cluster began with, and some map is still the founding one: every map changes once its cluster runs.
func (o origin) outgrown(atlas directory.Atlas) bool {
	if atlas.Voters() < o.leastVoters {
		return true
	}
	unchanged := func(id uint64) bool { return atlas.Map(group.ID(id)).GetVersion() == o.versions[id] }
	return o.later && (unchanged(uint64(group.Root)) ||
		slices.ContainsFunc(atlas.Regions(), func(region *wire.RegionEntry) bool { return unchanged(region.Group) }))
}
