package steward

import (
	"slices"
	"testing"
	"time"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

// catchUpTime is how long a model group takes to seat a new voter.
// One that is down to three of five does without a voter that has been silent for droppedAfter.
const catchUpTime, droppedAfter = 6 * time.Second, 4 * time.Second

// fleet is a model of a cluster on a fake clock: real maps and planning, and groups that follow
// their desired voters while they have a majority.
type fleet struct {
	t         testing.TB
	base      *topology.Topology
	now       time.Time
	atlas     directory.Atlas
	groups    map[group.ID]*modelGroup
	repairers map[group.ID]*repairer
	downSince map[string]time.Time
	// full holds the sites whose disks are used up.
	full map[string]bool
	// lagging holds the sites that are heard but behind, and short the cells that refuse growth.
	lagging map[string]bool
	short   map[group.ID]*wire.Shortage
	// hosts is nil in a fleet whose sites report nothing.
	hosts *hosts
	// together says that the stewards plan at the same moment, so each knows the others' maps of the lastRound.
	together  bool
	lastRound directory.Atlas
	// records is how many each cell has.
	records uint64
	// commits counts the changes to maps, and mostChanging the most groups of one parent that were
	// ever changing voters at once.
	commits, mostChanging int
}

type modelGroup struct {
	voters, desired []string
	desiredAt       time.Time
	index           uint64
	failingOver     bool
	// stays is a site that leads for as long as it votes. Without one, the first desired voter does.
	stays string
}

func newFleet(t testing.TB, base *topology.Topology) *fleet {
	base.Settings = base.Settings.For(5)
	f := &fleet{
		t: t, base: base, now: time.Unix(1e9, 0),
		groups: map[group.ID]*modelGroup{}, repairers: map[group.ID]*repairer{}, downSince: map[string]time.Time{},
	}
	f.atlas, _ = f.atlas.With(directory.Founding(base)...)
	f.run(passPeriod)
	return f
}

func (f *fleet) stop(sites ...string) {
	for _, site := range sites {
		f.downSince[site] = f.now
	}
}

func (f *fleet) stopRegion(name string) {
	region, _ := f.base.Region(name)
	for _, site := range region.Sites {
		f.stop(site.Name)
	}
}

func (f *fleet) up(site string) bool { return f.downSince[site].IsZero() }

func (f *fleet) able(id group.ID) []string {
	return slices.DeleteFunc(slices.Clone(f.groups[id].voters), func(site string) bool { return !f.up(site) })
}

func (f *fleet) hasMajority(id group.ID) bool { return 2*len(f.able(id)) > len(f.groups[id].voters) }

func (f *fleet) commit(id group.ID, change *wire.Change) {
	f.t.Helper()
	change.Version = f.atlas.Map(id).Version
	next, err := directory.Changed(f.atlas.Map(id), change)
	if err != nil {
		f.t.Fatalf("%v refuses %v: %v", id, change, err)
	}
	f.atlas, _ = f.atlas.With(next)
	f.commits++
}

func (f *fleet) run(duration time.Duration) {
	for end := f.now.Add(duration); f.now.Before(end); f.now = f.now.Add(passPeriod) {
		for _, placed := range f.atlas.Groups() {
			if f.groups[placed.ID] == nil {
				f.groups[placed.ID] = &modelGroup{voters: placed.Voters, desired: placed.Desired}
			}
			f.follow(placed.ID)
		}
		if f.together {
			f.lastRound = f.atlas
		}
		for _, m := range f.atlas {
			if id := group.ID(m.Group); f.hasMajority(id) && directory.Quorum(f.atlas.Root(), id) != nil {
				f.pass(id)
			}
		}
	}
}

func (f *fleet) follow(id group.ID) {
	g := f.groups[id]
	if !f.hasMajority(id) {
		return
	}
	next := slices.Clone(g.voters)
	for _, site := range g.desired {
		if f.now.Sub(g.desiredAt) >= catchUpTime && f.up(site) && !f.full[site] && !slices.Contains(next, site) {
			if leaving := slices.IndexFunc(next, func(site string) bool { return !slices.Contains(g.desired, site) }); leaving >= 0 {
				next = slices.Delete(next, leaving, leaving+1)
			}
			next = append(next, site)
		}
	}
	silent := slices.IndexFunc(next, func(site string) bool { return !f.up(site) && f.now.Sub(f.downSince[site]) >= droppedAfter })
	if sameSites(next, g.voters) && len(next) == 5 && len(f.able(id)) == 3 && silent >= 0 {
		next = slices.Delete(next, silent, silent+1)
	}
	if sameSites(next, g.voters) && len(next) == 6 && silent >= 0 {
		next = slices.Delete(next, silent, silent+1)
	}
	if !sameSites(next, g.voters) {
		g.voters = next
		g.index++
	}
}

func (f *fleet) status(id group.ID) *wire.ReplicaStatus {
	g := f.groups[id]
	status := &wire.ReplicaStatus{Group: uint64(id), Leading: true, Shortage: f.short[id], FailingOver: g.failingOver, MembersIndex: g.index, Desired: &wire.DesiredVoters{Sites: g.desired}}
	if slices.Contains(g.voters, g.stays) {
		status.Leader = g.stays
	}
	for _, site := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(g.voters, g.desired)))) {
		votes := slices.Contains(g.voters, site)
		peer := &wire.ReplicaStatus_Peer{Site: site, Voter: votes, Standing: votes && f.up(site) && !f.full[site] && !f.lagging[site], Exhausted: f.full[site]}
		if !f.up(site) {
			peer.SilentMs = uint64(f.now.Sub(f.downSince[site]).Milliseconds())
		}
		status.Peers = append(status.Peers, peer)
	}
	return status
}

func (f *fleet) pass(id group.ID) {
	if f.repairers[id] == nil {
		f.repairers[id] = newRepairer()
	}
	r, own, leaders := f.repairers[id], f.atlas.Map(id), map[group.ID]*wire.ReplicaStatus{}
	stats := map[group.ID]*wire.Stats{}
	for _, quorum := range own.Quorums {
		if child := group.ID(quorum.Group); f.groups[child] != nil && f.hasMajority(child) {
			leaders[child] = f.status(child)
			stats[child] = &wire.Stats{Homes: []*wire.HomeState{{Phase: wire.HomeState_INSTALLING, Records: f.records}}}
		}
	}
	atlas := f.atlas
	if f.lastRound != nil {
		atlas, _ = f.lastRound.With(own)
	}
	v := newView(f.now, atlas, own, f.base, leaders)
	f.hosts.inform(f, v, stats)
	change := r.planChange(v, stats)
	f.hosts.publish(v)
	for _, site := range r.scout.due(f.now) {
		r.scout.record(f.now, site, f.base.RegionOf(site), f.up(site))
	}
	if !directory.Empty(change) {
		f.commit(id, change)
	}
	changing := 0
	for _, quorum := range f.atlas.Map(id).Quorums {
		if g := f.groups[group.ID(quorum.Group)]; leaders[group.ID(quorum.Group)] != nil && !own.Sealed {
			if !slices.Equal(g.desired, quorum.Desired) {
				g.desired, g.desiredAt = quorum.Desired, f.now
			}
			if slices.ContainsFunc(g.desired, func(site string) bool { return f.up(site) && !slices.Contains(g.voters, site) }) {
				changing++
			}
			f.checkSpread(group.ID(quorum.Group))
		}
	}
	f.mostChanging = max(f.mostChanging, changing)
}

func (f *fleet) regions(id group.ID) (regions []string) {
	for _, site := range f.groups[id].desired {
		_, region := f.atlas.Site(site)
		regions = append(regions, region.GetName())
	}
	return regions
}

func (f *fleet) checkSpread(id group.ID) {
	counts := map[string]int{}
	for _, site := range f.groups[id].desired {
		region := f.base.RegionOf(site)
		if counts[region]++; region != "" && 2*counts[region] > len(f.groups[id].desired) {
			f.t.Fatalf("%v has a majority of its desired voters in %s: %v", id, region, f.groups[id].desired)
		}
	}
}

// requireVoters fails unless every group has so many voters up, and its parent knows them.
func (f *fleet) requireVoters(least int) {
	f.t.Helper()
	for _, placed := range f.atlas.Groups() {
		if g := f.groups[placed.ID]; len(f.able(placed.ID)) < least || !sameSites(g.voters, placed.Voters) {
			f.t.Fatalf("%v has voters %v, of which %v are up; its parent has %v", placed.ID, g.voters, f.able(placed.ID), placed.Voters)
		}
	}
}

// requireRest fails if the stewards still change anything.
func (f *fleet) requireRest() {
	f.t.Helper()
	before := f.commits
	if f.run(time.Minute); f.commits != before {
		f.t.Fatalf("%d more changes", f.commits-before)
	}
}
