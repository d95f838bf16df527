package node

import (
	"context"
	"time"

	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/node/host"
)

// resignTimeout bounds the wait for other voters to take over a stopping node's leaderships.
const resignTimeout = 3 * time.Second

// startReplicas runs the replicas that the disk holds, and any that their groups ask for later.
func (n *Node) startReplicas() (err error) {
	n.Host, err = host.New(host.Config{
		Site: n.Site.Name, DataDir: n.Config.DataDir, MarkDir: n.Config.MarkDir, Network: n.Network,
		Topology: n.Topology, Roster: n.Routes, Retired: n.Routes.Retired, Directory: directory.NewMachine, Logger: n.Log, Metrics: n.Metrics,
		Failed: n.Fail,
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
