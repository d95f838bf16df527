package stream

import (
	"time"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

// embargoedReply may tell of new owners while the old ones can still believe in their leases. It has come
// early only to be at hand when they have stopped.
type embargoedReply struct {
	site, via string
	reply     *wire.Reply
	until     time.Time
}

// AnnouncesFailover reports whether a reply only tells of an embargo, ahead of the grants.
func AnnouncesFailover(reply *wire.Reply) bool { return reply.Id == 0 && reply.HoldId != 0 }

// receive takes a reply from a site, which came through a proxy if via is set. A group's replies stay in order.
func (c *Caller) receive(site, via string, reply *wire.Reply) {
	g := c.byID[group.ID(reply.Group)]
	switch {
	case g == nil:
	case AnnouncesFailover(reply):
		c.embargoEnd(g.voter(site), reply)
	case reply.HoldUs == 0 && g.embargoed.Len() == 0:
		c.take(g, site, via, reply)
	default:
		c.rouse(g)
		g.embargoed.PushBack(embargoedReply{site, via, reply, c.embargoEnd(g.voter(site), reply)})
		c.liftEmbargoes(g)
	}
}

// embargoEnd is when a reply may be acted on. Each reply's arrival bounds the end of its embargo, and the earliest bound serves all
// that name that embargo. One that came at 1.50 s with 250 ms left frees another that comes at 1.70 s with 150 ms left at 1.75 s.
func (c *Caller) embargoEnd(v *voter, reply *wire.Reply) time.Time {
	until := c.now.Add(time.Duration(reply.HoldUs) * time.Microsecond)
	if reply.HoldId == 0 || v == nil {
		return until
	}
	if reply.HoldId != v.embargoID || until.Before(v.embargoUntil) {
		v.embargoID = reply.HoldId
		v.embargoUntil = until
	}
	return v.embargoUntil
}

func (c *Caller) liftEmbargoes(g *groupState) {
	for g.embargoed.Len() > 0 && c.reached(g.embargoed.Front().until) {
		next := g.embargoed.PopFront()
		c.take(g, next.site, next.via, next.reply)
	}
}
