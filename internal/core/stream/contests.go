package stream

import (
	"slices"

	"example.com/kestrel/internal/wire"
)

// contestsPerMessage lets a voter pass them on in one datagram.
const contestsPerMessage = 48

// announce tells all a cell's voters of a touch that contests withdrawals. It may be slow to reach the leader.
func (c *Caller) announce(op *Operation) {
	touch := op.Body.GetTouch()
	var parts []*wire.Touch_Session
	for _, part := range touch.GetSessions() {
		if part.Contests {
			parts = append(parts, &wire.Touch_Session{Session: part.Session, LastsMs: part.LastsMs, Contests: true})
		}
	}
	for some := range slices.Chunk(parts, contestsPerMessage) {
		contesting := &wire.Touch{Holder: touch.Holder, Number: touch.Number, Sessions: some}
		encoded := wire.Encode(&wire.Envelope{Group: uint64(op.Cell), Withdrawal: &wire.Withdrawal{Contesting: contesting}})
		for _, site := range c.Map.Members(op.Cell).Voters {
			// Half of the budget is left to the dials that find a way for the touch itself.
			if c.Network.Connected(site) || c.spend(remedyBurst/2) {
				c.Network.ToReplica(site, false, encoded)
			}
		}
	}
}
