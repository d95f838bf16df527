package mapcache

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/shared/sleep"
	"example.com/kestrel/internal/wire"
)

const (
	// comparePeriod is how often a node compares versions with one of its neighbours, in turn.
	comparePeriod = 2 * time.Second
	// announceGap is the least time between two announcements of news to all neighbours.
	announceGap = 200 * time.Millisecond
	// wantGap is how long a node waits for a map before it asks another site for that version.
	wantGap = time.Second
	// savePeriod is the least time between two writes of the cache.
	savePeriod = 10 * time.Second
)

// Gossip keeps a node's cache current. Versions travel in datagrams, and a map only to a site
// that asks for it, so no directory serves the fleet and an idle node sends one datagram per period.
type Gossip struct {
	site     string
	network  transport.Network
	cache    *Cache
	topology func() *topology.Topology
	news     <-chan struct{}

	mu     sync.Mutex
	wanted map[uint64]time.Time
}

// NewGossip returns gossip that starts with Run and is fed by Receive.
func NewGossip(site string, network transport.Network, cache *Cache, fleet func() *topology.Topology) *Gossip {
	return &Gossip{site: site, network: network, cache: cache, topology: fleet, news: cache.Watch(), wanted: map[uint64]time.Time{}}
}

// Run compares versions and saves the cache until ctx ends.
func (g *Gossip) Run(ctx context.Context, log *slog.Logger) {
	save := func() {
		if err := g.cache.Save(); err != nil {
			log.Warn("cannot save the maps", "error", err)
		}
	}
	defer save()
	// Nodes that start together should not all send together, but one without maps cannot wait.
	timer := time.NewTimer(rand.N(comparePeriod))
	defer timer.Stop()
	announce, saved := !g.cache.Atlas().Complete(), time.Time{}
	for turn := 0; ; turn++ {
		sites := neighbours(g.topology(), g.site)
		if announce {
			for _, site := range sites {
				g.sendVersions(site, false)
			}
			sleep.For(ctx, announceGap)
		}
		select {
		case <-ctx.Done():
			return
		case <-g.news:
			announce = true
		case <-timer.C:
			announce = false
			timer.Reset(sleep.ToBeat(comparePeriod))
			if len(sites) > 0 {
				g.sendVersions(sites[turn%len(sites)], false)
			}
			if time.Since(saved) >= savePeriod && g.cache.unsaved.Load() {
				save()
				saved = time.Now()
			}
		}
	}
}

func (g *Gossip) sendVersions(to string, answer bool) {
	message := &wire.DirectoryMessage{Versions: map[uint64]uint64{}, Answer: answer}
	for _, m := range g.cache.Atlas() {
		message.Versions[m.Group] = m.Version
	}
	// Naming the root makes the message count as versions even if the atlas is empty.
	message.Versions[uint64(group.Root)] += 0
	g.network.Send(to, transport.LaneDatagram, transport.KindDirectory, wire.Encode(message))
}

// Receive handles the versions, wants and maps in a message.
func (g *Gossip) Receive(from string, message *wire.DirectoryMessage) {
	if len(message.Maps) > 0 {
		g.cache.Learn(message.Maps...)
		g.mu.Lock()
		for _, m := range message.Maps {
			delete(g.wanted, m.Group)
		}
		g.mu.Unlock()
	}
	atlas := g.cache.Atlas()
	if len(message.Want) > 0 {
		answer := &wire.DirectoryMessage{}
		for _, id := range message.Want {
			if m := atlas.Map(group.ID(id)); m != nil {
				answer.Maps = append(answer.Maps, m)
			}
		}
		g.network.Send(from, transport.LaneBulk, transport.KindDirectory, wire.Encode(answer))
	}
	if len(message.Versions) == 0 {
		return
	}
	if want := g.missing(atlas, message.Versions); len(want) > 0 {
		g.network.Send(from, transport.LaneDatagram, transport.KindDirectory, wire.Encode(&wire.DirectoryMessage{Want: want}))
	}
	for _, m := range atlas {
		if m.Version > message.Versions[m.Group] && !message.Answer {
			g.sendVersions(from, true)
			break
		}
	}
}

// missing lists the newer maps that have not just been asked of another site.
func (g *Gossip) missing(atlas directory.Atlas, versions map[uint64]uint64) (want []uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for id, version := range versions {
		if version > atlas.Map(group.ID(id)).GetVersion() && time.Since(g.wanted[id]) >= wantGap {
			g.wanted[id] = time.Now()
			want = append(want, id)
		}
	}
	return want
}
