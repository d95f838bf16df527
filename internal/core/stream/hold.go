package stream

import (
	"time"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

// heldReply may tell of new owners while the old ones can still believe in their leases. It has come
// early only to be at hand when they have stopped.
type heldReply struct {
	site, via string
	reply     *wire.Reply
	until     time.Time
}

// receive takes a reply from a site, which came through a proxy if via is set. A group's replies stay in order.
func (c *Caller) receive(site, via string, reply *wire.Reply) {
	g := c.byID[group.ID(reply.Group)]
	switch {
	case g == nil:
	case reply.HoldUs == 0 && g.held.Len() == 0:
		c.take(g, site, via, reply)
	default:
		g.held.PushBack(heldReply{site, via, reply, c.now.Add(time.Duration(reply.HoldUs) * time.Microsecond)})
		c.releaseHeld(g)
	}
}

func (c *Caller) releaseHeld(g *groupState) {
	for g.held.Len() > 0 && c.reached(g.held.Front().until) {
		held := g.held.PopFront()
		c.take(g, held.site, held.via, held.reply)
	}
}
