package invitations

import (
	"context"
	"time"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/wire"
)

// offer is a node's choice of a successor. One that does not replace the leaving session is only its site's other heir.
type offer struct {
	successor uint64
	replaces  bool
}

// InviteSuccessor has other nodes find the successor of a site's session that leaves, and attach it to that one's cells. It returns
// zero if there is none, or its node is silent. If ctx ends first, the successor may not have reached them all.
//
// It asks the site's own node. Unless the successor is named, it also asks those that stand in for it, but only once:
// they seldom have one, and every close would wait for one that is down.
func (n *Inviter) InviteSuccessor(ctx context.Context, site string, leaving *wire.Leaver, name string) uint64 {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	away, asked := make(chan offer, topology.MaxStandIns), 0
	for _, other := range n.config.Topology().StandIns(site) {
		if name == "" && other.Name != n.config.Site {
			asked++
			go func() { away <- n.askForSuccessor(ctx, other.Name, leaving, name, 1) }()
		}
	}
	var own offer
	if site != n.config.Site {
		own = n.askForSuccessor(ctx, site, leaving, name, invitationTries)
	}
	for ; asked > 0 && !own.replaces; asked-- {
		if other := <-away; other.replaces {
			return other.successor
		}
	}
	return own.successor
}

func (n *Inviter) askForSuccessor(ctx context.Context, site string, leaving *wire.Leaver, name string, tries int) (offered offer) {
	i := n.openInvitation(&wire.Invitation{Controller: name, Leaver: leaving}, 2*tries)
	defer i.Close()
	again := time.NewTicker(handoffPatience/invitationTries + n.roundTripTo(site))
	defer again.Stop()
	n.send(site, &wire.StandbyMessage{Invitation: i.message})
	for {
		select {
		case answer := <-i.answers:
			if offered.successor = answer.Successor; answer.Successor == 0 || answer.Attached {
				return offered
			}
			// Only a replacement is named before it is attached.
			offered.replaces = true
			again.Stop()
		case <-again.C:
			if tries--; tries == 0 {
				return offer{}
			}
			n.send(site, &wire.StandbyMessage{Invitation: i.message})
		case <-ctx.Done():
			return offered
		}
	}
}
