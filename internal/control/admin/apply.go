package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/control/overview"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/placement"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/wire"
)

// probedFounders is how many sites of each region are asked whether they could found a new region's quorum.
const probedFounders = 6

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
		var response *kestrelv1.ApplyTopologyResponse
		founders := sync.OnceValue(func() *topology.Topology { return s.answeringSites(ctx) })
		err = s.inTurn(ctx, func(atlas directory.Atlas) (changes, error) {
			plan, err := planApply(atlas, file, founders, request.Revive...)
			if err == nil {
				err = s.checkAddresses(ctx, atlas, file)
			}
			// A later plan lacks what an earlier one has committed.
			if response = cmp.Or(response, plan.response); err != nil || request.DryRun {
				return nil, err
			}
			return plan.changes, nil
		})
		return response, err
	})
}

// answeringSites is the fleet cut down to a few open sites of each region that answer now.
func (s *Server) answeringSites(ctx context.Context) *topology.Topology {
	atlas := s.atlas()
	fleet, open := atlas.Staying(s.Steward.Topology()), atlas.OpenSites()
	planner := plannerFor(fleet, atlas)
	var sites []string
	for _, region := range fleet.Regions {
		best := slices.DeleteFunc(planner.Candidates(group.Root, region.Name), func(site string) bool { return !open[site] })
		sites = append(sites, best[:min(len(best), probedFounders)]...)
	}
	echoes := s.Steward.Prober.ProbeAll(ctx, sites)
	return fleet.Edited(func(site *topology.Site) bool {
		at := slices.Index(sites, site.Name)
		return at >= 0 && echoes[at] != nil
	})
}

func plannerFor(fleet *topology.Topology, atlas directory.Atlas) *placement.Planner {
	planner := placement.NewPlanner(fleet, atlas.Voters())
	for _, placed := range atlas.Groups() {
		planner.Add(placed.ID, placed.Desired)
	}
	return planner
}

// application is the changes that bring the maps in line with a topology file.
type application struct {
	atlas    directory.Atlas
	file     *topology.Topology
	response *kestrelv1.ApplyTopologyResponse
	changes  changes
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

// planApply refuses a file that would leave the maps describing no valid topology. It asks for the sites
// that can found a quorum only if the file adds a region.
func planApply(atlas directory.Atlas, file *topology.Topology, founders func() *topology.Topology, revive ...string) (*application, error) {
	a := &application{atlas: atlas, file: file, response: &kestrelv1.ApplyTopologyResponse{}, changes: changes{}}
	if !atlas.Complete() {
		return a, failf(route.ErrRefused, "this site does not have every region's map yet")
	}
	if err := cmp.Or(checkRevivals(atlas, file, revive), checkRetired(atlas, file, revive), checkGrowth(atlas, file), checkSpread(atlas, file), checkRealms(atlas, file)); err != nil {
		return a, err
	}
	if settings := directory.SettingsEntry(file.Settings.For(atlas.Voters())); !proto.Equal(settings, atlas.Root().Settings) {
		a.change(group.Root, "set sites_per_cell %d and voter_spread %s, with a ttl of %v",
			settings.SitesPerCell, settings.VoterSpread, file.Settings.SessionTTL()).Settings = settings
	}
	current, homes := atlas.Topology(file), map[string]bool{}
	for _, home := range atlas.Root().Homes {
		homes[home.Name] = true
	}
	number := len(atlas.Root().Regions)
	for _, region := range file.Regions {
		entry := atlas.Region(region.Name)
		if entry == nil {
			number++
			if err := a.addRegion(group.Region(number), region, founders()); err != nil {
				return a, err
			}
		} else {
			a.updateRegion(entry, region, current)
		}
		switch id := group.ID(entry.GetGroup()); {
		case a.changes[id] == nil:
		case entry.State != wire.RegionEntry_ACTIVE:
			return a, failf(route.ErrInvalid, "region %s is being retired, so its sites cannot change", region.Name)
		case directory.Quorum(atlas.Root(), id).GetCreating():
			return a, failf(route.ErrRefused, "region %s is still being created, so its sites cannot change yet", region.Name)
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
				if err := createHome(atlas.Root(), a.change(group.Root, ""), site.Name, "", id); err != nil {
					return a, err
				}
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

// checkGrowth refuses new sites in a cluster of one voter, which they would make no safer.
func checkGrowth(atlas directory.Atlas, file *topology.Topology) error {
	if atlas.Voters() > 1 {
		return nil
	}
	for site := range file.Sites() {
		if entry, _ := atlas.Site(site.Name); entry == nil {
			return failf(route.ErrInvalid, "site %s: %v", site.Name, placement.ErrOneVoter)
		}
	}
	return nil
}

// checkRevivals refuses a name that the file would not bring back. One that is in service passes, so that the call can be repeated.
func checkRevivals(atlas directory.Atlas, file *topology.Topology, revive []string) error {
	for _, name := range revive {
		if _, listed := file.Region(name); !listed && file.RegionOf(name) == "" {
			return failf(route.ErrInvalid, "the file has no site or region %q to revive", name)
		}
		site, itsRegion := atlas.Site(name)
		for _, region := range []*wire.RegionEntry{itsRegion, atlas.Region(name)} {
			if region.GetState() == wire.RegionEntry_RETIRING {
				return failf(route.ErrRefused, "region %s is being retired: revive it once that is done", region.Name)
			}
		}
		if site.GetState() == wire.SiteEntry_RETIRING {
			return failf(route.ErrRefused, "site %s is still being retired: keep it with admin drain %[1]s --undo", name)
		}
	}
	return nil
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
		if atlas.Region(region.Name) == nil && wasRegion(atlas, region.Name) {
			refusals = append(refusals, retired("region", region.Name))
		}
		for _, site := range region.Sites {
			if retiredFrom(atlas, region.Name, site.Name) {
				refusals = append(refusals, retired("site", site.Name))
			}
		}
	}
	return cmp.Or(refusals...)
}

// retiredFrom goes by the last map to name the site. A region gets a new one each time that it is revived.
func retiredFrom(atlas directory.Atlas, region, site string) bool {
	for _, entry := range slices.Backward(atlas.Root().Regions) {
		switch m := atlas.Map(group.ID(entry.Group)); {
		case entry.Name != region || m == nil:
		case directory.Site(m, site) != nil:
			return false
		case slices.Contains(m.RetiredSites, site):
			return true
		}
	}
	return false
}

// addRegion founds the region's quorum on sites that run already, since a group needs all its founders.
// The region's own sites take only the seats that are left over. Repair moves it home once the region has started.
func (a *application) addRegion(id group.ID, region topology.Region, founders *topology.Topology) error {
	if len(founders.Regions) == 0 {
		return failf(route.ErrRefused, "no site answers that could found the quorum of region %s", region.Name)
	}
	nearest := slices.MinFunc(founders.Regions, func(a, b topology.Region) int {
		return cmp.Compare(region.RoundTrips[a.Name], region.RoundTrips[b.Name])
	})
	voters := plannerFor(founders, a.atlas).Voters(id, nearest.Name, nil, func(string) bool { return true })
	if voters == nil {
		for site := range founders.Sites() {
			voters = append(voters, site.Name)
		}
		if voters = append(voters, region.SiteNames()...); len(voters) < a.atlas.Voters() {
			return failf(route.ErrRefused, "the quorum of region %s needs %d sites, and with its own only %d answer", region.Name, a.atlas.Voters(), len(voters))
		}
		voters = voters[:a.atlas.Voters()]
	}
	// The file need not list a region that is being retired. It then counts as far away.
	region.RoundTrips = maps.Clone(region.RoundTrips)
	for _, other := range a.atlas.Regions() {
		if _, listed := region.RoundTrips[other.Name]; !listed && other.State == wire.RegionEntry_RETIRING && len(region.RoundTrips) > 0 {
			region.RoundTrips[other.Name] = slices.Max(slices.Collect(maps.Values(region.RoundTrips)))
		}
	}
	first := directory.FirstMap(id, region)
	for _, site := range first.Sites {
		site.Awaited = true
	}
	root := a.change(group.Root, "add region %s with %s", region.Name, overview.Count(len(region.Sites), "site"))
	root.Regions = append(root.Regions, directory.RegionEntry(id, region))
	root.Quorums = append(root.Quorums, &wire.Quorum{Group: uint64(id), Voters: voters, Desired: voters, Creating: true, Founding: first})
	return nil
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
	if known.Realm = region.Realm; entry.State == wire.RegionEntry_ACTIVE && (changed || region.Realm != entry.Realm) {
		if changed {
			a.change(group.Root, "change the round trips of region %s", region.Name)
		}
		if region.Realm != entry.Realm {
			a.change(group.Root, "put region %s in %s", region.Name, directory.ForRealm(region.Realm))
		}
		root := a.changes[group.Root]
		root.Regions = append(root.Regions, directory.RegionEntry(id, known))
	}
	for _, site := range region.Sites {
		before, found := current.Site(site.Name)
		if site.Awaited = before.Awaited; before == site {
			continue
		}
		verb, added := "add", directory.SiteEntry(site)
		if added.Awaited = !found || before.Awaited; found {
			old := directory.Site(a.atlas.Map(id), site.Name)
			verb, added.State = "change", old.GetState()
			added.WithRegion, added.RegionToo = old.GetWithRegion(), old.GetRegionToo()
		} else if regionDrained(a.atlas.Map(id)) {
			verb, added.State, added.WithRegion = "add drained", wire.SiteEntry_DRAINED, true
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
	// From three regions on, the cluster promises to outlive any one.
	const enoughRegions = 3
	started := result.Staying(a.file).Edited(func(site *topology.Site) bool { site.Awaited = false; return true })
	addsRegion := len(result.Regions()) > len(a.atlas.Regions())
	if addsRegion && len(started.Regions) >= enoughRegions && !placement.NewPlanner(started, a.atlas.Voters()).OutlivesRegions() {
		return failf(route.ErrInvalid, "one region would keep most of the %d voters of each group, and records would not survive its loss: list one more site outside the largest region", a.atlas.Voters())
	}
	return nil
}

// checkSpread refuses a change that speaks of another number of voters.
func checkSpread(atlas directory.Atlas, file *topology.Topology) error {
	settings := file.Settings.For(atlas.Voters())
	spread := settings.VoterSpread
	changes := spread != atlas.Root().GetSettings().GetVoterSpread()
	if changes && (settings.Voters() == 6) != (atlas.Voters() == 6) {
		return failf(route.ErrRefused, "voter_spread %s does not suit a cluster of %d voters, and %s", spread, atlas.Voters(), placement.Resizing)
	}
	return nil
}
