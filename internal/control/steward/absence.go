package steward

import (
	"cmp"
	"slices"
	"time"

	"example.com/kestrel/internal/control/probe"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

const (
	// awayAfter is the silence after which a voter is replaced. It outlasts a pause or a restart.
	awayAfter = 20 * time.Second
	// missedAfter takes its place in a group with no voter to spare, which one more loss would stall.
	// Only a light group is that quick. Copying the others would drag out the failovers around them.
	missedAfter, lightMissedAfter = 10 * time.Second, 5 * time.Second
	// A light group of five that has benched a voter outlives a reboot, and can wait a little longer.
	// A rescue dismisses the benched one, which then needs twice as long to vote again if its region returns.
	benchedMissedAfter = 6 * time.Second
	// A site that has been heard this lately is there.
	heardWithin = 2 * time.Second
	// The steward must itself have seen an absence for so long. That gives voters that return
	// together, as after a split, time to all be heard.
	confirmAway, confirmMissed = 3 * time.Second, 1500 * time.Millisecond
	// fullAfter is how long a voter may be unable to work for lack of disk.
	fullAfter = 20 * time.Second
	// stuckAfter is how long a site that is heard may take to catch up and vote.
	stuckAfter = 10 * time.Minute
)

type seat struct {
	id   group.ID
	site string
}

// absence is a desired site that cannot vote.
type absence struct {
	// since is when that was first seen, and awaySince when its silence was first seen past awayAfter.
	since, awaySince time.Time
	silence          time.Duration
	// fullSince is when its disk was first seen to be used up, or zero.
	fullSince time.Time
	// refuses says that it was to join, and has no room for its copy.
	refuses bool
	// exposes says that the group has a bare majority of its desired voters, and light that it has little to copy.
	exposes, light bool
	// benched says that the group has four voters of five.
	benched bool
}

type absences map[seat]absence

// findAbsences goes by each group's leader, since the steward's own links say little about the group's.
func findAbsences(v *view, led []*wire.Quorum, old absences, scout *scout) absences {
	all := absences{}
	for _, quorum := range led {
		status := v.leaders[group.ID(quorum.Group)]
		able := probe.Able(status)
		for _, site := range quorum.Desired {
			if slices.Contains(able, site) {
				continue
			}
			s := seat{group.ID(quorum.Group), site}
			a := absence{since: cmp.Or(old[s].since, v.now), exposes: len(able) <= len(quorum.Desired)/2+1, light: v.light(s.id)}
			a.benched = len(quorum.Desired) == 5 && len(probe.Voters(status)) == 4
			if at := slices.IndexFunc(status.Peers, func(p *wire.ReplicaStatus_Peer) bool { return p.Site == site }); at >= 0 {
				if peer := status.Peers[at]; !peer.BeyondLink {
					a.silence = time.Duration(peer.SilentMs) * time.Millisecond
				}
				if status.Peers[at].Exhausted {
					a.fullSince, a.refuses = cmp.Or(old[s].fullSince, v.now), !status.Peers[at].Voter && !slices.Contains(quorum.Voters, site)
				}
			} else if scout.watch(site); !scout.answers(v.now, site) {
				a.silence = v.now.Sub(a.since)
			}
			if a.silence >= awayAfter/2 || a.exposes && a.silence >= lightMissedAfter || !a.fullSince.IsZero() {
				scout.explore(v, s.id)
			}
			if a.silence >= awayAfter {
				a.awaySince = cmp.Or(old[s].awaySince, v.now)
			}
			if all[s] = a; all.away(v.now, s) || a.exposes && all.missed(v.now, s) {
				scout.shun(v.now, site)
			}
		}
	}
	return all
}

func (all absences) away(now time.Time, s seat) bool {
	a, absent := all[s]
	lasted := func(since time.Time, period time.Duration) bool { return !since.IsZero() && now.Sub(since) >= period }
	return absent && (a.refuses || lasted(a.awaySince, confirmAway) || lasted(a.fullSince, fullAfter) || lasted(a.since, stuckAfter))
}

func (all absences) missed(now time.Time, s seat) bool {
	a := all[s]
	return (a.silence >= missedAfter || a.light && a.silence >= a.lightLimit()) && now.Sub(a.since) >= confirmMissed
}

func (a absence) lightLimit() time.Duration {
	if a.benched {
		return benchedMissedAfter
	}
	return lightMissedAfter
}

// seemsLight reports whether a cell may be rescued early in the next moments, for the sake of its size.
func (all absences) seemsLight(id group.ID, now time.Time) bool {
	for s, a := range all {
		if s.id == id && id.IsCell() && a.pressing(now) {
			return true
		}
	}
	return false
}

func (a absence) pressing(now time.Time) bool {
	return a.exposes && a.light && now.Sub(a.since) < a.lightLimit()+passPeriod
}

// pressing reports whether some group may need a rescue in the next moments.
func (all absences) pressing(now time.Time) bool {
	for _, a := range all {
		if a.pressing(now) {
			return true
		}
	}
	return false
}
