package gateway

import (
	"slices"

	"example.com/kestrel/internal/config/topology"
)

const (
	// refugeRegions is how many other regions a stopping node names.
	refugeRegions = 2
	// So many sessions of a node prefer the same stand-in, where they share its connections and permits.
	sessionsTogether = 32
)

// alternatives returns the addresses to which a session can go.
func (s *session) alternatives() (addresses []string) {
	config := s.server.config
	for _, site := range config.Topology().StandIns(config.Site) {
		addresses = append(addresses, site.Addr)
	}
	return s.inTurn(addresses)
}

// refuges returns where a session goes when its node stops in order. The whole region may be restarting,
// so the alternatives are followed by a site of each of the nearest others.
func (s *session) refuges() []string {
	addresses := s.alternatives()
	fleet := s.server.config.Topology()
	regions := fleet.NearestFirst(fleet.RegionOf(s.server.config.Site))
	// Each site has its own counterparts, so that a region's sessions spread evenly.
	place := max(slices.Index(regions[0].SiteNames(), s.server.config.Site), 0)
	for _, region := range regions[1:min(len(regions), 1+refugeRegions)] {
		if address := region.Sites[place%len(region.Sites)].Addr; !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// destinations adds to the refuges, which may be switched off, the voters of this site's cell. Some of those run as long as the cell does.
func (s *session) destinations() []string {
	addresses := s.refuges()
	for _, site := range s.server.otherVoters() {
		if !slices.Contains(addresses, site.Addr) {
			addresses = append(addresses, site.Addr)
		}
	}
	return addresses
}

// otherVoters lists the voters of this site's cell, without this site.
func (g *Server) otherVoters() (sites []topology.Site) {
	table := g.config.Caller.Table()
	own, _ := table.Home(g.config.Site)
	voters, _ := table.Voters(own)
	for _, name := range voters {
		if site, known := g.config.Topology().Site(name); known && name != g.config.Site {
			sites = append(sites, site)
		}
	}
	return sites
}

// inTurn rotates the stand-ins of the node's region, with which a list begins. The first 32 sessions get a b c,
// and the next b c a, so that a crowded node's do not all go to one.
func (s *session) inTurn(addresses []string) []string {
	fleet := s.server.config.Topology()
	region, _ := fleet.Region(fleet.RegionOf(s.server.config.Site))
	near := min(len(region.Sites)-1, topology.MaxStandIns, len(addresses))
	if near < 2 {
		return addresses
	}
	first := s.company / sessionsTogether % near
	return slices.Concat(addresses[first:near], addresses[:first], addresses[near:])
}

// neighbours returns the alternatives that are in this node's region. A session that went any farther
// unasked would keep its records from heirs that are nearer to their cells. The topology does not say which
// sites run, so the voters of this site's cell follow: repair replaces those that do not.
func (g *Server) neighbours() (addresses []string) {
	fleet := g.config.Topology()
	for _, site := range slices.Concat(fleet.StandIns(g.config.Site), g.otherVoters()) {
		if fleet.RegionOf(site.Name) == fleet.RegionOf(g.config.Site) && !slices.Contains(addresses, site.Addr) {
			addresses = append(addresses, site.Addr)
		}
	}
	return addresses
}

// reviewNeighbours notes any change of the neighbours, for the sessions to pass on.
func (g *Server) reviewNeighbours() {
	if now, before := g.neighbours(), g.named.Load(); before == nil || !slices.Equal(now, *before) {
		g.named.Store(&now)
	}
}

// newNeighbours returns the neighbours, unless the client has been told of them.
func (s *session) newNeighbours() []string {
	named := s.server.named.Load()
	if named == s.toldNeighbours {
		return nil
	}
	s.toldNeighbours = named
	return s.inTurn(*named)
}
