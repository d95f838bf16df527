package server

import (
	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/net/route"
)

func (n *Node) startRoutes() error {
	n.Routes = route.NewTable()
	n.Caller = route.NewCaller(route.Config{
		Site: n.Site.Name, Network: n.Network, Topology: n.Topology, Table: n.Routes,
		SharesCanvasses: func() bool { return n.Format() >= replica.Format080 },
	})
	n.OnStop(n.Caller.Close)
	return nil
}
