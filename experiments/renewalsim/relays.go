package renewalsim

import (
	"strconv"

	"example.com/kestrel/experiments/relays"
	"example.com/kestrel/experiments/relays/wire"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/lease"
)

// relayed is a site as the relays see it.
type relayed struct{ *Site }

// ToVoter implements relays.Network.
func (s relayed) ToVoter(site string, envelope *wire.Envelope) {
	s.send(site, envelope, func(to *Site, payload []byte) {
		envelope := &wire.Envelope{}
		must(envelope.UnmarshalVTUnsafe(payload))
		id := group.ID(envelope.Group)
		if to.voters[id] == nil {
			to.voters[id] = relays.NewVoter(0, 0, s.fleet.Now)
		}
		to.voters[id].SetTime(s.fleet.Now, true)
		if cell := s.fleet.cells[id]; to.copied[id] != cell.position {
			to.copied[id] = cell.position
			to.voters[id].Copy(cell.relayedSessions)
		}
		ack := &wire.DigestAck{Cell: envelope.Group, View: s.fleet.Age, Quorum: quorum, Applied: s.fleet.cells[id].position, Relayed: envelope.Digest.Relayed}
		to.voters[id].Hear(strconv.Itoa(s.region), envelope.Digest, true, ack, func(part *wire.DigestAck) { relayed{to}.ToNode(s.Name, &wire.RenewalMessage{Ack: part}) })
		if s.fleet.Heard != nil {
			s.fleet.Heard(to, id, to.voters[id])
		}
	})
}

// ToNode implements relays.Network.
func (s relayed) ToNode(site string, message *wire.RenewalMessage) {
	s.send(site, message, func(to *Site, payload []byte) {
		message := &wire.RenewalMessage{}
		must(message.UnmarshalVT(payload))
		if s.fleet.Sharded {
			message.Collect, message.Collected = false, message.FromRelay
		}
		for _, confirmation := range to.node.Receive(s.fleet.Now, s.Name, message) {
			if s.fleet.Confirmed != nil {
				s.fleet.Confirmed(confirmation)
			}
		}
	})
}

func (c *Cell) relayedSessions(visit func(relays.Session) bool) {
	c.Sessions(func(s lease.Session) bool {
		return visit(relays.Session{
			ID: s.ID, TTL: s.TTL, Attachment: s.Attachment, Round: s.Round, Newest: s.Newest, Barrier: s.Barrier, ListedSince: s.Attachment,
		})
	})
}
