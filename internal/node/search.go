package node

import (
	"os"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config"
	"example.com/kestrel/internal/node/search"
	"example.com/kestrel/internal/wire"
)

func (n *Node) startSearch() error {
	service := search.New(n.Site.Name, n.Topology, n.Network, &n.codec, n.Metrics)
	service.Listed = n.listed
	if os.Getenv(config.NewSiteVariable) != "" {
		service.FirstRun()
	}
	kestrelv1.RegisterHostSearchServer(n.GRPC, service)
	n.Search = service
	n.Go("search roll", service.OpenRoll(n.Config.DataDir, n.Log).Run)
	n.Go("search", service.Run)
	return nil
}

// listed is false from the start of a retirement, since the node may never be told of its end.
func (n *Node) listed() bool {
	atlas := n.Maps.Atlas()
	site, region := atlas.Site(n.Site.Name)
	if site == nil {
		return !atlas.Complete()
	}
	return site.State != wire.SiteEntry_RETIRING && region.State == wire.RegionEntry_ACTIVE
}
