package liveness

import (
	"time"

	"example.com/kestrel/internal/group"
	"example.com/kestrel/internal/wire"
)

// Node is a site's renewer together with the relay that every site is ready to be.
type Node struct {
	*Renewer
	Relay *Relay
}

// NewNode returns a node that picks its relays from the candidates, best first.
func NewNode(network Network, roster group.Roster, candidates func() []string) *Node {
	return &Node{NewRenewer(network, roster, candidates), NewRelay(network, roster)}
}

// Receive takes a datagram, and returns the confirmations that hold news for the site's sessions.
func (n *Node) Receive(now time.Duration, from string, message *wire.RenewalMessage) []*wire.Confirmation {
	if message.FromRelay || message.Ack != nil && !message.Ack.Relayed {
		return n.Renewer.Receive(now, from, message)
	}
	n.Relay.Receive(now, from, message)
	return nil
}

// Advance sends what is due, and returns when to call it next.
func (n *Node) Advance(now time.Duration) time.Duration {
	return min(n.Renewer.Advance(now), n.Relay.Advance(now))
}
