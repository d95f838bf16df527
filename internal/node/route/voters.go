package route

import (
	"hash/maphash"
	"slices"
	"time"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

const (
	// silenceSlack, on top of two round trips, is how long a live site may leave a ping unanswered.
	silenceSlack = 300 * time.Millisecond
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
	// door is the site through which first attempts go while the connection to this one is made,
	// and knocked says that this has begun.
	door    string
	knocked bool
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
	if v.heardAt = now; via == "" {
		v.door = ""
	}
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
	if k.sparesLeader && best != nil && best.site != c.config.Site && g.mayLead(best) {
		for _, v := range g.voters {
			if v.usable(now) && v.roundTrip == best.roundTrip && k.penalty(v) == k.penalty(best) && !g.mayLead(v) {
				return v
			}
		}
	}
	return best
}

// mayLead reports whether a voter leads, or would be the first at its distance to take over. After a
// failover its link and processor are needed for the first writes, so another should send the values.
func (g *groupState) mayLead(v *voter) bool {
	if leader := g.voter(g.leader); leader != nil && leader.roundTrip == v.roundTrip {
		return v == leader
	}
	first := slices.IndexFunc(g.known.voters, func(site string) bool { return g.voter(site).roundTrip == v.roundTrip })
	return first < 0 || g.known.voters[first] == v.site
}
