package stream

import (
	"time"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

// After a region's loss, a thousand sites may each ask a cell for a record or two. Their handshakes would cost its new leader as
// much as the whole burst. So a node that acquires in a cell which it does not deal with goes through its escort: a neighbour to
// which it has a connection, and which it shares with the sites beside it. The cell then shakes hands only with the escorts.
//
// The node makes its own connections as soon as the cell turns out to have its usual leader, the node has much to send, or the
// escort fails. Otherwise it does so at a random time after the burst.

// An escort carries this many operations of a node for one cell.
const mostEscorted = 64

// escort is a group's use of one.
type escort struct {
	// site is empty if there is none.
	site       string
	operations int
	// quietSince is when it last brought an answer, or none was awaited.
	quietSince, until time.Time
}

// Escorted reports whether the node goes to a group through its escort.
func (c *Caller) Escorted(id group.ID) bool {
	g := c.byID[id]
	return g != nil && g.escort.site != "" && c.now.Before(g.escort.until)
}

// seekEscort takes an operation that is being queued.
func (c *Caller) seekEscort(g *groupState, op *Operation) {
	if e := &g.escort; e.site != "" {
		// An heir's grants are too many for it.
		if e.operations++; e.operations > mostEscorted || op.Body.GetAttach().GetCapacity() > 0 {
			g.dismissEscort()
		}
		return
	}
	if !op.fetches() || g.fresh(c.now) || len(g.subscriptions)+len(g.stream.frames)+g.queue.weight > 0 {
		return
	}
	site := c.Surroundings.Escort()
	if site == "" || !c.Network.Connected(site) || c.now.Before(c.shunned[site]) {
		return
	}
	c.refreshVoters(g)
	g.escort = escort{site: site, quietSince: c.now, until: c.now.Add(escortedFor + time.Duration(c.Random.Int64N(int64(escortedFor))))}
	for _, v := range g.voters {
		c.escortTo(g, v)
	}
}

// escortTo makes the group's escort, if it has one, the door to a voter that would need a handshake.
func (c *Caller) escortTo(g *groupState, v *voter) {
	if g.escort.site != "" && v.door == "" && !c.Network.Connected(v.site) {
		v.door, v.knocked = g.escort.site, true
	}
}

// escorts reports whether even pings go to a voter through the escort.
func (g *groupState) escorts(v *voter) bool { return v.door != "" && v.door == g.escort.site }

// dismissEscort leaves an ordinary door, which is used until a connection has been made.
func (g *groupState) dismissEscort() {
	for _, v := range g.voters {
		v.knocked = v.knocked && !g.escorts(v)
	}
	g.escort = escort{}
}

// noteEscorted takes any reply of a voter.
func (c *Caller) noteEscorted(g *groupState, v *voter, via string, reply *wire.Reply) {
	if g.escort.site == "" {
		return
	}
	if via == g.escort.site {
		g.escort.quietSince, v.askedAt = c.now, time.Time{}
	}
	if reply.Leader == v.site && len(g.known.Voters) > 0 && g.known.Voters[0] == v.site {
		g.dismissEscort()
	}
}

// reviewEscort gives up one whose time is over, or that has left the node without an answer for too long.
func (c *Caller) reviewEscort(g *groupState) {
	e := &g.escort
	switch {
	case e.site == "":
	case !c.now.Before(e.until):
		g.dismissEscort()
	case len(g.stream.frames)+g.queue.weight == 0:
		e.quietSince = time.Time{}
	case e.quietSince.IsZero():
		e.quietSince = c.now
	case c.reached(e.quietSince.Add(escortPatience)) || !c.Network.Connected(e.site):
		c.shunned[e.site] = c.now.Add(busyWithin)
		for _, v := range g.voters {
			if g.escorts(v) {
				v.door, v.askedAt, v.pingedAt = "", time.Time{}, time.Time{}
			}
		}
		*e = escort{}
		c.abandon(g)
	}
}
