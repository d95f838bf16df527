package stream

import (
	"bytes"
	"slices"
	"time"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

// A replica may push Config.PushBytes beyond what the subscriber has consumed, within these bounds.
const (
	leastPushWindow = 1 << 20
	mostPushWindow  = 4 << 20
)

// Subscription has the nearest replica of a cell push a stale query's news, without being asked
// for each. It moves to another replica when it must, and goes on there from the last push.
type Subscription struct {
	group *groupState
	// query continues after the last push.
	query []byte
	push  func(Response)
	// unread is how many bytes the subscriber has been given and has not consumed, and window how many it may be.
	unread, window uint64

	// The rest describes its stay at one replica. Voter is nil between two, and left is the last one.
	id               uint64
	voter, left      *voter
	via              string
	received, credit uint64
	// askedAt is when the oldest unanswered renewal left, and renewedAt the newest.
	askedAt, renewedAt, reviewAt time.Time
	// nudgedAt is when news was known to exist that has not come yet.
	nudgedAt time.Time
	// settled says that the replica has answered.
	settled bool
}

// Subscribe starts a subscription. It lasts until Unsubscribe, or a push that has no Next.
func (c *Caller) Subscribe(cell group.ID, query []byte, push func(Response)) *Subscription {
	u := &Subscription{group: c.group(cell), query: query, push: push, window: uint64(min(max(c.PushBytes, leastPushWindow), mostPushWindow))}
	u.group.subscriptions = append(u.group.subscriptions, u)
	c.tend(u)
	return u
}

// Unsubscribe ends a subscription, unless it has ended.
func (c *Caller) Unsubscribe(u *Subscription) {
	c.leave(u)
	u.group.subscriptions = slices.DeleteFunc(u.group.subscriptions, func(other *Subscription) bool { return other == u })
	if len(u.group.subscriptions) == 0 {
		c.learnSurvivors(u.group, nil)
	}
}

// Consumed gives back the credit of so many bytes of pushes.
func (c *Caller) Consumed(u *Subscription, bytes int) {
	if u.unread -= uint64(bytes); u.voter != nil && u.allowance() >= u.credit+u.window/2 {
		c.renew(u)
	}
}

// Nudge says that there is news, so that another replica is asked if none comes soon.
func (c *Caller) Nudge(u *Subscription) {
	if u.voter != nil && u.nudgedAt.IsZero() && u.received < u.credit {
		u.nudgedAt = c.now
		c.refreshVoters(u.group)
		c.tend(u)
	}
}

// allowance is how far the replica may push.
func (u *Subscription) allowance() uint64 { return u.received + u.window - min(u.unread, u.window) }

// tend does what is due for a subscription.
func (c *Caller) tend(u *Subscription) {
	g := u.group
	if u.voter != nil && c.forsaken(u) {
		c.leave(u)
	}
	if c.closed || (u.voter == nil || c.reached(u.reviewAt)) && !c.settleAtNearest(u) {
		return
	}
	v := u.voter
	if !u.nudgedAt.IsZero() && c.reached(u.nudgedAt.Add(v.roundTrip+restTime)) {
		if u.renewedAt.Before(u.nudgedAt) {
			c.renew(u)
		}
		// A grant is waiting, so the other replicas are asked at once whether this one lives.
		if v.heardAt.Before(u.nudgedAt) {
			c.probe(g, v)
		}
	}
	// Most subscriptions wait for a failover that does not come, and are in no hurry.
	patience := restTime + c.slowness.Extra()
	if u.nudgedAt.IsZero() && u.settled {
		patience = bulkPatience
	}
	if !u.askedAt.IsZero() && c.reached(u.askedAt.Add(v.roundTrip+patience)) {
		if c.reached(u.renewedAt.Add(presumedDeadAfter+v.backOff(c.now))) && (u.via != "" || c.mayPing(g, v)) {
			c.renew(u)
		}
		c.suspect(g, v)
	}
}

// forsaken reports whether the subscription's replica is gone, lags or cannot be reached this way.
func (c *Caller) forsaken(u *Subscription) bool {
	v, nudged := u.voter, !u.nudgedAt.IsZero()
	switch {
	case u.group.voter(v.site) != v, nudged && v.missedAt.After(u.nudgedAt) && v.heardAt.Before(u.nudgedAt):
		return true
	case u.askedAt.IsZero():
		return nudged && !u.renewedAt.Before(u.nudgedAt) && c.reached(v.lateAt(u.renewedAt))
	case !c.reached(v.lateAt(u.askedAt)):
		return false
	case !c.reached(v.pushedAt.Add(bulkPatience)):
		// Its pages may be queued behind those of the node's other sessions.
		return false
	case !nudged:
		return v.silent(c.now) || v.way() != u.via
	}
	// Answers wait behind the values, so a replica that is busy with a failover seems silent, and
	// moving would send the whole burst again. The group's other replicas know better.
	return u.via != "" && v.way() != u.via || c.reached(u.askedAt.Add(bulkPatience))
}

// settleAtNearest moves a subscription to the best replica, or renews it there, and reports whether it has one.
func (c *Caller) settleAtNearest(u *Subscription) bool {
	g, best := u.group, c.server(u)
	switch {
	case best == nil && u.voter == nil:
		c.probe(g, nil)
		return false
	case best == nil, u.voter != nil && (!u.nudgedAt.IsZero() || best == u.voter && best.way() == u.via):
	default:
		c.leave(u)
		u.id, u.voter, u.via, u.received = c.newID(), best, c.enter(g, best), 0
		c.subscriptions[u.id] = u
	}
	// A cell's subscriptions are renewed together, so that one packet carries them all.
	if !c.now.Before(g.renewAt) {
		g.renewAt = c.now.Add(renewPeriod)
	}
	u.left, u.reviewAt = nil, g.renewAt
	if u.via != "" || u.voter.roundTrip > g.voters[0].roundTrip {
		u.reviewAt = c.now.Add(farFor)
		c.recheck(g, u.voter)
		c.recheckNearer(g, u.voter)
	}
	for _, v := range g.voters {
		// One that was asked as the group started would otherwise pass for unfit until it was needed.
		if v.unfit && v.roundTrip == u.voter.roundTrip {
			c.recheck(g, v)
		}
	}
	c.reached(u.reviewAt)
	c.renew(u)
	return true
}

// server chooses the replica for a subscription. After a failover the leader's link and processor
// are needed for the first writes, so another that is as near should send the values.
func (c *Caller) server(u *Subscription) *voter {
	g := u.group
	if own := c.ownSurvivor(u); own != nil {
		return own
	}
	penalty := func(v *voter) int {
		if v == u.left || c.now.Before(v.asideUntil) {
			return 1
		}
		return 0
	}
	best := c.nearest(g, penalty)
	if best == nil || best.site == c.Site || !g.mayLead(best) {
		return best
	}
	for _, v := range g.voters {
		if v.usable(c.now) && v.roundTrip == best.roundTrip && v.via == "" && penalty(v) == 0 && !g.mayLead(v) {
			return v
		}
	}
	return best
}

// mayLead reports whether a voter leads, or would be the first at its distance to take over.
func (g *groupState) mayLead(v *voter) bool {
	if leader := g.voter(g.leader); leader != nil && leader.roundTrip == v.roundTrip {
		return v == leader
	}
	first := slices.IndexFunc(g.known.Voters, func(site string) bool { return g.voter(site).roundTrip == v.roundTrip })
	return first < 0 || g.known.Voters[first] == v.site
}

// renew gives the replica its credit. It answers after whatever it has to push.
func (c *Caller) renew(u *Subscription) {
	if u.renewedAt, u.credit = c.now, u.allowance(); u.askedAt.IsZero() {
		u.askedAt = c.dialling(u.voter, u.via)
	}
	request := &wire.Request{Id: u.id, Query: u.query, Stale: true, Subscribe: true, Progress: u.received, Credit: u.credit}
	c.send(u.group, u.voter.site, u.via, false, request)
	c.reached(u.voter.lateAt(c.now))
}

// leave ends the subscription's stay at its replica.
func (c *Caller) leave(u *Subscription) {
	if u.voter == nil {
		return
	}
	if !u.voter.silent(c.now) {
		c.send(u.group, u.voter.site, u.via, false, &wire.Request{Id: u.id, Subscribe: true})
	}
	delete(c.subscriptions, u.id)
	u.voter, u.left, u.askedAt, u.nudgedAt, u.settled = nil, u.voter, time.Time{}, time.Time{}, false
}

func (c *Caller) pushed(u *Subscription, site string, reply *wire.Reply) {
	switch size := uint64(len(reply.Body)); {
	case site != u.voter.site:
		return
	case reply.Outcome != wire.Reply_OK:
		u.voter.restUntil = c.now.Add(restTime)
		c.leave(u)
	case reply.Progress != u.received:
		// A push was lost. The replica itself is as good as before.
		c.leave(u)
		u.left = nil
	case size == 0:
		u.askedAt, u.settled = time.Time{}, true
		if len(u.group.survivors) > 0 || c.mayPrepare(u, reply) {
			c.learnSurvivors(u.group, reply.Survivors)
		}
	default:
		u.query, u.received, u.unread = bytes.Clone(reply.Next), u.received+size, u.unread+size
		u.askedAt, u.nudgedAt = time.Time{}, time.Time{}
		c.later(func() { u.push(Response{reply, site}) })
		if len(reply.Next) == 0 {
			c.Unsubscribe(u)
			return
		}
	}
	c.tend(u)
}
