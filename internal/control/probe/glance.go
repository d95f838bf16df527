package probe

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

const (
	// silentAfter is the silence after which a replica counts as not hearing a peer.
	silentAfter = time.Second
	// A site that others do not hear has this long to answer, on top of a new connection's round trips.
	silentPatience, dialRoundTrips = 300 * time.Millisecond, 4
	// newsPoll is how often a late probe looks at what the others have found out.
	newsPoll = 25 * time.Millisecond
)

// Hears reports whether the replica that lists a peer hears it.
func Hears(peer *wire.ReplicaStatus_Peer) bool {
	return peer.SilentMs < uint64(silentAfter.Milliseconds())
}

// Glance is one look at the fleet for someone who waits for it. Replicas know which of their peers
// are silent, so its probes share what they are told, and wait only briefly for such a site. It may
// overlook one that is slow too, so nothing that must find every replica may use it. It is safe for concurrent use.
type Glance struct {
	prober *Prober
	fleet  *topology.Topology
	from   string

	mu sync.Mutex
	// A site or region is true once anyone hears it, and false while all who know of it do not.
	sites, regions map[string]bool
}

// Glance begins a look from a site.
func (p *Prober) Glance(site string, fleet *topology.Topology, atlas directory.Atlas) *Glance {
	g := &Glance{prober: p, fleet: fleet, from: fleet.RegionOf(site), sites: map[string]bool{}, regions: map[string]bool{}}
	// A region that stays dark loses its voters, and then no replica can tell of its silence.
	for _, region := range fleet.Regions {
		g.regions[region.Name] = false
	}
	for _, placed := range atlas.Groups() {
		for _, voter := range placed.Voters {
			delete(g.regions, fleet.RegionOf(voter))
		}
	}
	g.note(site, true)
	return g
}

// Inspect is [Prober.Inspect].
func (g *Glance) Inspect(ctx context.Context, quorum *wire.Quorum) Sighting {
	return g.prober.inspect(ctx, quorum, g.probe)
}

// AskVoters adds to a sighting the own word of those voters among the sites that its leader calls able. The leader's
// is as old as their last heartbeats.
func (g *Glance) AskVoters(ctx context.Context, sighting Sighting, sites []string) {
	voters := slices.DeleteFunc(Able(sighting.Status), func(site string) bool { return sighting.Echoes[site] != nil || !slices.Contains(sites, site) })
	echoes := make([]*wire.Echo, len(voters))
	var all sync.WaitGroup
	for i, site := range voters {
		all.Go(func() { echoes[i] = g.probe(ctx, site, group.ID(sighting.Status.Group)) })
	}
	all.Wait()
	for i, echo := range echoes {
		if echo != nil {
			sighting.Echoes[voters[i]] = echo
		}
	}
}

func (g *Glance) probe(ctx context.Context, site string, id group.ID) *wire.Echo {
	answer := make(chan *wire.Echo, 1)
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	go func() { answer <- g.prober.Probe(ctx, site, id) }()
	for wait := silentPatience + dialRoundTrips*g.fleet.RoundTrip(g.from, g.fleet.RegionOf(site)); ; wait = newsPoll {
		select {
		case echo := <-answer:
			if echo != nil {
				g.note(site, true)
			}
			for _, peer := range echo.GetStatus().GetPeers() {
				g.note(peer.Site, Hears(peer))
			}
			return echo
		case <-time.After(wait):
			if g.silent(site) {
				giveUp()
			}
		}
	}
}

func (g *Glance) note(site string, heard bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	region := g.fleet.RegionOf(site)
	g.sites[site], g.regions[region] = g.sites[site] || heard, g.regions[region] || heard
}

// silent goes by the site's region if nobody knows of the site itself.
func (g *Glance) silent(site string) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	heard, known := g.sites[site]
	if !known {
		heard, known = g.regions[g.fleet.RegionOf(site)]
	}
	return known && !heard
}
