package server

import (
	"context"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/net/aliases"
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
		Maps: n.Maps, Format: n.Format, Explain: n.Admin.Observer.Explain,
		Renewals: n.Host.Renewals(), Metrics: n.Metrics, Logger: n.Log, Codec: &n.codec, Incarnation: n.membership.mark,
	})
	kestrelv1.RegisterOwnershipServer(n.audited, server)
	n.Ownership, n.Admin.Invite = server, server.Invite
	n.Go("gateway", server.Run)
	n.Go("aliases", func(ctx context.Context) error {
		(&aliases.Registrar{Caller: n.Caller}).Sweep(ctx, n.cellsToSweep)
		return nil
	})
	n.leave = func() {
		// The cells change leaders while the sessions move, as they would after a kill.
		n.Host.StandDown()
		within(turnsTimeout, server.SendAway)
		within(leaveTimeout, server.AwaitMoves)
	}
	return nil
}

// cellsToSweep lists the cells that this node leads, unless they have more urgent work.
func (n *Node) cellsToSweep() (cells []group.ID) {
	if n.Format() < replica.Format080 {
		return nil
	}
	for _, status := range n.Host.Replicas() {
		if id := group.ID(status.Group); id.IsCell() && status.Leading && !status.FailingOver {
			cells = append(cells, id)
		}
	}
	return cells
}

func within(timeout time.Duration, do func(context.Context)) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	do(ctx)
}
