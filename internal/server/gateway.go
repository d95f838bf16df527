package server

import (
	"context"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/node/gateway"
)

// A stopping node sends its controllers away in turn for at most turnsTimeout, and then gives the last leaveTimeout to move.
const (
	turnsTimeout = 5 * time.Second
	leaveTimeout = 3 * time.Second
)

func (n *Node) startGateway() error {
	server := gateway.New(gateway.Config{
		Site: n.Site.Name, Network: n.Network, Topology: n.Topology, Caller: n.Caller, Trail: n.trail,
		Maps: n.Maps, Format: n.Format,
		Renewals: n.Host.Renewals(), Metrics: n.Metrics, Logger: n.Log, Codec: &n.codec, Incarnation: n.membership.mark,
	})
	kestrelv1.RegisterOwnershipServer(n.audited, server)
	n.Ownership, n.Admin.Invite = server, server.Invite
	n.Go("gateway", server.Run)
	n.leave = func() {
		// The cells change leaders while the sessions move, as they would after a kill.
		n.Host.StandDown()
		within(turnsTimeout, server.SendAway)
		within(leaveTimeout, server.AwaitMoves)
	}
	return nil
}

func within(timeout time.Duration, do func(context.Context)) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	do(ctx)
}
