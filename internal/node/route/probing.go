package route

import (
	"slices"
	"time"

	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/wire"
)

const (
	// probeID marks the pings that only tell who is alive, and so need no bookkeeping.
	probeID = 1
	// A group in trouble is probed at a sixth of the trouble's age, within these bounds.
	minProbePeriod = 50 * time.Millisecond
	maxProbePeriod = time.Second
	maxPingPause   = 2 * time.Second
	// A voter that has ignored pings for detourAfter is also tried through one of detourSites
	// sites of the region.
	detourAfter = time.Second
	detourSites = 6
)

// suspect looks into a voter whose answer is late. One that answers other requests or a ping is
// merely slow, and asking the whole group about it would only add to the load.
func (c *Caller) suspect(g *groupState, v *voter, now time.Time) {
	if quietAt := v.heardAt.Add(v.roundTrip + lateAfter + g.lag.patience(now)); now.Before(quietAt) && !v.unfit {
		c.wake(quietAt, now)
		return
	}
	if v.askedAt.IsZero() && !v.unfit {
		c.ping(g, v, false, now)
	}
	if overdueAt := v.overdueAt(); now.Before(overdueAt) {
		c.wake(overdueAt, now)
		return
	}
	c.probe(g, false, now)
}

// probe pings the voters of a group that is slow to answer, nearest first and as often as is due.
func (c *Caller) probe(g *groupState, stuck bool, now time.Time) {
	if now.Sub(g.probedAt) > 2*maxProbePeriod {
		g.troubleSince = now
	}
	period := min(max(now.Sub(g.troubleSince)/6, minProbePeriod), maxProbePeriod)
	if next := g.probedAt.Add(period); now.Before(next) {
		c.wake(next, now)
		return
	}
	g.probedAt = now
	c.wake(now.Add(period), now)
	c.refreshVoters(g)
	for _, v := range g.voters {
		overdue := !v.askedAt.IsZero() && now.After(v.overdueAt())
		c.ping(g, v, stuck, now)
		// One follower that answers will say who leads, and each further one may cost a handshake.
		if !stuck && !overdue && v.site != g.leader && !v.unfit && g.fresh(now) {
			return
		}
	}
}

// ping asks one voter for a sign of life. With detour, a silent one is also asked through a neighbour.
func (c *Caller) ping(g *groupState, v *voter, detour bool, now time.Time) {
	// A ping is lost only with its connection, so one that is unanswered is repeated ever more rarely.
	if !v.askedAt.IsZero() && now.Sub(v.probedAt) < min(max(now.Sub(v.askedAt)/2, maxProbePeriod), maxPingPause) {
		return
	}
	request := &wire.Request{Id: probeID}
	via := v.via
	if v.silent(now) {
		via = ""
		if silence := now.Sub(v.askedAt); detour && silence >= detourAfter {
			via = c.neighbour(v.site, silence)
		}
	}
	c.send(g, v.site, "", transport.LaneRequest, request, nil)
	if via != "" {
		c.send(g, v.site, via, transport.LaneRequest, request, nil)
	}
	v.probedAt = now
	if v.askedAt.IsZero() {
		v.askedAt, v.patience = now, g.lag.patience(now)
	}
}

// recheck pings the voters that a call would rather have had than the chosen one, or traffic
// would never return to them.
func (c *Caller) recheck(k *call, chosen *voter, now time.Time) {
	for _, v := range k.group.voters {
		better := v.site == k.group.leader
		if k.request.Stale {
			better = v.roundTrip < chosen.roundTrip
		}
		if better && (!v.usable(now) || v.via != "") && now.Sub(v.probedAt) >= maxProbePeriod {
			c.ping(k.group, v, false, now)
		}
	}
}

// hail asks for a group's leader and log index: first the nearest voter, and then all of them.
func (c *Caller) hail(g *groupState, now time.Time) {
	c.refreshVoters(g)
	nearest := slices.IndexFunc(g.voters, func(v *voter) bool { return v.usable(now) })
	if nearest < 0 {
		c.probe(g, true, now)
		return
	}
	v := g.voters[nearest]
	if now.Sub(g.hailedAt) > freshFor && now.Sub(g.probedAt) > maxProbePeriod {
		g.hailedAt = now
		c.ping(g, v, false, now)
	}
	if v.probedAt.Equal(g.hailedAt) && !v.askedAt.IsZero() {
		c.wake(v.silentAt(), now)
	} else {
		c.probe(g, false, now)
	}
}
