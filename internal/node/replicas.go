package node

import (
	"context"
	"time"

	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/node/host"
	"example.com/kestrel/internal/wire"
)

// resignTimeout bounds the wait for other voters to take over a stopping node's leaderships.
const resignTimeout = 3 * time.Second

// startReplicas runs the replicas that the disk holds, and any that their groups ask for later.
func (n *Node) startReplicas() (err error) {
	n.Host, err = host.New(host.Config{
		Site: n.Site.Name, DataDir: n.Config.DataDir, MarkDir: n.Config.MarkDir, Network: n.Network,
		Topology: n.Topology, Roster: n.Routes, Retired: n.retired, Directory: directory.NewMachine, Logger: n.Log, Metrics: n.Metrics,
		ClusterID: n.Config.ClusterID, Confirmed: n.Maps.Confirm, Failed: n.Fail,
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
	return nil
}

// retired reports whether the maps have ended a cell, or the region of a region quorum.
func (n *Node) retired(id group.ID) bool {
	return n.Routes.Retired(id) || directory.Region(n.Maps.Atlas().Root(), id).GetState() == wire.RegionEntry_RETIRED
}
