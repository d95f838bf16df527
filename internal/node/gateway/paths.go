package gateway

import (
	"slices"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/core/liveness/relays"
	"example.com/kestrel/internal/net/transport"
)

// readyRelays is how many of a cell's relays hold keys for its voters. The third is for when two lose their uplink.
const readyRelays = 3

// renewalPaths is where a node may have to send renewals, its own or those of others.
type renewalPaths struct {
	// layout was derived from fleet.
	fleet  *topology.Topology
	layout *relays.Layout
	kept   []string
}

// keep agrees on keys along the renewals' way from the node's start on. A relay would otherwise
// shake hands with hundreds of voters just when the first sessions need it, and its stand-in just when
// the region is short of processor time.
func (p *renewalPaths) keep(config Config) {
	fleet, table := config.Topology(), config.Caller.Table()
	here := fleet.RegionOf(config.Site)
	if fleet != p.fleet {
		p.fleet, p.layout = fleet, relays.Of(fleet, here)
	}
	if len(p.layout.Ring) == 0 {
		return
	}
	sites := firstTwo(p.layout.ForSite(config.Site))
	if slices.Contains(p.layout.Collectors(), config.Site) {
		sites = append(sites, p.layout.Relays()...)
	}
	if slices.Contains(p.layout.Ring, config.Site) {
		for _, cell := range table.Cells() {
			serving := p.layout.ForSite(config.Site)
			if p.layout.CollectorCount > 0 {
				serving = p.layout.ForBlock(uint64(cell) / relays.BlockCells)
			}
			if slices.Contains(serving[:min(readyRelays, len(serving))], config.Site) {
				voters, _ := table.Voters(cell)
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

func firstTwo(sites []string) []string { return sites[:min(2, len(sites))] }
