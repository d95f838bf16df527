package mapcache

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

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
	// Voters change all the time in a large fleet, and a node that misses one is redirected. So after routineBurst
	// announcements of nothing else, they are routineGap apart.
	routineBurst, routineGap = 5, time.Second
	// wantGap is how long a node waits for a map before it asks another site for that version.
	wantGap = time.Second
	// smallPatches is how many bytes of patches travel in a datagram, which needs no connection.
	smallPatches = transport.MaxDatagram - 20
	// savePeriod is the least time between two writes of the cache, unless its sites or retired cells have changed.
	savePeriod = 10 * time.Second
)

// Gossip keeps a node's cache current. Versions travel in datagrams, and a map's changes only to a site
// that asks for them, so no directory serves the fleet and an idle node sends one datagram per period.
// Swaps over TCP make up for neighbours that are down and datagrams that are lost.
type Gossip struct {
	Revocations *Revocations

	site     string
	network  transport.Network
	cache    *Cache
	topology func() *topology.Topology
	news     <-chan struct{}

	mu     sync.Mutex
	wanted map[uint64]time.Time
	swaps  map[uint64]chan *wire.DirectoryMessage
	// heardAt is when a neighbour's versions last came, and swappedAt when a swap last succeeded.
	heardAt, swappedAt time.Time
	// settledAt is when the node's maps count as current: see [Gossip.Settle].
	settledAt time.Time
}

// NewGossip returns gossip that starts with Run and is fed by Receive.
func NewGossip(site string, network transport.Network, cache *Cache, fleet func() *topology.Topology) *Gossip {
	return &Gossip{
		Revocations: newRevocations(),

		site: site, network: network, cache: cache, topology: fleet, news: cache.Watch(),
		wanted: map[uint64]time.Time{}, swaps: map[uint64]chan *wire.DirectoryMessage{}, heardAt: time.Now(), settledAt: time.Now().Add(deafAfter),
	}
}

// Run compares versions and saves the cache until ctx ends.
func (g *Gossip) Run(ctx context.Context, log *slog.Logger) {
	var swapper sync.WaitGroup
	defer swapper.Wait()
	swapper.Go(func() { g.swapWithStrangers(ctx) })
	onDisk := g.cache.Atlas()
	save := func() {
		onDisk = g.cache.Atlas()
		if err := g.cache.Save(); err != nil {
			log.Warn("cannot save the maps", "error", err)
		}
	}
	defer save()
	// Nodes that start together should not all send together, but one without maps cannot wait.
	timer := time.NewTimer(rand.N(comparePeriod))
	defer timer.Stop()
	announce, saved := !g.cache.Atlas().Complete(), time.Time{}
	announced, routine := g.cache.Atlas(), rate.NewLimiter(rate.Every(routineGap), routineBurst)
	var routineDue <-chan time.Time
	var fleet *topology.Topology
	var sites []string
	for turn := 0; ; turn++ {
		if now := g.topology(); now != fleet {
			fleet, sites = now, neighbours(now.Edited(func(site *topology.Site) bool { return !site.Awaited || site.Name == g.site }), g.site)
		}
		if announce {
			announced, routineDue = g.cache.Atlas(), nil
			for _, site := range sites {
				g.sendVersions(site, false)
			}
			sleep.For(ctx, announceGap)
		}
		select {
		case <-ctx.Done():
			return
		case <-g.news:
			if announce = !directory.OnlyVotersChanged(announced, g.cache.Atlas()); !announce && routineDue == nil {
				routineDue = time.After(routine.Reserve().Delay())
			}
			// After a power cut, nodes with old addresses could not find each other, and would not know of a recovery.
			if !sameOutline(onDisk, g.cache.Atlas()) {
				save()
			}
		case <-routineDue:
			announce = true
		case <-g.Revocations.news:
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

func sameOutline(a, b directory.Atlas) bool {
	return slices.EqualFunc(a, b, func(a, b *wire.Map) bool {
		return len(a.Retired) == len(b.Retired) && slices.EqualFunc(a.Sites, b.Sites, func(a, b *wire.SiteEntry) bool { return a.Name == b.Name && a.PeerAddr == b.PeerAddr })
	})
}

func versionsOf(atlas directory.Atlas) map[uint64]uint64 {
	// Naming the root makes a message count as versions even if the atlas is empty.
	versions := map[uint64]uint64{uint64(group.Root): 0}
	for _, m := range atlas {
		versions[m.Group] = m.Version
	}
	return versions
}

func newerThan(atlas directory.Atlas, versions map[uint64]uint64) []*wire.Map {
	return slices.DeleteFunc(slices.Clone(atlas), func(m *wire.Map) bool { return m.Version <= versions[m.Group] })
}

func (g *Gossip) send(to string, lane transport.Lane, message *wire.DirectoryMessage) bool {
	message.RevocationsVersion = g.Revocations.version()
	return g.network.Send(to, lane, transport.KindDirectory, wire.Encode(message))
}

func (g *Gossip) sendVersions(to string, answer bool) {
	g.send(to, transport.LaneDatagram, &wire.DirectoryMessage{Versions: versionsOf(g.cache.Atlas()), Answer: answer})
}

// Receive handles the versions, wants, maps and swaps in a message.
func (g *Gossip) Receive(from string, message *wire.DirectoryMessage) {
	g.receiveRevocations(from, message)
	g.take(message.Maps, message.Patches)
	if message.Swap != 0 {
		g.receiveSwap(from, message)
		return
	}
	atlas := g.cache.Atlas()
	if len(message.Want) > 0 {
		answer := &wire.DirectoryMessage{}
		for _, id := range message.Want {
			if patches := g.cache.since(group.ID(id), message.Bases[id]); patches != nil {
				answer.Patches = append(answer.Patches, patches...)
			} else if m := atlas.Map(group.ID(id)); m != nil {
				answer.Maps = append(answer.Maps, m)
			}
		}
		lane := transport.LaneBulk
		// A second request names no base, so it is answered over TCP.
		if len(answer.Maps) == 0 && answer.SizeVT() <= smallPatches {
			lane = transport.LaneDatagram
		}
		g.send(from, lane, answer)
	}
	if len(message.Versions) == 0 {
		return
	}
	if want, lane := g.missing(atlas, message.Versions); len(want.Want) > 0 {
		g.send(from, lane, want)
	}
	ahead := len(newerThan(atlas, message.Versions)) > 0 || g.Revocations.version() > message.RevocationsVersion
	if ahead && !message.Answer {
		g.sendVersions(from, true)
	}
}

func (g *Gossip) take(maps []*wire.Map, patches []*wire.MapPatch) {
	g.cache.Learn(maps...)
	g.cache.Patch(patches...)
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, m := range maps {
		delete(g.wanted, m.Group)
	}
	for _, patch := range patches {
		if id := patch.Changed.GetGroup(); g.cache.Atlas().Map(group.ID(id)).GetVersion() >= patch.Changed.GetVersion() {
			delete(g.wanted, id)
		}
	}
}

// missing asks for the newer maps that have not just been asked of another site. It asks for patches in a
// datagram, and once that has been tried, for the whole map over TCP.
func (g *Gossip) missing(atlas directory.Atlas, versions map[uint64]uint64) (want *wire.DirectoryMessage, lane transport.Lane) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.heardAt = time.Now()
	want = &wire.DirectoryMessage{Bases: map[uint64]uint64{}}
	for id, version := range versions {
		have := atlas.Map(group.ID(id)).GetVersion()
		asked, tried := g.wanted[id]
		if version <= have || time.Since(asked) < wantGap {
			continue
		}
		g.wanted[id] = time.Now()
		want.Want = append(want.Want, id)
		if tried {
			lane = transport.LaneBulk
		} else {
			want.Bases[id] = have
		}
	}
	return want, lane
}
