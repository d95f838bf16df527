package gateway

import (
	"slices"

	"example.com/kestrel/internal/core/permit"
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
