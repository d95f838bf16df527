package relays

import (
	"time"

	"example.com/kestrel/experiments/relays/roles"
	"example.com/kestrel/experiments/relays/wire"
	"example.com/kestrel/internal/core/group"
)

// Node is a site's renewer together with the collector and the relay that every site is ready to be.
type Node struct {
	*Renewer
	collector *Collector
	relay     *Relay
}

// NewNode returns the node of a site. layout must return the same pointer until the topology changes.
func NewNode(network Network, roster group.Roster, site string, layout func() *roles.Layout) *Node {
	return &Node{
		NewRenewer(network, roster, site, layout), NewCollector(network, roster, site, layout),
		NewRelay(network, roster, site, layout),
	}
}

// Receive takes a datagram, and returns the confirmations that hold news for the site's sessions.
func (n *Node) Receive(now time.Duration, from string, message *wire.RenewalMessage) []*wire.Confirmation {
	switch {
	case message.FromRelay:
		if !message.Collected {
			n.collector.Distribute(now, from, message)
		}
		return n.Renewer.Receive(now, from, message)
	case message.Ack != nil && !message.Ack.Relayed:
		return n.Renewer.Receive(now, from, message)
	case message.StampUs != 0 && len(message.Renewals) == 0:
		n.network.ToNode(from, &wire.RenewalMessage{FromRelay: true, Collected: message.Collect, StampUs: message.StampUs})
	case message.Collect:
		n.collector.Collect(now, from, message)
	default:
		n.relay.Receive(now, from, message)
	}
	return nil
}

// Advance sends what is due, and returns when to call it next.
func (n *Node) Advance(now time.Duration) time.Duration {
	return min(n.Renewer.Advance(now), n.Serve(now))
}

// Serve is the part of Advance that works for other sites.
func (n *Node) Serve(now time.Duration) time.Duration {
	return min(n.collector.Advance(now), n.relay.Advance(now))
}

// Owes reports whether Serve has work before the time that it last returned.
func (n *Node) Owes() bool { return n.collector.Owes() || n.relay.Owes() }
