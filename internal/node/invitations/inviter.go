// Package invitations brings a controller to a cell that is about to hand it records.
//
// A cell hands a record only to a session that is attached to it. So the owner's node asks the nodes that may serve
// the controller to attach it, and waits a bounded time for their word.
//
// Nothing here is saved, and any message may be lost. That can delay a handoff or have it refused, but only the cell moves a lease.
package invitations

import (
	"sync"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/wire"
)

// Config is what an Inviter needs from its node.
type Config struct {
	Site     string
	Network  transport.Network
	Topology func() *topology.Topology
	Caller   *route.Caller
	// Invited takes an invitation for one of this node's sessions. It must not block, and may answer more than once.
	Invited func(invitation *wire.Invitation, answer func(*wire.InvitationAnswer))
}

// Inviter sends a node's invitations, and receives those of others. It is safe for concurrent use.
type Inviter struct {
	config Config

	mu          sync.Mutex
	invitations map[uint64]chan *wire.InvitationAnswer
}

// New returns an inviter, to which its node must pass messages.
func New(config Config) *Inviter {
	return &Inviter{config: config, invitations: map[uint64]chan *wire.InvitationAnswer{}}
}

// Receive takes a message of KindStandby, and reports whether it was the inviter's.
func (n *Inviter) Receive(from string, message *wire.StandbyMessage) bool {
	switch {
	case message.To != "":
		n.passOn(from, message)
	case message.Invitation != nil:
		// An answer goes back the way that the invitation came.
		n.config.Invited(message.Invitation, func(answer *wire.InvitationAnswer) {
			answer.Id = message.Invitation.Id
			n.send(from, &wire.StandbyMessage{InvitationAnswer: answer, To: message.Origin})
		})
	case message.InvitationAnswer != nil:
		n.answered(message.InvitationAnswer)
	default:
		return false
	}
	return true
}

func (n *Inviter) answered(answer *wire.InvitationAnswer) {
	n.mu.Lock()
	defer n.mu.Unlock()
	select {
	case n.invitations[answer.Id] <- answer:
	default:
	}
}

// passOn is a door's part. It carries nothing but invitations and their answers.
func (n *Inviter) passOn(from string, message *wire.StandbyMessage) {
	if message.Invitation != nil || message.InvitationAnswer != nil {
		n.send(message.To, &wire.StandbyMessage{Invitation: message.Invitation, InvitationAnswer: message.InvitationAnswer, Origin: from})
	}
}

func (n *Inviter) send(to string, message *wire.StandbyMessage) {
	n.config.Network.Send(to, transport.LaneRequest, transport.KindStandby, wire.Encode(message))
}
