package stream

import (
	"math"
	"slices"
	"strings"

	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// When a region is lost, each heir sends its first writes to all the surviving voters, and the new leader only orders
// them. Sixty heirs then send 0.7 MB each, where two voters would have sent 14 MB each. Only speed depends on a copy.

// PreparedBytes is what a prepared connection to a distant site carries in its first round trip.
const PreparedBytes = 384 << 10

// headerRoom is as long as an entry's header can be. It is only read.
var headerRoom [64]byte

// noteOffer takes an operation that is being queued. A node stands by with a cell once it has offered room or joined a queue there.
func (c *Caller) noteOffer(g *groupState, op *Operation) {
	switch {
	case g.inherits:
		return
	case op.Body.GetAttach().GetCapacity() > 0:
		g.inherits = true
	case g.preparesAt.IsZero() && op.Body.GetAcquire().GetQueue():
		g.preparesAt = c.now.Add(prepareAfter)
	default:
		return
	}
	c.reconsider(g, -1)
}

// mayPrepare reports whether the node has offered room, or has been queued since before any failover that is under way. One that
// comes in the midst of it asks for a record or two, and its handshakes and padding would compete with the burst.
func (c *Caller) mayPrepare(u *Subscription, reply *wire.Reply) bool {
	g := u.group
	if g.inherits {
		return true
	}
	if len(reply.Survivors) > 0 && !c.reached(g.preparesAt) {
		u.reviewAt = g.preparesAt
		return false
	}
	return !g.preparesAt.IsZero() && !slices.Contains(reply.Survivors, reply.Leader)
}

// learnSurvivors has connections ready for a group's failover, so that none is made during it.
func (c *Caller) learnSurvivors(g *groupState, sites []string) {
	switch {
	case len(g.survivors) > 0:
	case len(sites) > 0:
		// Any other change moves no subscription, or two replicas that disagree would pass it to and fro.
		c.reconsider(g, -1)
	default:
		return
	}
	g.survivors = nil
	for _, site := range sites {
		g.survivors = append(g.survivors, strings.Clone(site))
	}
	c.Network.Prepare(g.id, g.survivors)
}

// learnPassedOver takes the subscriptions from a voter that the burst does without, and reports whether there were any.
func (c *Caller) learnPassedOver(g *groupState, from string, reply *wire.Reply) bool {
	if reply.Sequence != 0 && reply.PassedOver != g.passedOver {
		g.passedOver = strings.Clone(reply.PassedOver)
	}
	v := g.voter(reply.PassedOver)
	if v == nil {
		return false
	}
	v.asideUntil = c.now.Add(asideFor)
	return v.site != from && c.desert(g, v)
}

// ownSurvivor is the near survivor from which this site should get its values, or nil. A leader that sends no
// first writes has room on its link for a share of them. To lack a leader for an election does not make one unfit for that.
func (c *Caller) ownSurvivor(u *Subscription) *voter {
	g := u.group
	c.refreshVoters(g)
	var near []*voter
	for _, site := range g.survivors {
		if v := g.voter(site); v != nil && v.region == c.Surroundings.RegionOf(c.Site) && !c.now.Before(v.asideUntil) {
			near = append(near, v)
		}
	}
	if len(near) == 0 {
		return nil
	}
	// A cell's heirs are every nth site of their region. Multiples of the golden ratio spread those evenly.
	_, share := math.Modf(float64(c.Surroundings.Place()) * math.Phi)
	v := near[int(share*float64(len(near)))]
	stays := v == u.voter && !v.silent(c.now) && slices.Contains(g.survivors, g.leader)
	if v == u.left || v.via != "" || !stays && !v.usable(c.now) {
		return nil
	}
	return v
}

// copiedTo lists the followers that should get a copy of a frame.
func (c *Caller) copiedTo(g *groupState, f *frame) (sites []string) {
	s := &g.stream
	failedOver := s.via == "" && slices.Contains(g.survivors, s.to.site)
	if !failedOver || f.weight < c.LeastCopyWeight || !slices.ContainsFunc(f.operations, func(op *Operation) bool { return op.class == first }) {
		return nil
	}
	if c.now.Sub(g.copiedSince) > busyWithin {
		g.copiedSince, g.copiedBytes = c.now, 0
	}
	g.copiedBytes += f.weight - len(f.operations)*limits.OperationWeight
	for _, site := range g.survivors {
		if site != s.to.site && site != g.passedOver && c.Network.Connected(site) && c.windowAllows(g, site) {
			sites = append(sites, site)
		}
	}
	return sites
}

// windowAllows reports whether copies would still leave for a site at once. One of three heirs has megabytes,
// for which the leader's connection is the warmer, unless all heirs together have more than that can take.
func (c *Caller) windowAllows(g *groupState, site string) bool {
	roundTrip := c.Surroundings.RoundTrip(site)
	return roundTrip == 0 || g.copyAll || g.copiedBytes <= PreparedBytes*(1+2*int(c.now.Sub(g.copiedSince)/roundTrip))
}
