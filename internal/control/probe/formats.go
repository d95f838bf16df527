package probe

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/wire"
)

// sitesPerDelegate is about the square root of the largest fleet, so that no node makes many more handshakes than that.
const sitesPerDelegate = 50

// AskFormats returns the newest format that each site of the fleet reads, or zero if it does not answer.
// One of every few sites asks the others, and any that it misses are asked directly.
func (p *Prober) AskFormats(ctx context.Context, fleet *topology.Topology) map[string]uint32 {
	formats := map[string]uint32{}
	var mu sync.Mutex
	var all sync.WaitGroup
	note := func(site string, format uint32) {
		mu.Lock()
		defer mu.Unlock()
		formats[site] = format
	}
	for _, region := range fleet.Regions {
		for sites := range slices.Chunk(region.SiteNames(), sitesPerDelegate) {
			all.Go(func() {
				found := p.ask(ctx, sites[rand.N(len(sites))], &wire.Probe{FormatsOf: sites}).GetFormats()
				for i, site := range sites {
					if i < len(found) && found[i] != 0 {
						note(site, found[i])
					} else {
						all.Go(func() { note(site, p.Probe(ctx, site, 0).GetNewestFormat()) })
					}
				}
			})
		}
	}
	all.Wait()
	return formats
}

func (p *Prober) askFormatsFor(asker string, probe *wire.Probe) {
	answer := &wire.Echo{Id: probe.Id}
	for _, echo := range p.ProbeAll(context.Background(), probe.FormatsOf[:min(len(probe.FormatsOf), sitesPerDelegate)]) {
		answer.Formats = append(answer.Formats, echo.GetNewestFormat())
	}
	p.network.Send(asker, laneOf(probe), transport.KindDirectory, wire.Encode(&wire.DirectoryMessage{Echo: answer}))
}
