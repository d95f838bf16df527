package node

import (
	"os"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config"
	"example.com/kestrel/internal/node/search"
)

func (n *Node) startSearch() error {
	service := search.New(n.Site.Name, n.Topology, n.Network, &n.codec, n.Metrics)
	if os.Getenv(config.NewSiteVariable) != "" {
		service.FirstRun()
	}
	kestrelv1.RegisterHostSearchServer(n.GRPC, service)
	n.Search = service
	n.Go("search", service.Run)
	return nil
}
