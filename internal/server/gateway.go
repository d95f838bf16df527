package server

import (
	"context"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/node/gateway"
)

// leaveTimeout is how long a stopping node waits for its controllers to move to other nodes.
const leaveTimeout = 3 * time.Second

func (n *Node) startGateway() error {
	server := gateway.New(gateway.Config{
		Site: n.Site.Name, Network: n.Network, Topology: n.Topology, Caller: n.Caller, Trail: n.trail,
		Maps:     n.Maps,
		Renewals: n.Host.Renewals(), Metrics: n.Metrics, Logger: n.Log, Codec: &n.codec, Incarnation: n.membership.mark,
	})
	kestrelv1.RegisterOwnershipServer(n.audited, server)
	n.Ownership = server
	n.Go("gateway", server.Run)
	n.leave = func() {
		ctx, cancel := context.WithTimeout(context.Background(), leaveTimeout)
		defer cancel()
		server.Leave(ctx)
	}
	return nil
}
