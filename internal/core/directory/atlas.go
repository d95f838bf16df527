package directory

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/wire"
)

// Atlas is one version of each map, ordered by group. It is never modified.
type Atlas []*wire.Map

// With returns the atlas with those of the maps that are newer than its own, and lists them.
func (a Atlas) With(maps ...*wire.Map) (next Atlas, taken []*wire.Map) {
	next = a
	for _, m := range maps {
		if id := group.ID(m.Group); id == 0 || id.IsCell() || m.Version <= next.Map(id).GetVersion() {
			continue
		}
		next = upsert(next, []*wire.Map{m}, (*wire.Map).GetGroup)
		slices.SortFunc(next, func(a, b *wire.Map) int { return cmp.Compare(a.Group, b.Group) })
		taken = append(taken, m)
		// A new region's sites must be known before its quorum can be founded on them.
		for _, quorum := range m.Quorums {
			if quorum.Founding != nil {
				var founding []*wire.Map
				next, founding = next.With(quorum.Founding)
				taken = append(taken, founding...)
			}
		}
	}
	return next, taken
}

// Map is a directory's map, or nil.
func (a Atlas) Map(id group.ID) *wire.Map { return Find(a, id) }

// Root is the root's map, or nil.
func (a Atlas) Root() *wire.Map { return a.Map(group.Root) }

// Voters is how many voters the cluster's groups have, which is fixed when it is founded. It is zero without the root's map.
func (a Atlas) Voters() int { return len(Quorum(a.Root(), group.Root).GetDesired()) }

// Witness is the site that should be a group's witness, or empty. Six voters have none before format 8.
func (a Atlas) Witness(quorum *wire.Quorum) string {
	if a.Format() < replica.Format080 {
		return ""
	}
	return group.Witness(quorum.GetDesired())
}

// Format is the one that the fleet has turned on, as far as the atlas knows.
func (a Atlas) Format() replica.Format {
	return max(replica.Format(a.Root().GetFormat()), replica.BaseFormat)
}

// Complete reports whether there is a map of the root and of each of its regions.
func (a Atlas) Complete() bool {
	return a.Root() != nil && !slices.ContainsFunc(a.Regions(), func(r *wire.RegionEntry) bool { return a.Map(group.ID(r.Group)) == nil })
}

// Regions lists the regions that have not been retired.
func (a Atlas) Regions() []*wire.RegionEntry {
	return slices.DeleteFunc(slices.Clone(a.Root().GetRegions()), func(r *wire.RegionEntry) bool { return r.State == wire.RegionEntry_RETIRED })
}

// Region finds one of Regions by name, or returns nil.
func (a Atlas) Region(name string) *wire.RegionEntry {
	return first(a.Regions(), func(r *wire.RegionEntry) bool { return r.Name == name })
}

// SiteRetired reports whether an operator has ever told a site to leave.
func (a Atlas) SiteRetired(name string) bool {
	return slices.ContainsFunc(a, func(m *wire.Map) bool { return slices.Contains(m.RetiredSites, name) })
}

// Site finds a site and its region, or returns nils.
func (a Atlas) Site(name string) (*wire.SiteEntry, *wire.RegionEntry) {
	for _, region := range a.Regions() {
		if site := Site(a.Map(group.ID(region.Group)), name); site != nil {
			return site, region
		}
	}
	return nil, nil
}

// Retired reports whether a recovery has ended the cell, or its parent has given up creating it.
func (a Atlas) Retired(id group.ID) bool {
	return slices.ContainsFunc(a, func(m *wire.Map) bool { return Retired(m, id) != nil })
}

// OpenSites holds the sites that may be given replicas.
func (a Atlas) OpenSites() map[string]bool {
	open := map[string]bool{}
	for _, region := range a.Regions() {
		for _, site := range a.Map(group.ID(region.Group)).GetSites() {
			open[site.Name] = site.State == wire.SiteEntry_ACTIVE && !site.Awaited && region.State == wire.RegionEntry_ACTIVE
		}
	}
	return open
}

// DrainedSites holds the sites that are drained or being retired.
func (a Atlas) DrainedSites() map[string]bool {
	drained := map[string]bool{}
	for _, region := range a.Regions() {
		for _, site := range a.Map(group.ID(region.Group)).GetSites() {
			if site.State != wire.SiteEntry_ACTIVE || region.State != wire.RegionEntry_ACTIVE {
				drained[site.Name] = true
			}
		}
	}
	return drained
}

// Placements lists the cells that a map gives for homes. The root's has only those that retired cells left word of.
func Placements(m *wire.Map) (homes []*wire.HomeEntry) {
	if group.ID(m.Group) != group.Root {
		return m.Homes
	}
	for _, retired := range m.Retired {
		homes = append(homes, retired.Forwards...)
	}
	return homes
}

// Homes gives each home's newest placement in any map.
func (a Atlas) Homes() map[string]*wire.HomeEntry {
	homes := map[string]*wire.HomeEntry{}
	for _, m := range a {
		for _, home := range Placements(m) {
			if known := homes[home.Name]; known == nil || home.Epoch > known.Epoch {
				homes[home.Name] = home
			}
		}
	}
	return homes
}

// Placed is a group with its place in the hierarchy.
type Placed struct {
	*wire.Quorum
	ID, Parent group.ID
	// Region is the region that a cell or region quorum serves. It is empty for the root.
	Region string
}

// Names reports whether the site votes in the group or is a desired voter.
func (p Placed) Names(site string) bool {
	return slices.Contains(p.Voters, site) || slices.Contains(p.Desired, site)
}

// GroupsAt lists the groups that name a site.
func (a Atlas) GroupsAt(site string) []Placed {
	return slices.DeleteFunc(a.Groups(), func(p Placed) bool { return !p.Names(site) })
}

// Groups lists every group, ordered by ID.
func (a Atlas) Groups() []Placed {
	var groups []Placed
	for _, m := range a {
		for _, quorum := range m.Quorums {
			placed := Placed{Quorum: quorum, ID: group.ID(quorum.Group), Parent: group.ID(m.Group)}
			if a.Retired(placed.ID) {
				continue
			}
			if !placed.ID.IsCell() {
				placed.Region = Region(m, placed.ID).GetName()
			} else if region, adopted := a.regionOf(placed.ID, m); adopted {
				continue
			} else if region != nil {
				placed.Parent, placed.Region = group.ID(region.Group), region.Name
			}
			groups = append(groups, placed)
		}
	}
	slices.SortStableFunc(groups, func(a, b Placed) int { return cmp.Compare(a.ID, b.ID) })
	return groups
}

// Quorum is the latest entry that any map has for a group, or nil.
func (a Atlas) Quorum(id group.ID) (latest *wire.Quorum) {
	for _, m := range a {
		if quorum := Quorum(m, id); quorum != nil && quorum.MembersIndex >= latest.GetMembersIndex() {
			latest = quorum
		}
	}
	return latest
}

// Cells lists the cells that may hold homes.
func (a Atlas) Cells() []Placed {
	return slices.DeleteFunc(a.Groups(), func(p Placed) bool { return !p.ID.IsCell() || p.Creating })
}

// Unmapped lists the cells that may hold homes by the root's map, while no region's map here says so.
func (a Atlas) Unmapped() (cells []group.ID) {
	mapped := map[uint64]bool{}
	for _, placed := range a.Cells() {
		mapped[placed.Group] = true
	}
	for _, cell := range a.Root().GetCells() {
		if !mapped[cell] && !a.Retired(group.ID(cell)) {
			cells = append(cells, group.ID(cell))
		}
	}
	return cells
}

// regionOf finds the region that serves a cell of a map, unless a successor's map lists the cell
// too. A region is retired only once its cells are adopted, but the root's map may come before the
// two that show it.
func (a Atlas) regionOf(cell group.ID, m *wire.Map) (region *wire.RegionEntry, adopted bool) {
	for region = Region(a.Root(), group.ID(m.Group)); ; {
		retired, successor := region.GetState() == wire.RegionEntry_RETIRED, a.Map(group.ID(region.GetSuccessor()))
		if (retired || m.Sealed) && Quorum(successor, cell) != nil {
			return nil, true
		}
		if !retired || successor == nil {
			return region, false
		}
		region, m = Region(a.Root(), group.ID(successor.Group)), successor
	}
}

// Topology is the fleet that a complete atlas describes. What maps do not hold comes from base.
func (a Atlas) Topology(base *topology.Topology) *topology.Topology {
	return a.topology(base, func(*wire.RegionEntry, *wire.SiteEntry) bool { return true })
}

// SameFleet reports whether two complete atlases surely describe the same topology. It is quick, and knows only of entries that they share.
func (a Atlas) SameFleet(other Atlas) bool {
	sameRoot := proto.Equal(a.Root().GetSettings(), other.Root().GetSettings()) &&
		slices.EqualFunc(a.Root().GetRegions(), other.Root().GetRegions(), func(a, b *wire.RegionEntry) bool { return a == b || proto.Equal(a, b) })
	return sameRoot && slices.EqualFunc(a, other, func(a, b *wire.Map) bool { return a.Group == b.Group && slices.Equal(a.Sites, b.Sites) })
}

// Staying is Topology without the sites and regions that are being retired.
func (a Atlas) Staying(base *topology.Topology) *topology.Topology {
	return a.topology(base, func(region *wire.RegionEntry, site *wire.SiteEntry) bool {
		return region.State == wire.RegionEntry_ACTIVE && site.State != wire.SiteEntry_RETIRING
	})
}

func (a Atlas) topology(base *topology.Topology, include func(*wire.RegionEntry, *wire.SiteEntry) bool) *topology.Topology {
	var regions []topology.Region
	roundTrips := map[string]map[string]time.Duration{}
	for _, entry := range a.Regions() {
		region := topology.Region{Name: entry.Name, Realm: entry.Realm, RoundTrips: map[string]time.Duration{}}
		for _, site := range a.Map(group.ID(entry.Group)).GetSites() {
			if include(entry, site) {
				region.Sites = append(region.Sites, topology.Site{
					Name: site.Name, Region: entry.Name, Addr: site.Addr, PeerAddr: site.PeerAddr, HTTPAddr: site.HttpAddr, Weight: site.Weight,
					Awaited: site.Awaited,
				})
			}
		}
		if len(region.Sites) == 0 {
			continue
		}
		for _, trip := range entry.RoundTrips {
			if earlier, listed := roundTrips[trip.Region]; listed {
				region.RoundTrips[trip.Region] = time.Duration(trip.Nanoseconds)
				earlier[entry.Name] = time.Duration(trip.Nanoseconds)
			}
		}
		roundTrips[entry.Name] = region.RoundTrips
		regions = append(regions, region)
	}
	fleet := topology.New(regions)
	fleet.Cluster, fleet.Settings, fleet.Search = base.Cluster, base.Settings, base.Search
	fleet.Settings.SitesPerCell = int(a.Root().GetSettings().GetSitesPerCell())
	fleet.Settings.VoterSpread = a.Root().GetSettings().GetVoterSpread()
	fleet.Settings.TTL = time.Duration(a.Root().GetSettings().GetTtlMs()) * time.Millisecond
	fleet.Settings = fleet.Settings.For(a.Voters())
	return fleet
}
