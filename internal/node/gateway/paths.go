package gateway

import (
	"maps"
	"slices"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/permit"
	"example.com/kestrel/internal/core/placement"
	"example.com/kestrel/internal/net/transport"
)

// firstSponsors are those of the site's home cell. The node has keys for them from its start on, or a first session's
// supports would wait for handshakes, and its first permit would name none.
type firstSponsors struct {
	layout permit.Layout
	kept   []string
}

func (f *firstSponsors) keep(config Config) {
	table := config.Caller.Table()
	f.layout.Roster = table
	f.layout.Topology = config.Topology
	home, _ := table.Home(config.Site)
	posts, known := f.layout.Posts(home)
	if !known {
		return
	}
	var sites []string
	for _, post := range posts {
		sites = append(sites, f.layout.Candidates(config.Site, post)[0])
	}
	if !slices.Equal(sites, f.kept) {
		f.kept = sites
		config.Network.Keep("renewals", transport.LaneDatagram, sites)
	}
}

// heirPadding opens the window for an heir's first writes, to the voter of its own region that would lead.
const heirPadding = 384 << 10

// keepConnections holds connections open to the voters that sessions would turn to after a
// failover, so that the first write under a new grant pays for no handshake. It returns those sites.
func (g *Server) keepConnections(sessions []*session, kept []string) []string {
	fleet, table := g.config.Topology(), g.config.Caller.Table()
	here := fleet.RegionOf(g.config.Site)
	cells := map[group.ID]uint64{}
	for _, s := range sessions {
		// A guest inherits nothing here.
		if !s.guest.Load() {
			maps.Copy(cells, s.attachments())
		}
	}
	var sites, successors []string
	for cell := range cells {
		if g.config.Caller.Escorted(cell) {
			continue
		}
		voters, _ := table.Voters(cell)
		leads, succeeds := placement.Succession(fleet, voters)
		first := slices.IndexFunc(voters, func(site string) bool { return fleet.RegionOf(site) == here })
		if first >= 0 && succeeds == here && leads != here {
			successors = append(successors, voters[first])
		}
		for _, site := range voters {
			if region := fleet.RegionOf(site); region == here || region == succeeds && leads != here {
				sites = append(sites, site)
			}
		}
	}
	slices.Sort(sites)
	if sites = slices.Compact(sites); !slices.Equal(sites, kept) {
		g.config.Network.Keep("gateway", transport.LaneRequest, sites)
	}
	slices.Sort(successors)
	for _, site := range slices.Compact(successors) {
		g.config.Network.Warm(site, transport.LaneRequest, heirPadding)
	}
	return sites
}
