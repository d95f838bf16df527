package steward

import (
	"slices"
	"time"

	"example.com/kestrel/internal/control/probe"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/placement"
	"example.com/kestrel/internal/wire"
)

// A group that has been given quicker machines rests for firstRest. Each further move doubles that, up to longestRest,
// until the group has stayed put for as long. So machines that take turns at being slow cannot keep it moving.
const firstRest, longestRest = 15 * time.Second, 16 * time.Minute

// A parent is stirred while one in stirredBy of its groups, and at least two, need quicker machines. It is at rest restedAfter that.
const stirredBy, restedAfter = 5, 30 * time.Second

// relief is a group's last move to quicker machines.
type relief struct {
	at   time.Time
	rest time.Duration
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
func (r *repairer) relieved(v *view, quorum *wire.Quorum) ([]string, float64) {
	id, current := group.ID(quorum.Group), quorum.Desired
	status := v.leaders[id]
	silent := func(site string) bool { return r.absences[seat{id, site}].silence >= heardWithin }
	if quorum.Creating || r.restLeft(v.now, id) > 2*firstRest || !within(probe.Voters(status), current) || slices.ContainsFunc(current, silent) {
		return current, 0
	}
	bytes := v.bytes(id)
	return v.planner.Relieved(id, current, v.now.Sub(r.stirredAt) > restedAfter, func(site string) bool {
		return v.open[site] && !r.scout.doubts(v.now, site) && r.scout.hasSpace(site, bytes)
	})
}

// gains says what each group has to gain from quicker machines.
func (r *repairer) gains(v *view, led []*wire.Quorum) map[*wire.Quorum]float64 {
	gains := map[*wire.Quorum]float64{}
	for _, quorum := range led {
		if _, gain := r.relieved(v, quorum); gain > 0 {
			gains[quorum] = gain
		}
	}
	if r.stirredAt.IsZero() || v.disturbed || len(gains) >= max(2, len(led)/stirredBy) {
		r.stirredAt = v.now
	}
	return gains
}

func (r *repairer) restLeft(now time.Time, id group.ID) time.Duration {
	return r.reliefs[id].at.Add(r.reliefs[id].rest).Sub(now)
}

// holdsBack reports whether a group's relief must wait, for a failover or for the end of its rest.
func (r *repairer) holdsBack(v *view, id group.ID) bool {
	return v.disturbed || v.leaders[id].FailingOver || r.restLeft(v.now, id) > 0
}

func (r *repairer) noteRelief(now time.Time, id group.ID) {
	last := r.reliefs[id]
	if now.Sub(last.at) > last.rest+longestRest {
		last.rest = 0
	}
	r.reliefs[id] = relief{now, min(max(2*last.rest, firstRest), longestRest)}
}
