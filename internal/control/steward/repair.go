package steward

import (
	"cmp"
	"slices"
	"time"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/control/probe"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/placement"
	"example.com/kestrel/internal/wire"
)

const (
	// awayAfter is the silence after which a voter is replaced. It outlasts a pause or a restart.
	awayAfter = 20 * time.Second
	// confirmAway gives voters that return together, as after a split, time to all be heard.
	confirmAway = 3 * time.Second
	// stuckAfter is how long a site that is heard may take to catch up and vote.
	stuckAfter = 10 * time.Minute
	// calmFor is how long no map must have changed before a voter moves just to even out sites.
	// Loads are in flux until other moves are over.
	calmFor = 15 * time.Second

	// A parent has at most so many groups copying state, to regain slack and to merely improve.
	repairsAtOnce      = 8
	improvementsAtOnce = 2
)

type seat struct {
	id   group.ID
	site string
}

// repairer decides which voters a parent's groups should have. It is pure, and remembers only
// timers, so a new steward takes over with nothing lost but a few seconds.
type repairer struct {
	scout scout
	// silent and lagging hold since when a wished site has been seen to be away, or not to vote.
	silent, lagging map[seat]time.Time
	// versions is the sum of all maps' versions, which has been the same since calmSince.
	versions  uint64
	calmSince time.Time
}

func newRepairer() *repairer {
	return &repairer{scout: newScout(), silent: map[seat]time.Time{}, lagging: map[seat]time.Time{}}
}

// view is what one round of a steward has to go on.
type view struct {
	now   time.Time
	atlas directory.Atlas
	// own is the parent's map, read from its quorum. The rest of the atlas may be stale.
	own *wire.Map
	// leaders holds the status of each of its groups that has a leader with a majority.
	leaders map[group.ID]*wire.ReplicaStatus

	staying *topology.Topology
	planner *placement.Planner
	// open holds the sites that may be given replicas.
	open map[string]bool
}

func newView(now time.Time, atlas directory.Atlas, own *wire.Map, base *topology.Topology, leaders map[group.ID]*wire.ReplicaStatus) *view {
	v := &view{now: now, atlas: atlas, own: own, leaders: leaders, staying: atlas.Staying(base), open: atlas.OpenSites()}
	v.planner = placement.NewPlanner(v.staying)
	for _, placed := range atlas.Groups() {
		v.planner.Add(placed.ID, placed.Wish)
	}
	return v
}

func (v *view) isRoot() bool { return group.ID(v.own.Group) == group.Root }

// home is the region that one of the parent's groups should be led from.
func (v *view) home(id group.ID) string {
	if id == group.Root {
		return placement.Central(v.staying)
	}
	if id.IsCell() {
		id = group.ID(v.own.Group)
	}
	region := directory.Region(v.atlas.Root(), id)
	if region.GetState() != wire.RegionEntry_ACTIVE {
		region = directory.Region(v.atlas.Root(), group.ID(region.Successor))
	}
	return region.GetName()
}

// planChange works out a parent's next change. Only a region needs its cells' statistics.
func (r *repairer) planChange(v *view, stats map[group.ID]*wire.Stats) *wire.Change {
	if v.isRoot() {
		return r.planRoot(v)
	}
	return r.planRegion(v, stats)
}

// plan returns the entries of the parent's groups that should change.
func (r *repairer) plan(v *view) []*wire.Quorum {
	led := slices.DeleteFunc(slices.Clone(v.own.Quorums), func(q *wire.Quorum) bool { return v.leaders[group.ID(q.Group)] == nil })
	slices.SortStableFunc(led, func(a, b *wire.Quorum) int {
		return cmp.Compare(probe.Slack(v.leaders[group.ID(a.Group)]), probe.Slack(v.leaders[group.ID(b.Group)]))
	})
	r.updateTimers(v, led)
	changing := 0
	for _, quorum := range led {
		if !settled(v, quorum) {
			changing++
		}
	}

	var changed []*wire.Quorum
	for _, quorum := range led {
		status, wasSettled := v.leaders[group.ID(quorum.Group)], settled(v, quorum)
		wish, urgent := r.wish(v, quorum)
		switch {
		case slices.Equal(wish, quorum.Wish):
		case urgent && !wasSettled:
		case urgent && changing < repairsAtOnce, !urgent && changing < improvementsAtOnce:
			changing++
		default:
			wish = quorum.Wish
		}
		voters := probe.Voters(status)
		// Voters are recorded only when a change ends or begins, because every node fetches each new map.
		newVoters := wasSettled && !sameSites(voters, quorum.Voters)
		if status.MembersIndex >= quorum.MembersIndex && (quorum.Creating || newVoters || !slices.Equal(wish, quorum.Wish)) {
			v.planner.Remove(group.ID(quorum.Group), quorum.Wish)
			v.planner.Add(group.ID(quorum.Group), wish)
			r.calmSince = v.now
			changed = append(changed, &wire.Quorum{Group: quorum.Group, Voters: voters, MembersIndex: status.MembersIndex, Wish: wish})
		}
	}
	return changed
}

// wish says who should vote in a group, and whether it should lose a voter that is away or drained.
func (r *repairer) wish(v *view, quorum *wire.Quorum) (sites []string, urgent bool) {
	id, current := group.ID(quorum.Group), quorum.Wish
	keep := func(site string) bool { return v.open[site] && !r.away(v.now, seat{id, site}) }
	urgent = slices.ContainsFunc(current, func(site string) bool { return !keep(site) })
	if !urgent && (!settled(v, quorum) || len(probe.Able(v.leaders[id])) < len(current)) {
		return current, false
	}
	choose := func(even bool, candidate func(site string) bool) []string {
		usable := func(site string) bool {
			if slices.Contains(current, site) {
				return keep(site)
			}
			return v.open[site] && candidate(site)
		}
		sites := v.planner.Voters(id, v.home(id), current, usable)
		if even && slices.Equal(sites, current) {
			return v.planner.Evened(id, current, usable)
		}
		return sites
	}
	if slices.Equal(choose(!urgent, func(string) bool { return true }), current) {
		return current, urgent
	}
	r.scout.explore(v, id)
	if urgent {
		return choose(false, func(site string) bool { return r.scout.answers(v.now, site) }), true
	}
	return choose(v.now.Sub(r.calmSince) >= calmFor, func(site string) bool { return r.scout.steady(v.now, site, v.staying.RegionOf(site)) }), false
}

func (r *repairer) away(now time.Time, s seat) bool {
	silent, isSilent := r.silent[s]
	lagging, isLagging := r.lagging[s]
	return isSilent && now.Sub(silent) >= confirmAway || isLagging && now.Sub(lagging) >= stuckAfter
}

// updateTimers goes by each group's leader, since the steward's own links say little about the group's.
func (r *repairer) updateTimers(v *view, led []*wire.Quorum) {
	silent, lagging := map[seat]time.Time{}, map[seat]time.Time{}
	for _, quorum := range led {
		status := v.leaders[group.ID(quorum.Group)]
		able := probe.Able(status)
		for _, site := range quorum.Wish {
			s := seat{group.ID(quorum.Group), site}
			if slices.Contains(able, site) {
				continue
			}
			lagging[s] = cmp.Or(r.lagging[s], v.now)
			var silence time.Duration
			if at := slices.IndexFunc(status.Peers, func(p *wire.ReplicaStatus_Peer) bool { return p.Site == site }); at >= 0 {
				silence = time.Duration(status.Peers[at].SilentMs) * time.Millisecond
			} else if r.scout.watch(site); !r.scout.answers(v.now, site) {
				silence = v.now.Sub(lagging[s])
			}
			if silence >= awayAfter/2 {
				r.scout.explore(v, s.id)
			}
			if silence >= awayAfter {
				silent[s] = cmp.Or(r.silent[s], v.now)
			}
		}
	}
	r.silent, r.lagging = silent, lagging
	versions := uint64(0)
	for _, m := range v.atlas {
		versions += m.Version
	}
	if versions != r.versions {
		r.versions, r.calmSince = versions, v.now
	}
	for s := range lagging {
		if r.away(v.now, s) {
			r.scout.shun(v.now, s.site)
		}
	}
}

// settled reports whether a group that has a leader has the voters that its parent wishes.
func settled(v *view, quorum *wire.Quorum) bool {
	return sameSites(probe.Voters(v.leaders[group.ID(quorum.Group)]), quorum.Wish)
}

func sameSites(a, b []string) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(site string) bool { return !slices.Contains(b, site) })
}
