package route

import (
	"maps"
	"time"

	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// maxRelayed is how many requests a node carries for its neighbours at once. It drops further ones.
const maxRelayed = 4096

// relayed is a request that this node asked on a neighbour's behalf.
type relayed struct {
	origin, site string
	id           uint64
	lane         transport.Lane
	expires      time.Time
}

// send reports whether the request may have left, directly or through the neighbour via.
func (c *Caller) send(g *groupState, site, via string, lane transport.Lane, request *wire.Request, room []byte) bool {
	request.MembersIndex = g.known.index
	envelope := encodeEnvelope(g.id, request, room)
	if via == "" {
		return c.config.Network.Send(site, lane, transport.KindGroup, envelope)
	}
	forward := &wire.Forward{Site: site, Envelope: envelope, Bulk: lane == transport.LaneBulk}
	return c.config.Network.Send(via, lane, transport.KindForward, wire.Encode(forward))
}

// neighbour picks a node of this region to go through, another one for each second of silence. All
// nodes choose among the same few, or each detour would cost two handshakes just when time is short.
func (c *Caller) neighbour(site string, silence time.Duration) string {
	fleet := c.config.Topology()
	region, _ := fleet.Region(fleet.RegionOf(c.config.Site))
	// In a small region the very last sites relay renewals, and are busy enough.
	end := max(min(len(region.Sites), detourSites), len(region.Sites)-detourSites)
	candidates := region.Sites[max(0, end-detourSites):end]
	first := int((silence - detourAfter) / maxProbePeriod)
	for i := range candidates {
		if name := candidates[(first+i)%len(candidates)].Name; name != c.config.Site && name != site {
			return name
		}
	}
	return ""
}

func (c *Caller) handleForward(from string, payload []byte) {
	forward, envelope, reply := &wire.Forward{}, &wire.Envelope{}, &wire.Reply{}
	if forward.UnmarshalVT(payload) != nil || envelope.UnmarshalVT(forward.Envelope) != nil || reply.UnmarshalVT(forward.Reply) != nil {
		return
	}
	c.mu.Lock()
	defer c.unlock()
	now := time.Now()
	if envelope.Request == nil {
		c.receive(forward.Site, from, reply, now)
		return
	}
	if len(c.relayed) >= maxRelayed {
		maps.DeleteFunc(c.relayed, func(_ uint64, r relayed) bool { return now.After(r.expires) })
		if len(c.relayed) >= maxRelayed {
			return
		}
	}
	request := envelope.Request
	r := relayed{origin: from, site: forward.Site, id: request.Id, lane: transport.LaneRequest}
	r.expires = now.Add(limits.RequestTimeout + time.Duration(request.WaitMs)*time.Millisecond)
	if forward.Bulk {
		r.lane = transport.LaneBulk
	}
	request.Id = c.newID()
	// Only the request is passed on, so that nobody can vote in this node's name.
	if c.config.Network.Send(r.site, r.lane, transport.KindGroup, wire.Encode(&wire.Envelope{Group: envelope.Group, Request: request})) {
		c.relayed[request.Id] = r
	}
}

// relayReply passes on a reply if it answers a neighbour's request.
func (c *Caller) relayReply(from string, reply *wire.Reply) bool {
	r, found := c.relayed[reply.Id]
	if !found || r.site != from {
		return false
	}
	delete(c.relayed, reply.Id)
	reply.Id = r.id
	c.config.Network.Send(r.origin, r.lane, transport.KindForward, wire.Encode(&wire.Forward{Site: from, Reply: wire.Encode(reply)}))
	return true
}
