package route

import (
	"hash/maphash"
	"slices"
	"time"

	"example.com/kestrel/internal/group"
	"example.com/kestrel/internal/transport"
	"example.com/kestrel/internal/wire"
)

const (
	// probeID marks the pings that only tell who is alive, and so need no bookkeeping.
	probeID = 1
	// silenceSlack, on top of two round trips, is how long a live site may leave a ping unanswered.
	silenceSlack = 300 * time.Millisecond
	// A group in trouble is probed at a sixth of the trouble's age, within these bounds.
	minProbePeriod = 50 * time.Millisecond
	maxProbePeriod = time.Second
	maxPingPause   = 2 * time.Second
	// A voter that has ignored pings for detourAfter is also tried through one of detourSites
	// sites of the region.
	detourAfter = time.Second
	detourSites = 6
	// missedAfter is how long a replica must have sent its peers no pulse to be taken for dead.
	missedAfter = time.Second
	// restTime is how long a replica that turned a request down is left alone.
	restTime = 50 * time.Millisecond
	// freshFor is how long a reply's leader and applied index are relied on without asking again.
	freshFor = 5 * time.Second
)

// tieSeed spreads the nodes of a region over voters that are equally near.
var tieSeed = maphash.MakeSeed()

// voter is what the caller has seen of one replica.
type voter struct {
	site      string
	roundTrip time.Duration
	// rank orders voters by nearness.
	rank time.Duration
	// via is the neighbour through which the site answers, or empty if it answers directly.
	via string
	// askedAt is when the oldest unanswered ping left, and probedAt the newest.
	askedAt, probedAt time.Time
	// patience is the group's when that oldest ping left.
	patience time.Duration
	// missedAt is when another replica last said that it does not hear this one either.
	heardAt, missedAt time.Time
	// unfit says that the replica has no leader, is catching up or does not exist.
	unfit     bool
	restUntil time.Time
}

// silentAt is when the site counts as dead, unless it answers first.
func (v *voter) silentAt() time.Time {
	return v.askedAt.Add(2*v.roundTrip + silenceSlack + v.patience)
}

// overdueAt is when the oldest unanswered ping should have been answered.
func (v *voter) overdueAt() time.Time {
	return v.askedAt.Add(v.roundTrip + minProbePeriod + v.patience)
}

func (v *voter) silent(now time.Time) bool { return !v.askedAt.IsZero() && !now.Before(v.silentAt()) }

func (v *voter) usable(now time.Time) bool {
	return !v.unfit && !v.silent(now) && !now.Before(v.restUntil)
}

// groupState is the caller's view of one group, and what waits for it.
type groupState struct {
	id     group.ID
	known  members
	voters []*voter // Nearest first.
	leader string
	term   uint64
	// applied is a log index that a replica with a leader reported at ledAt.
	applied uint64
	ledAt   time.Time

	troubleSince, probedAt, hailedAt time.Time
	// rescuedAt is when a repeated command was last answered before its earlier attempt.
	rescuedAt time.Time
	// calls is oldest first, which keeps pipelined writes in order when they are sent again.
	calls []*call
	outbox
	lag lag
}

func (g *groupState) fresh(now time.Time) bool { return now.Sub(g.ledAt) < freshFor }

func (g *groupState) voter(site string) *voter {
	for _, v := range g.voters {
		if v.site == site {
			return v
		}
	}
	return nil
}

func (c *Caller) group(id group.ID) *groupState {
	g := c.groups[id]
	if g == nil {
		g = &groupState{id: id}
		c.groups[id] = g
	}
	return g
}

// refreshVoters brings the group's voters in line with the table and the leader.
func (c *Caller) refreshVoters(g *groupState) {
	known := c.config.Table.members(g.id)
	if slices.Equal(known.voters, g.known.voters) && slices.Equal(known.suggested, g.known.suggested) &&
		(g.leader == "" || g.voter(g.leader) != nil) {
		g.known = known
		return
	}
	sites := slices.Concat(known.voters, known.suggested, []string{g.leader})
	slices.Sort(sites)
	fleet := c.config.Topology()
	var voters []*voter
	for _, site := range slices.Compact(sites) {
		if site == "" {
			continue
		}
		v := g.voter(site)
		if v == nil {
			v = &voter{site: site, roundTrip: fleet.RoundTrip(fleet.RegionOf(c.config.Site), fleet.RegionOf(site))}
		}
		v.rank = v.roundTrip
		if site != c.config.Site {
			v.rank += 1 + time.Duration(maphash.String(tieSeed, site)%1000)
		}
		if site != g.leader && !slices.Contains(known.voters, site) {
			v.rank += time.Hour
		}
		voters = append(voters, v)
	}
	slices.SortFunc(voters, func(a, b *voter) int { return int(a.rank - b.rank) })
	g.known, g.voters = known, voters
}

// observe notes what a reply says of its sender and the group, and reports whether a request that
// waits might now do better. The attempt that it answers may be nil.
func (c *Caller) observe(g *groupState, site, via string, reply *wire.Reply, a *attempt, now time.Time) (news bool) {
	// Terms fall when a group is restored from a backup, so an old high one is not held to.
	if reply.Leader != "" && (reply.Term >= g.term || !g.fresh(now)) {
		news = reply.Term != g.term || reply.Leader != g.leader
		if reply.Leader == site || !g.fresh(now) || reply.Applied > g.applied {
			g.applied = reply.Applied
		}
		g.leader, g.term, g.ledAt = reply.Leader, reply.Term, now
	}
	if news || len(reply.Voters) > 0 {
		c.refreshVoters(g)
	}
	if news {
		g.quickest = 0
	}
	if leader := g.voter(g.leader); news && leader != nil {
		leader.unfit, leader.restUntil = false, time.Time{}
	}
	for _, peer := range reply.Status.GetPeers() {
		if v := g.voter(peer.Site); v != nil && time.Duration(peer.SilentMs)*time.Millisecond > missedAfter {
			v.missedAt = now
		}
	}
	v := g.voter(site)
	if v == nil {
		return news
	}
	wasUsable := v.usable(now)
	v.heardAt = now
	if via == "" || v.silent(now) || v.via != "" {
		v.via, v.askedAt = via, time.Time{}
	}
	switch reply.Outcome {
	case wire.Reply_UNAVAILABLE, wire.Reply_NO_REPLICA:
		// A command that was lost with a deposed leader says nothing against the replica that passed
		// it on, which may well be the new leader.
		if a == nil || a.term == 0 || a.term >= reply.Term || reply.Leader == "" {
			v.unfit, v.restUntil = true, now.Add(restTime)
		}
	case wire.Reply_OK:
		v.unfit = reply.Leader == "" || reply.Status != nil && !reply.Status.Standing
	}
	return news || !wasUsable && v.usable(now)
}

// pick chooses where a call goes next, or returns nil if no replica is of use now.
func (c *Caller) pick(k *call, now time.Time) *voter {
	g := k.group
	c.refreshVoters(g)
	if !k.request.Stale {
		if leader := g.voter(g.leader); leader != nil && leader.usable(now) && leader.via == "" {
			return leader
		}
	}
	var best *voter
	for _, v := range g.voters {
		if v.usable(now) && (best == nil || k.penalty(v) < k.penalty(best)) {
			best = v
		}
	}
	return best
}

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
	c.send(g, v.site, "", transport.LaneRequest, request)
	if via != "" {
		c.send(g, v.site, via, transport.LaneRequest, request)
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
