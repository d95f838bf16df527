package steward

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"example.com/kestrel/internal/control/probe"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/placement"
	"example.com/kestrel/internal/wire"
)

const (
	// After a change for quicker machines a group waits so long, while the measurements catch up. A new order puts off no copy.
	reliefGap = 15 * time.Second
	// It may be copied for that so many times in a row, and from then on once in a period. So machines that
	// take turns at being slow cannot keep it moving.
	reliefBurst, reliefPeriod = 5, 10 * time.Minute

	// A parent is stirred while one in stirredBy of its groups, and at least two, need quicker machines. It is at rest restedAfter that.
	stirredBy, restedAfter = 5, 30 * time.Second
)

// relief is a group's past moves to quicker machines.
type relief struct {
	// at is the last change, and copiedAt the last that took a new site.
	at, copiedAt time.Time
	copies       *rate.Limiter
}

func (r *repairer) reliefOf(id group.ID) *relief {
	if r.reliefs[id] == nil {
		r.reliefs[id] = &relief{copies: rate.NewLimiter(rate.Every(reliefPeriod), reliefBurst)}
	}
	return r.reliefs[id]
}

// learn gives the planner the surveys. A site's own recent word of its room comes before theirs.
func (r *repairer) learn(v *view) {
	for _, survey := range v.surveys {
		for _, site := range survey.Sites {
			if site.Room != nil && !r.scout.answers(v.now, site.Name) {
				r.scout.diskSpace[site.Name] = site.Room
			}
		}
	}
	v.planner.Know(placement.Knowledge{Surveys: v.surveys, Rooms: r.scout.diskSpace})
}

// relieved returns a group's desired voters with quicker machines in place of slow ones, and the gain.
// A voter may lag, since that is what a slow machine does. But a group that misses one is left to repair.
func (r *repairer) relieved(v *view, quorum *wire.Quorum) placement.Relief {
	id, current := group.ID(quorum.Group), quorum.Desired
	silent := func(site string) bool { return r.absences[seat{id, site}].silence >= heardWithin }
	if quorum.Creating || !within(probe.Voters(v.leaders[id]), current) || slices.ContainsFunc(current, silent) {
		return placement.Relief{Voters: current}
	}
	bytes, mayCopy := v.bytes(id), r.reliefOf(id).copies.TokensAt(v.now) >= 1
	usable := func(site string) bool {
		return mayCopy && v.open[site] && !r.scout.doubts(v.now, site) && r.scout.hasSpace(site, bytes)
	}
	standing := placement.Standing{Rested: v.now.Sub(r.stirredAt) > restedAfter, LeaderStays: r.secondLeads(v, quorum)}
	if !standing.LeaderStays {
		return v.planner.Relieved(id, v.home(id), current, standing, usable)
	}
	// The leader's load is counted where it is.
	led := slices.Concat(current[1:2], current[:1], current[2:])
	v.planner.Remove(id, current)
	v.planner.Add(id, led)
	relief := v.planner.Relieved(id, v.home(id), led, standing, usable)
	v.planner.Remove(id, led)
	v.planner.Add(id, current)
	if sameSites(relief.Voters, current) && sameSites(relief.Voters[:2], current[:2]) {
		relief.Voters = slices.Concat(current[:2], relief.Voters[2:])
	}
	return relief
}

// secondLeads reports whether a group's leader has had time to give way to the neighbour before it, and has not.
// A busy one never does, since all writes would pause.
func (r *repairer) secondLeads(v *view, quorum *wire.Quorum) bool {
	id, voters := group.ID(quorum.Group), quorum.Desired
	return len(voters) > 1 && v.leaders[id].GetLeader() == voters[1] && v.staying.RegionOf(voters[0]) == v.staying.RegionOf(voters[1]) &&
		v.now.Sub(r.reliefOf(id).at) >= reliefGap
}

// gains says what each group has to gain from quicker machines.
func (r *repairer) gains(v *view, led []*wire.Quorum) map[*wire.Quorum]placement.Relief {
	gains := map[*wire.Quorum]placement.Relief{}
	for _, quorum := range led {
		if relief := r.relieved(v, quorum); relief.Gain > 0 {
			gains[quorum] = relief
		}
	}
	if r.stirredAt.IsZero() || len(gains) >= max(2, len(led)/stirredBy) {
		r.stirredAt = v.now
	}
	return gains
}

// holdsBack reports whether a group's relief must wait, for a failover or because it has just had some. Unless memory is
// short it also waits for the end of a bulk load, which says little of the lasting one.
func (r *repairer) holdsBack(v *view, quorum *wire.Quorum, desired []string) bool {
	id := group.ID(quorum.Group)
	last := r.reliefOf(id).copiedAt
	if sameSites(desired, quorum.Desired) {
		last = r.reliefOf(id).at
	}
	return v.disturbed || v.filling && !v.gains[quorum].Pressing || v.leaders[id].FailingOver || v.now.Sub(last) < reliefGap
}

func (r *repairer) noteRelief(now time.Time, quorum *wire.Quorum, desired []string) {
	relief := r.reliefOf(group.ID(quorum.Group))
	if relief.at = now; !sameSites(desired, quorum.Desired) {
		relief.copiedAt = now
		relief.copies.AllowN(now, 1)
	}
}
