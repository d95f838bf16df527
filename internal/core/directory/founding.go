package directory

import (
	"hash/fnv"
	"maps"
	"slices"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/placement"
	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/wire"
)

// FirstEpoch is the epoch of a home that has never moved.
const FirstEpoch = 0

// FoundedClosed stands in for a backup as the source of the homes of a cluster that awaits its restore.
const FoundedClosed = 1

// Founding lays out a new cluster and returns its first maps, the root's first. Founders read them from
// a file, so they agree although the topology file or the placement rules change later.
func Founding(fleet *topology.Topology) []*wire.Map {
	settings := SettingsEntry(fleet.Settings.For(placement.FoundingVoters(fleet)))
	root := &wire.Map{Group: uint64(group.Root), Version: 1, Settings: settings, ListsAllCells: true, Format: uint32(replica.CurrentFormat)}
	all := []*wire.Map{root}
	for _, g := range placement.Genesis(fleet) {
		quorum := &wire.Quorum{Group: uint64(g.ID), Voters: g.Voters, Desired: g.Voters}
		if g.ID != group.Root {
			root.Charters = append(root.Charters, &wire.Charter{Group: quorum.Group})
		}
		if g.ID.IsCell() {
			parent := all[len(all)-1]
			parent.Quorums = append(parent.Quorums, quorum)
			root.Cells = append(root.Cells, quorum.Group)
			for _, home := range g.Homes {
				parent.Homes = append(parent.Homes, &wire.HomeEntry{Name: home, Group: quorum.Group, Epoch: FirstEpoch})
				root.Homes = append(root.Homes, &wire.HomeEntry{Name: home, Group: parent.Group, Epoch: FirstEpoch})
			}
			continue
		}
		root.Quorums = append(root.Quorums, quorum)
		if g.ID != group.Root {
			region, _ := fleet.Region(g.Region)
			root.Regions = append(root.Regions, RegionEntry(g.ID, region))
			all = append(all, FirstMap(g.ID, region))
		}
	}
	return all
}

// CanFound reports whether founding maps are this release's. Those of earlier ones belong to clusters that exist.
func CanFound(founding []*wire.Map) bool { return len(Find(founding, group.Root).GetCharters()) > 0 }

// CharterOf is the root's charter of one of the cluster's first groups, or nil.
func CharterOf(root *wire.Map, id group.ID) *wire.Charter {
	return first(root.GetCharters(), func(c *wire.Charter) bool { return c.Group == uint64(id) })
}

// FirstMap is the map of a region that has no cells yet.
func FirstMap(id group.ID, region topology.Region) *wire.Map {
	m := &wire.Map{Group: uint64(id), Version: 1}
	for _, site := range region.Sites {
		m.Sites = append(m.Sites, SiteEntry(site))
	}
	return m
}

// SiteEntry is an active site as a map holds it.
func SiteEntry(site topology.Site) *wire.SiteEntry {
	return &wire.SiteEntry{Name: site.Name, Addr: site.Addr, PeerAddr: site.PeerAddr, HttpAddr: site.HTTPAddr, Weight: site.Weight}
}

// RegionEntry is an active region as the root's map holds it.
func RegionEntry(id group.ID, region topology.Region) *wire.RegionEntry {
	entry := &wire.RegionEntry{Group: uint64(id), Name: region.Name, Realm: region.Realm}
	for _, name := range slices.Sorted(maps.Keys(region.RoundTrips)) {
		entry.RoundTrips = append(entry.RoundTrips, &wire.RegionEntry_RoundTrip{Region: name, Nanoseconds: int64(region.RoundTrips[name])})
	}
	return entry
}

// SettingsEntry is the settings as the root's map holds them.
func SettingsEntry(settings topology.Settings) *wire.PlacementSettings {
	return &wire.PlacementSettings{
		SitesPerCell: uint32(settings.SitesPerCell), VoterSpread: settings.VoterSpread, Revised: true,
		TtlMs: uint32(settings.TTL.Milliseconds()),
	}
}

// Seed is what each founder of a group starts from.
type Seed struct {
	ID       group.ID
	Voters   []string
	Commands [][]byte
}

// ParentSeed founds the root or a region quorum with its first map.
func ParentSeed(voters []string, first *wire.Map) Seed {
	return Seed{group.ID(first.Group), voters, [][]byte{wire.Encode(&wire.Change{Found: first})}}
}

// Seeds lists the groups of a new cluster, given its founding maps.
func Seeds(founding []*wire.Map) []Seed {
	var seeds []Seed
	firstCommand := func(homes []string) []byte { return AddHomes(homes, 0, 0) }
	if Find(founding, group.Root).GetAwaitsRestore() {
		firstCommand = closeHomes
	}
	for _, parent := range founding {
		homes := map[uint64][]string{}
		for _, home := range parent.Homes {
			homes[home.Group] = append(homes[home.Group], home.Name)
		}
		for _, quorum := range parent.Quorums {
			if id := group.ID(quorum.Group); id.IsCell() {
				seeds = append(seeds, Seed{id, quorum.Voters, [][]byte{firstCommand(homes[quorum.Group])}})
			} else if first := Find(founding, id); first != nil {
				seeds = append(seeds, ParentSeed(quorum.Voters, first))
			}
		}
	}
	return seeds
}

// AddHomes is the cell command that creates homes. It may be repeated.
func AddHomes(homes []string, since, floor uint64) []byte {
	return forHomes(homes, func(home string) *wire.Operation {
		return &wire.Operation{Since: since, Kind: &wire.Operation_AddHome{AddHome: &wire.AddHome{Home: home, Floor: floor}}}
	})
}

// closeHomes is the cell command that creates homes which serve nothing until they are restored.
func closeHomes(homes []string) []byte {
	return forHomes(homes, func(home string) *wire.Operation {
		step := &wire.MoveStep{Step: wire.MoveStep_RESTORE, Home: home, Epoch: FirstEpoch, Page: &wire.ExportPage{Source: FoundedClosed}}
		return &wire.Operation{Kind: &wire.Operation_Move{Move: step}}
	})
}

func forHomes(homes []string, operation func(home string) *wire.Operation) []byte {
	command := &wire.Command{}
	for _, home := range homes {
		// Every founder must build the same command, so the ID cannot be random.
		id, next := fnv.New64a(), operation(home)
		id.Write([]byte(home))
		next.Id = id.Sum64()
		command.Operations = append(command.Operations, next)
	}
	return wire.Encode(command)
}
