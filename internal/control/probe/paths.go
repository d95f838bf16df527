package probe

import (
	"context"
	"sync"
	"time"

	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/wire"
)

const (
	// A datagram is repeated this often. It is given up datagramPatience after the site has answered
	// on its connection, over which the datagrams' keys are agreed.
	datagramRetry    = 150 * time.Millisecond
	datagramPatience = 1500 * time.Millisecond
	// largePadding leaves a full datagram just enough room for a probe's or an echo's other fields.
	largePadding = transport.MaxDatagram - 20
)

// Paths is how a site answered each way of reaching it.
type Paths struct {
	// Echo came over TCP, and is nil if none did.
	Echo *wire.Echo
	// Datagrams says that one passed both ways, and LargeDatagrams that one of the largest size did.
	Datagrams, LargeDatagrams bool
}

// TryPaths probes sites at the same time by TCP and by UDP, since a firewall may pass only one.
func (g *Glance) TryPaths(ctx context.Context, sites []string) []Paths {
	paths := make([]Paths, len(sites))
	var all sync.WaitGroup
	for i, site := range sites {
		found := &paths[i]
		datagrams, giveUp := context.WithCancel(ctx)
		all.Go(func() {
			if found.Echo = g.probe(ctx, site, 0); found.Echo == nil {
				giveUp()
			} else {
				time.AfterFunc(datagramPatience, giveUp)
			}
		})
		all.Go(func() { found.Datagrams = g.prober.ping(datagrams, site, 0) })
		all.Go(func() { found.LargeDatagrams = g.prober.ping(datagrams, site, largePadding) })
	}
	all.Wait()
	return paths
}

// ping repeats a datagram until it is answered or ctx ends.
func (p *Prober) ping(ctx context.Context, site string, padding int) bool {
	probe := &wire.Probe{Datagram: true, Padding: make([]byte, padding)}
	answer, forget := p.await(probe)
	defer forget()
	payload := wire.Encode(&wire.DirectoryMessage{Probe: probe})
	for again := time.Tick(datagramRetry); ; {
		p.network.Send(site, transport.LaneDatagram, transport.KindDirectory, payload)
		select {
		case <-answer:
			return true
		case <-ctx.Done():
			return false
		case <-again:
		}
	}
}
