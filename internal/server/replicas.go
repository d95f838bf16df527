package server

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/node/host"
	"example.com/kestrel/internal/wire"
)

// resignTimeout bounds the wait for other voters to take over a stopping node's leaderships.
const resignTimeout = 3 * time.Second

// startReplicas runs the replicas that the disk holds, and any that their groups ask for later.
func (n *Node) startReplicas() (err error) {
	network := &gatedNetwork{Network: n.Network}
	n.Host, err = host.New(host.Config{
		Site: n.Site.Name, DataDir: n.Config.DataDir, MarkDir: n.Config.MarkDir, DurableMarkDir: n.Config.DurableMarkDir, Network: network,
		Topology: n.Topology, Roster: n.Routes, Retired: n.retired, Directory: directory.NewMachine, Logger: n.Log, Metrics: n.Metrics,
		Mapped:    func(id group.ID) *wire.Quorum { return n.Maps.Atlas().Quorum(id) },
		Quotas:    func() *wire.Quotas { return n.Maps.Atlas().Root().GetQuotas() },
		ClusterID: n.Config.ClusterID, Confirmed: n.Maps.Confirm, Failed: n.Fail, Founds: n.genesis.Awaits, LeastVoters: n.origin.leastVoters,
		HistoryBytes: n.Config.HistoryBytes(), Outside: outside{n},
		Submit: n.Caller.Submit, Backlog: n.transport.Backlog, Drained: n.isDrained, Format: n.Format,
	})
	if err != nil {
		return err
	}
	n.OnStop(func() {
		ctx, cancel := context.WithTimeout(context.Background(), resignTimeout)
		defer cancel()
		n.Host.Resign(ctx)
		n.Host.Close()
	})
	saved := slices.DeleteFunc(n.Host.Replicas(), func(status *wire.ReplicaStatus) bool { return !group.ID(status.Group).IsCell() })
	if len(saved) == 0 || n.Topology().SiteCount() == 1 {
		network.released.Store(true)
		return nil
	}
	n.Go("retirements", func(ctx context.Context) error {
		defer network.released.Store(true)
		rootVoters, _ := n.Routes.Voters(group.Root)
		n.Maps.Gossip.Settle(ctx, rootVoters)
		n.Maps.Route()
		for _, status := range saved {
			if id := group.ID(status.Group); n.retired(id) {
				n.Host.Drop(id)
			}
		}
		return nil
	})
	return nil
}

// gatedNetwork keeps a starting node's replicas deaf until it has asked for newer maps. Otherwise the
// voters of a cell that was retired while they were down could elect a leader, and serve, before they hear of it.
type gatedNetwork struct {
	transport.Network
	released atomic.Bool
}

func (h *gatedNetwork) Handle(kind transport.Kind, handler transport.Handler) {
	h.Network.Handle(kind, func(from string, payload []byte) {
		if kind != transport.KindGroup || h.released.Load() {
			handler(from, payload)
		}
	})
}

// retired reports whether the maps have ended a cell, or the region of a region quorum.
func (n *Node) retired(id group.ID) bool {
	return n.Routes.Retired(id) || directory.Region(n.Maps.Atlas().Root(), id).GetState() == wire.RegionEntry_RETIRED
}

func (n *Node) isDrained(site string) bool { return (*n.drained.Load())[site] }
