package stream

import (
	"strings"

	"example.com/kestrel/internal/wire"
)

// send reports whether the request may have left, directly or through the proxy via.
func (c *Caller) send(g *groupState, site, via string, bulk bool, request *wire.Request) bool {
	request.MembersIndex = g.known.Index
	return c.post(site, via, bulk, wire.Encode(&wire.Envelope{Group: uint64(g.id), Request: request}))
}

func (c *Caller) post(site, via string, bulk bool, envelope []byte) bool {
	if via == "" {
		return c.Network.ToReplica(site, bulk, envelope)
	}
	return c.Network.ToProxy(via, bulk, wire.Encode(&wire.Proxied{Site: site, Envelope: envelope, Bulk: bulk}))
}

// Proxy takes a wire.Proxied: a request to pass on for another node, or the reply to one of this
// node's own. A proxy keeps nothing, since the request and its reply name their origin.
func (c *Caller) Proxy(from string, payload []byte) {
	proxied, envelope, reply := &wire.Proxied{}, &wire.Envelope{}, &wire.Reply{}
	if proxied.UnmarshalVTUnsafe(payload) != nil || envelope.UnmarshalVTUnsafe(proxied.Envelope) != nil || reply.UnmarshalVTUnsafe(proxied.Reply) != nil {
		return
	}
	site := strings.Clone(proxied.Site)
	if envelope.Request == nil {
		c.receive(site, from, reply)
		return
	}
	// Only the request is passed on, so that nobody can vote in this node's name.
	envelope.Request.Origin = from
	c.Network.ToReplica(site, proxied.Bulk, wire.Encode(&wire.Envelope{Group: envelope.Group, Request: envelope.Request}))
}

func (c *Caller) proxyReply(from string, reply *wire.Reply) {
	origin := strings.Clone(reply.Origin)
	reply.Origin = ""
	c.Network.ToProxy(origin, false, wire.Encode(&wire.Proxied{Site: from, Reply: wire.Encode(reply)}))
}

// Refusal is the reply to a request that reached no replica.
func Refusal(envelope *wire.Envelope, outcome wire.Reply_Outcome) *wire.Reply {
	request := envelope.Request
	return &wire.Reply{
		Id: request.Id, Group: envelope.Group, Outcome: outcome, Origin: request.Origin, Sequence: request.Sequence, Progress: request.Progress,
	}
}
