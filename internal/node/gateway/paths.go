package gateway

import (
	"slices"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/core/liveness/relays"
	"example.com/kestrel/internal/net/transport"
)

// renewalPaths is where a node may have to send renewals, its own or those of others.
type renewalPaths struct {
	// layout was derived from fleet.
	fleet  *topology.Topology
	layout *relays.Layout
	kept   []string
}

// keep agrees on keys along the renewals' way from the node's start on. A relay would otherwise
// shake hands with hundreds of voters just when the first sessions need it.
func (p *renewalPaths) keep(config Config) {
	fleet, table := config.Topology(), config.Caller.Table()
	here := fleet.RegionOf(config.Site)
	if fleet != p.fleet {
		p.fleet, p.layout = fleet, relays.Of(fleet, here)
	}
	if len(p.layout.Ring) == 0 {
		return
	}
	sites := p.layout.ForSite(config.Site)[:1]
	if slices.Contains(p.layout.Collectors(), config.Site) {
		sites = append(sites, p.layout.Relays()...)
	}
	if slices.Contains(p.layout.Relays(), config.Site) {
		for _, cell := range table.Cells() {
			voters, _ := table.Voters(cell)
			serves := p.layout.CollectorCount == 0 || p.layout.ForBlock(uint64(cell) / relays.BlockCells)[0] == config.Site
			if serves && slices.ContainsFunc(voters, func(site string) bool { return fleet.RegionOf(site) == here }) {
				sites = append(sites, voters...)
			}
		}
	}
	slices.Sort(sites)
	if sites = slices.Compact(sites); !slices.Equal(sites, p.kept) {
		p.kept = sites
		config.Network.Keep("renewals", transport.LaneDatagram, sites)
	}
}
