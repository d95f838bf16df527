package gossip

import (
	"cmp"
	"math"
	"slices"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/search/groups"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/handover"
	"example.com/kestrel/internal/shared/table"
)

// reach is what a node has lately heard, by the machine's clock. It only decides how long queries wait.
type reach struct {
	// replied is when any other node last replied, and unanswered when the node first asked one after that, or Forever.
	replied, unanswered clock.Time
	// heard is the fleet's time when any message last came from another node.
	heard clock.Time
	// nextLook is the earliest time to see again whether waiting queries can do with the site's own hosts.
	nextLook clock.Time
	// own has all the site's hosts in one part, or is nil.
	own *batch
}

// hopeless reports whether a call goes to a place that is known to be dark. It is still made, in case that has just ended.
func (n *Node) hopeless(c *call, to string) bool {
	now := n.time.local
	if to == n.layout.Self {
		return false
	}
	if n.reach.unanswered <= now.Add(-goneAfter) {
		return true
	}
	return c.group != nil && slices.ContainsFunc(n.witness.panels, func(p *panel) bool {
		return p.gone(now) && p.Name == c.group.Shard.Region && p.replied <= now.Add(-goneAfter)
	})
}

// regionJustFell reports whether a far group's usual members have all lately fallen silent, and their whole region with them.
// Its stand-ins are then likely dark too, and dials to them all would come in the midst of that region's failover.
func (n *Node) regionJustFell(group *groups.Group) bool {
	last := clock.Never
	for _, name := range group.Usual() {
		p := n.peers[name]
		if p == nil || p.overdue > n.now {
			return false
		}
		last = max(last, p.overdue)
	}
	return n.now.Sub(last) < standInsWait && slices.ContainsFunc(n.witness.panels, func(p *panel) bool {
		return p.Name == group.Shard.Region && n.Reading(p.replied).Add(patience+p.trip) < last
	})
}

// farthestLive is the longest round trip to a region that is not known to be dark.
func (n *Node) farthestLive() (trip time.Duration) {
	for _, p := range n.witness.panels {
		if !p.gone(n.time.local) {
			trip = max(trip, p.trip)
		}
	}
	return trip
}

func (n *Node) noteReach(region string, isReply bool) {
	n.reach.heard = n.now
	if !isReply {
		return
	}
	n.reach.replied = n.time.local
	n.reach.unanswered = clock.Forever
	for _, p := range n.witness.panels {
		if p.Name == region {
			p.replied = n.time.local
		}
	}
}

// ownMatches scans the reports that the site itself has, from some time on.
func (n *Node) ownMatches(j *job, since clock.Time) matches {
	if own := n.reach.own; own == nil || n.now.Sub(own.made) >= lookInterval/2 {
		var rows []table.Row
		for _, h := range n.site.hosts {
			if h.row.Site != "" && n.now.Sub(h.row.Born) <= handover.Window {
				rows = append(rows, h.row)
			}
		}
		n.reach.own = &batch{site: n.layout.Self, made: n.now, parts: [][]byte{table.Encode(rows, n.now)}}
		n.reach.own.read()
	}
	return n.scan(&member{batches: []*batch{n.reach.own}, order: []int{0}}, j.query, since)
}

// needsOwnHosts reports whether the node should make up for members that have not given a job its own batch.
func (n *Node) needsOwnHosts(j *job) bool {
	if j.done == nil && (!j.whole || j.parent != n.layout.Self) {
		return false
	}
	// Totals that members gave may have some of the site's hosts already.
	if j.delegates() && len(j.Rows) > 0 || j.query.Sums && oldestSum(j.Rows) != clock.Forever {
		return false
	}
	// A fleet that is only slow would have the job wait for witnesses, and then fetch it again.
	if j.unwitnessed && n.excess() > 0 && n.reach.heard > j.started {
		return false
	}
	return slices.ContainsFunc(j.Covers, func(c handover.Cover) bool {
		unheard := c.Gap == kestrelv1.Coverage_SILENT || c.Gap == kestrelv1.Coverage_UNREACHABLE
		return unheard && c.Region == n.layout.Region && cmp.Or(c.Site, n.layout.Self) == n.layout.Self
	})
}

func (n *Node) addOwn(j *job, found matches) {
	defer n.recycle(found.rows)
	if !n.charge(j, int64(RowBytes*len(found.rows))) {
		j.cutShort()
		return
	}
	j.Truncated = j.Truncated || found.truncated
	n.merge(j, slices.Clone(found.rows))
}

// unheard returns the waiters to which no node at all has replied.
func (n *Node) unheard() []waiter {
	waiting := n.witness.waiting
	first, _ := slices.BinarySearchFunc(waiting, n.reach.replied+1, func(w waiter, at clock.Time) int { return cmp.Compare(w.since, at) })
	return waiting[first:]
}

func (n *Node) cutOffDue() clock.Time {
	unheard := n.unheard()
	if len(unheard) == 0 {
		return clock.Forever
	}
	return n.Reading(max(unheard[0].since.Add(Deadline), n.reach.nextLook))
}

// tickCutOff spares the queries of a site that has just been cut off their wait for a witness. A report that was made
// after a query began cannot be from before a freeze that came before the query, so they wait for the hosts' next reports.
//
// A query begins at 20.0 s, and nobody replies. The report of 19.6 s may be an hour old. That of 20.6 s is not.
func (n *Node) tickCutOff() {
	if n.now < n.cutOffDue() {
		return
	}
	n.reach.nextLook = n.time.local.Add(lookInterval)
	for _, w := range n.unheard() {
		if w.job.held && n.time.local.Sub(w.since) >= Deadline && n.time.local >= n.witness.sureAt {
			// The fleet's time may have leapt since, and then the reading is later than the query's start.
			n.answerFromOwnHosts(w.job, n.Reading(w.since))
		}
	}
}

// answerFromOwnHosts concludes a job with the site's reports from some time on, unless more of those are worth waiting for.
func (n *Node) answerFromOwnHosts(j *job, since clock.Time) {
	defer n.contain(func() { n.abandon(j) })
	found := n.ownMatches(j, since)
	enough := !found.tooEarly || j.stopsAtLimit() && len(found.rows) >= j.query.Limit
	if !enough && n.now.Sub(since) < handover.LiveLag || len(found.rows) == 0 {
		n.recycle(found.rows)
		return
	}
	j.Rows, j.positions, j.horizon = nil, nil, math.Inf(1)
	j.Covers = append(j.Covers, handover.Cover{Gap: kestrelv1.Coverage_NO_WITNESS})
	n.addOwn(j, found)
	n.conclude(j)
}
