package stream

import (
	"cmp"
	"slices"
	"time"

	"github.com/gammazero/deque"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/shared/patience"
	"example.com/kestrel/internal/wire"
)

// voter is what the caller has seen of one replica.
type voter struct {
	site, region string
	roundTrip    time.Duration
	// lot spreads the nodes of a region over voters that are equally near, and rank orders them all.
	lot, rank time.Duration
	// via is the proxy through which the site answers, or empty if it answers directly.
	// Patience is how long that way took to find, since the site may be slow as well.
	via      string
	patience time.Duration
	// slowness is the caller's, and starvedAt the group's.
	slowness  *patience.Patience
	starvedAt *time.Time
	// door is the site through which first attempts go while the connection to this one is made,
	// and knocked says that this has begun.
	door    string
	knocked bool
	// askedAt is when the oldest unanswered ping left, or will have if it waits for a dial. PingedAt is the newest, and proxiedAt the newest
	// through proxies.
	askedAt, pingedAt, proxiedAt time.Time
	// missedAt is when another replica last said that it does not hear this one either.
	heardAt, missedAt time.Time
	// pushedAt is when a page last came from it, for any of the node's subscriptions.
	pushedAt time.Time
	// heardLeaderAt is when this replica, by its last status, had last heard the leader.
	heardLeaderAt time.Time
	// embargoID names the replica's latest hold, which is over by embargoUntil.
	embargoID    uint64
	embargoUntil time.Time
	// unfit says that the replica has no leader, is catching up or does not exist.
	unfit     bool
	restUntil time.Time
	// Until asideUntil it is the last choice for subscriptions.
	asideUntil time.Time
}

// lateAt is when the answer to something sent at a given time is late.
func (v *voter) lateAt(sentAt time.Time) time.Time {
	return sentAt.Add(v.roundTrip + lateAfter + v.slowness.Extra())
}

// backOff is how much longer what was asked at a given time is waited for, because the group is starved.
func (v *voter) backOff(askedAt time.Time) time.Duration {
	if askedAt.Sub(*v.starvedAt) < starvedFor {
		return backOff
	}
	return 0
}

// silentAt is when the site counts as dead, unless it answers first.
func (v *voter) silentAt() time.Time {
	return v.lateAt(v.askedAt).Add(v.roundTrip + v.patience + v.backOff(v.askedAt))
}

func (v *voter) silent(now time.Time) bool { return !v.askedAt.IsZero() && !now.Before(v.silentAt()) }

func (v *voter) usable(now time.Time) bool {
	return !v.unfit && !v.silent(now) && !now.Before(v.restUntil)
}

// way names the proxy that the site is best reached through now, if any.
func (v *voter) way() string { return cmp.Or(v.via, v.door) }

// groupState is the caller's view of one group, and what waits for it.
type groupState struct {
	arrears
	escort    escort
	traffic   traffic
	embargoed deque.Deque[embargoedReply]
	id        group.ID
	known     Members
	voters    []*voter // Nearest first.
	leader    string
	term      uint64
	// applied is a log index that a replica with a leader reported at ledAt.
	applied uint64
	ledAt   time.Time
	// A dormant group is in no sweep. It was last given work at usedAt.
	dormant bool
	usedAt  time.Time
	// starvedAt is when a replica last said that the leader is short of processor time.
	starvedAt time.Time
	// called counts the calls since calledAt that found no connection.
	called   int
	calledAt time.Time
	// inherits says that the node has offered the cell room. preparesAt is zero unless it has joined a queue there.
	inherits   bool
	preparesAt time.Time
	// survivors are the voters that would take this node's first writes after the loss of the leader's region.
	survivors []string
	// It has had copiedBytes of those since copiedSince.
	copiedBytes int
	copiedSince time.Time
	// copyAll is what the last page said.
	copyAll bool
	// passedOver is the voter that the leader's last answer said to send no copies.
	passedOver string

	queue         queue
	stream        stream
	subscriptions []*Subscription
	// renewAt is when they are next renewed.
	renewAt time.Time
	calls   []*Call
	// reading counts the calls under way that go through the ramp.
	reads   ramp
	reading int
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
	g := c.byID[id]
	if g == nil {
		g = &groupState{id: id, stream: stream{window: firstWindow}, dormant: true}
		c.byID[id] = g
	}
	c.rouse(g)
	return g
}

// rouse has the sweeps look at a group. They leave out one that has long had nothing to do, or a node that
// now and then reads a far record would come to go through all the fleet's cells many times a second.
func (c *Caller) rouse(g *groupState) {
	if g.usedAt = c.now; g.dormant {
		g.dormant = false
		c.groups = append(c.groups, g)
	}
}

// idle reports whether nothing waits for the group.
func (g *groupState) idle() bool {
	waiting := len(g.calls) + len(g.subscriptions) + g.queue.weight + len(g.stream.frames) + g.embargoed.Len()
	return waiting == 0 && g.stream.expiryAt.IsZero()
}

// refreshVoters brings the group's voters in line with the map and the leader.
func (c *Caller) refreshVoters(g *groupState) {
	known := c.Map.Members(g.id)
	if slices.Equal(known.Voters, g.known.Voters) && slices.Equal(known.Suggested, g.known.Suggested) &&
		(g.leader == "" || g.voter(g.leader) != nil) {
		g.known = known
		return
	}
	sites := slices.Concat(known.Voters, known.Suggested, []string{g.leader})
	slices.Sort(sites)
	var voters []*voter
	for _, site := range slices.Compact(sites) {
		if site == "" {
			continue
		}
		v := g.voter(site)
		if v == nil {
			v = &voter{site: site, region: c.Surroundings.RegionOf(site), roundTrip: c.Surroundings.RoundTrip(site), slowness: &c.slowness, starvedAt: &g.starvedAt}
			if site != c.Site {
				v.lot = 1 + time.Duration(c.Random.IntN(1000))
			}
			c.escortTo(g, v)
		}
		if v.rank = v.roundTrip + v.lot; site != g.leader && !slices.Contains(known.Voters, site) {
			v.rank += time.Hour
		}
		voters = append(voters, v)
	}
	slices.SortStableFunc(voters, func(a, b *voter) int { return cmp.Compare(a.rank, b.rank) })
	g.known, g.voters = known, voters
}

// observe notes what a reply says of its sender and the group, and reports whether something that
// waits might now do better. The attempt that it answers may be nil.
func (c *Caller) observe(g *groupState, site, via string, reply *wire.Reply, a *attempt) (news bool) {
	now := c.now
	// Terms fall when a group is restored from a backup, so an old high one is not held to.
	if reply.Leader != "" && (reply.Term >= g.term || !g.fresh(now)) {
		news = reply.Term != g.term || reply.Leader != g.leader
		if news {
			c.forgetStarvation(g)
		}
		if reply.Leader == site || !g.fresh(now) || reply.Applied > g.applied {
			g.applied = reply.Applied
		}
		g.leader, g.term, g.ledAt = reply.Leader, reply.Term, now
	}
	if reply.Starved {
		g.starvedAt, c.starvedAt = now, now
	}
	if news || len(reply.Voters) > 0 {
		c.refreshVoters(g)
	}
	if leader := g.voter(g.leader); news && leader != nil {
		leader.unfit, leader.restUntil, g.stream.window = false, time.Time{}, firstWindow
		if !g.fruitlessSince.IsZero() && now.Sub(g.fruitlessSince) > lapseAfter {
			g.stream.ramp.begin()
		}
	}
	if reply.Leader == site && (reply.Status != nil || reply.Sequence != 0) {
		g.stream.window = int(min(reply.Window, maxWindow))
	}
	g.stream.firsts.learn(reply, now)
	news = c.learnPassedOver(g, site, reply) || news
	for _, peer := range reply.Status.GetPeers() {
		if v := g.voter(peer.Site); v != nil && time.Duration(peer.SilentMs)*time.Millisecond > presumedDeadAfter {
			v.missedAt, news = now, news || now.Sub(v.missedAt) > presumedDeadAfter
			// A replica that its leader does not hear gets no grants to pass on, even if it lives.
			if reply.Leader == site && !reply.Starved && c.desert(g, v) {
				news = true
			}
		}
	}
	v := g.voter(site)
	if v == nil {
		return news
	}
	if len(reply.Next) > 0 {
		v.pushedAt = now
		g.copyAll = reply.CopyAll
	}
	if reply.Status != nil && reply.Leader != "" {
		v.heardLeaderAt = now.Add(-v.roundTrip / 2)
		if i := slices.IndexFunc(reply.Status.Peers, func(p *wire.ReplicaStatus_Peer) bool { return p.Site == reply.Leader }); i >= 0 {
			v.heardLeaderAt = v.heardLeaderAt.Add(-time.Duration(reply.Status.Peers[i].SilentMs) * time.Millisecond)
		}
	}
	wasUsable, wasUnfit, wasWay := v.usable(now), v.unfit, v.way()
	c.noteEscorted(g, v, via, reply)
	if v.heardAt = now; via == "" {
		v.door = ""
	}
	switch {
	case via == "":
		// A site that needed a proxy was not merely slow.
		if late := now.Sub(v.askedAt) - v.roundTrip; late > restTime && late < outageAfter && v.via == "" {
			c.slowness.Raise(min(slownessFactor*late, mostSlowness))
		}
		v.via, v.askedAt, v.patience = "", time.Time{}, 0
	case via == v.via:
		v.askedAt = time.Time{}
	case v.silent(now):
		v.via, v.askedAt, v.patience = via, time.Time{}, min(now.Sub(v.askedAt), bulkPatience)
	}
	switch reply.Outcome {
	case wire.Reply_UNAVAILABLE, wire.Reply_NO_REPLICA:
		// Neither a refused frame nor a command that was lost with a deposed leader says anything
		// against a replica that has a leader. It may well be the new one itself.
		if reply.Leader == "" || reply.Sequence == 0 && (a == nil || a.term == 0 || a.term >= reply.Term) {
			v.unfit, v.restUntil = true, now.Add(restTime)
		}
	case wire.Reply_OK:
		v.unfit = reply.Leader == "" || reply.Status != nil && (!reply.Status.Standing || reply.Status.Lagging && reply.Leader != site)
	}
	if wasUnfit && !v.unfit || news && reply.Leader == site {
		c.reconsider(g, v.roundTrip)
	}
	return news || v.usable(now) && (!wasUsable || v.way() != wasWay)
}

// forgetStarvation is for a group with a new leader, which will say how it fares.
func (c *Caller) forgetStarvation(g *groupState) {
	if c.starved {
		return
	}
	g.starvedAt, c.starvedAt = time.Time{}, time.Time{}
	for _, other := range c.groups {
		if other.starvedAt.After(c.starvedAt) {
			c.starvedAt = other.starvedAt
		}
	}
}

// nearest chooses the usable voter with the least penalty, direct ones first, or returns nil.
func (c *Caller) nearest(g *groupState, penalty func(*voter) int) (best *voter) {
	c.refreshVoters(g)
	cost := func(v *voter) int { return 2*penalty(v) + min(len(v.via), 1) }
	for _, v := range g.voters {
		if v.usable(c.now) && (best == nil || cost(v) < cost(best)) {
			best = v
		}
	}
	return best
}
