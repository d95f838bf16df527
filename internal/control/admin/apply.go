package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/control/overview"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/placement"
	"example.com/kestrel/internal/node/route"
	"example.com/kestrel/internal/wire"
)

// ApplyTopology implements kestrelv1.AdminServer.
func (s *Server) ApplyTopology(ctx context.Context, request *kestrelv1.ApplyTopologyRequest) (*kestrelv1.ApplyTopologyResponse, error) {
	return serve(ctx, func(ctx context.Context) (*kestrelv1.ApplyTopologyResponse, error) {
		file, err := topology.Parse(request.Topology)
		if err != nil {
			return nil, failf(route.ErrInvalid, "topology: %v", err)
		}
		if cluster := s.Steward.Topology().Cluster; file.Cluster != cluster {
			return nil, failf(route.ErrInvalid, "the file describes cluster %s, and this is cluster %s", file.Cluster, cluster)
		}
		if _, err := s.Steward.Maps.Read(ctx, group.Root); err != nil {
			return nil, err
		}
		plan, err := planApply(s.atlas(), file, request.Revive...)
		if err != nil || request.DryRun {
			return plan.response, err
		}
		// The root goes first, so that no site is ever without a home.
		for i, id := range plan.order {
			err := s.Steward.Maps.Update(ctx, id, func(*wire.Map) (*wire.Change, error) {
				current, err := planApply(s.atlas(), file, request.Revive...)
				return current.changes[id], err
			})
			if err != nil && i > 0 {
				return nil, failf(route.ErrUnknown, "the topology is applied only in part, so apply it again: %v", err)
			} else if err != nil {
				return nil, err
			}
		}
		return plan.response, nil
	})
}

// application is the changes that bring the maps in line with a topology file.
type application struct {
	atlas    directory.Atlas
	file     *topology.Topology
	response *kestrelv1.ApplyTopologyResponse
	changes  map[group.ID]*wire.Change
	order    []group.ID
}

func (a *application) change(id group.ID, format string, args ...any) *wire.Change {
	if format != "" {
		a.response.Changes = append(a.response.Changes, fmt.Sprintf(format, args...))
	}
	if a.changes[id] == nil {
		a.changes[id] = &wire.Change{Version: a.atlas.Map(id).GetVersion()}
		a.order = append(a.order, id)
		slices.Sort(a.order)
	}
	return a.changes[id]
}

// planApply is pure. It refuses a file that would leave the maps describing no valid topology.
func planApply(atlas directory.Atlas, file *topology.Topology, revive ...string) (*application, error) {
	a := &application{atlas: atlas, file: file, response: &kestrelv1.ApplyTopologyResponse{}, changes: map[group.ID]*wire.Change{}}
	if !atlas.Complete() {
		return a, failf(route.ErrRefused, "this site does not have every region's map yet")
	}
	if err := checkRetired(atlas, file, revive); err != nil {
		return a, err
	}
	if settings := directory.SettingsEntry(file.Settings); !proto.Equal(settings, atlas.Root().Settings) {
		a.change(group.Root, "set sites_per_cell %d and voter_spread %s", settings.SitesPerCell, settings.VoterSpread).Settings = settings
	}
	current, homes := atlas.Topology(file), map[string]bool{}
	for _, home := range atlas.Root().Homes {
		homes[home.Name] = true
	}
	number := len(atlas.Root().Regions)
	for _, region := range file.Regions {
		entry := atlas.Region(region.Name)
		switch {
		case entry == nil:
			number++
			a.addRegion(group.Region(number), region)
		case entry.State != wire.RegionEntry_ACTIVE:
			return a, failf(route.ErrInvalid, "region %s is being retired: take it out of the file", region.Name)
		default:
			a.updateRegion(entry, region, current)
		}
		for _, site := range region.Sites {
			if other := current.RegionOf(site.Name); other != "" && other != region.Name {
				return a, failf(route.ErrInvalid, "site %s is in region %s: retire it before it joins %s", site.Name, other, region.Name)
			}
			if !homes[site.Name] {
				id := uint64(group.Region(number))
				if entry != nil {
					id = entry.Group
				}
				root := a.change(group.Root, "")
				root.Homes = append(root.Homes, &wire.HomeEntry{Name: site.Name, Group: id, Epoch: directory.FirstEpoch})
			}
		}
	}
	for _, region := range current.Regions {
		if _, listed := file.Region(region.Name); !listed {
			a.response.Kept = append(a.response.Kept, "region "+region.Name)
			continue
		}
		for _, site := range region.Sites {
			if file.RegionOf(site.Name) == "" {
				a.response.Kept = append(a.response.Kept, "site "+site.Name)
			}
		}
	}
	return a, a.validate()
}

// checkRetired refuses a file that still lists a retired site or region, unless that is to come back.
func checkRetired(atlas directory.Atlas, file *topology.Topology, revive []string) error {
	retired := func(kind, name string) error {
		if slices.Contains(revive, name) {
			return nil
		}
		return failf(route.ErrInvalid, "%s %s has been retired: take it out of the file, or bring it back with --revive %[2]s", kind, name)
	}
	var refusals []error
	for _, region := range file.Regions {
		entry := atlas.Region(region.Name)
		if entry == nil && slices.ContainsFunc(atlas.Root().Regions, func(r *wire.RegionEntry) bool { return r.Name == region.Name }) {
			refusals = append(refusals, retired("region", region.Name))
		}
		m := atlas.Map(group.ID(entry.GetGroup()))
		for _, name := range m.GetRetiredSites() {
			if directory.Site(m, name) == nil && file.RegionOf(name) == region.Name {
				refusals = append(refusals, retired("site", name))
			}
		}
	}
	return cmp.Or(refusals...)
}

// addRegion founds the region's quorum as if the file's sites were all up: a majority of its
// voters is in other regions, and it is repaired like any other.
func (a *application) addRegion(id group.ID, region topology.Region) {
	planner, open := placement.NewPlanner(a.file), a.atlas.OpenSites()
	for _, placed := range a.atlas.Groups() {
		planner.Add(placed.ID, placed.Desired)
	}
	voters := planner.Voters(id, region.Name, nil, func(site string) bool { return open[site] || a.file.RegionOf(site) == region.Name })
	if voters == nil {
		voters = planner.Voters(id, region.Name, nil, func(string) bool { return true })
	}
	root := a.change(group.Root, "add region %s with %s", region.Name, overview.Count(len(region.Sites), "site"))
	root.Regions = append(root.Regions, directory.RegionEntry(id, region))
	root.Quorums = append(root.Quorums, &wire.Quorum{
		Group: uint64(id), Voters: voters, Desired: voters, Creating: true, Founding: directory.FirstMap(id, region),
	})
}

func (a *application) updateRegion(entry *wire.RegionEntry, region topology.Region, current *topology.Topology) {
	id := group.ID(entry.Group)
	known, _ := current.Region(region.Name)
	changed := false
	for name, roundTrip := range region.RoundTrips {
		if before, listed := known.RoundTrips[name]; listed && before != roundTrip {
			known.RoundTrips[name], changed = roundTrip, true
		}
	}
	if changed {
		root := a.change(group.Root, "change the round trips of region %s", region.Name)
		root.Regions = append(root.Regions, directory.RegionEntry(id, known))
	}
	for _, site := range region.Sites {
		before, found := current.Site(site.Name)
		if before == site {
			continue
		}
		verb, added := "add", directory.SiteEntry(site)
		if found {
			verb, added.State = "change", directory.Site(a.atlas.Map(id), site.Name).GetState()
		}
		change := a.change(id, "%s site %s in region %s", verb, site.Name, region.Name)
		change.Sites = append(change.Sites, added)
	}
}

func (a *application) validate() error {
	result := a.atlas
	for _, id := range a.order {
		next, err := directory.Changed(a.atlas.Map(id), a.changes[id])
		if err != nil {
			return failf(route.ErrInvalid, "%v: %v", id, err)
		}
		result, _ = result.With(next)
	}
	if err := result.Topology(a.file).Validate(); err != nil {
		return failf(route.ErrInvalid, "the file does not fit with what the cluster has: %v", err)
	}
	return nil
}
