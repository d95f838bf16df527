package mapcache

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/shared/sleep"
	"example.com/kestrel/internal/wire"
)

const (
	// swapTimeout leaves time for a TLS handshake with the far side of the world.
	swapTimeout = 3 * time.Second
	// deafAfter outlasts a neighbour's turn round all of its own.
	deafAfter = 6 * comparePeriod
	// strangerPeriod is how often a node that hears its neighbours asks another site, in case they are all behind.
	strangerPeriod = time.Minute
	// A node that the maps do not list yet asks so many sites at once, since those added with it may not run.
	strangersAtOnce = 8
	// A starting node gives the sites that it asks first settlePatience, and all settleTimeout.
	settlePatience, settleTimeout = 100 * time.Millisecond, 2 * time.Second
)

// swapWithStrangers swaps with sites picked at random: in every period until one has answered and
// while no neighbour is heard, and otherwise seldom.
func (g *Gossip) swapWithStrangers(ctx context.Context) {
	for live := true; live; live = sleep.For(ctx, sleep.ToBeat(comparePeriod)) {
		g.mu.Lock()
		due := time.Since(g.heardAt) >= deafAfter || time.Since(g.swappedAt) >= strangerPeriod
		g.mu.Unlock()
		atlas, count := g.cache.Atlas(), 1
		// The maps lack a retired site too, which has no reason to hurry.
		if own, _ := atlas.Site(g.site); !atlas.Complete() || own == nil && directory.Home(atlas.Root(), g.site) == nil {
			count = strangersAtOnce
		} else if !due {
			continue
		}
		var swaps sync.WaitGroup
		for _, site := range g.strangers(count, "") {
			swaps.Go(func() { g.Swap(ctx, site) })
		}
		swaps.Wait()
	}
}

// strangers picks up to so many other sites that have ever run, of one region if it is named.
func (g *Gossip) strangers(count int, region string) (sites []string) {
	for site := range g.topology().Sites() {
		if site.Name != g.site && !site.Awaited && (region == "" || site.Region == region) {
			sites = append(sites, site.Name)
		}
	}
	rand.Shuffle(len(sites), func(i, j int) { sites[i], sites[j] = sites[j], sites[i] })
	return sites[:min(count, len(sites))]
}

// Settle brings a starting node's maps up to date: from a site that is settled itself or, if none
// answers at once, from most of the root's voters. It needs neither, and gives up after settleTimeout.
func (g *Gossip) Settle(ctx context.Context, rootVoters []string) {
	ctx, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	near := append(g.strangers(2, g.topology().RegionOf(g.site)), g.strangers(2, "")...)
	type outcome struct{ settled, ofRoot bool }
	answers := make(chan outcome, len(near)+len(rootVoters))
	ask := func(sites []string, root bool) {
		for _, site := range sites {
			go func() {
				answer := g.ask(ctx, site, &wire.DirectoryMessage{})
				answers <- outcome{answer.GetSettled(), answer != nil && root}
			}()
		}
	}
	ask(near, false)
	for roots, widen := 0, time.After(settlePatience); ; {
		select {
		case <-ctx.Done():
			return
		case <-widen:
			ask(rootVoters, true)
		case answer := <-answers:
			if answer.ofRoot {
				roots++
			}
			if answer.settled || 2*roots > len(rootVoters) {
				g.mu.Lock()
				defer g.mu.Unlock()
				g.settledAt = time.Time{}
				return
			}
		}
	}
}

// Reached reports whether the node has swapped maps with any site since it started.
func (g *Gossip) Reached() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return !g.swappedAt.IsZero()
}

// Swap takes a site's newer maps over TCP and gives it the rest. It reports whether the site answered.
func (g *Gossip) Swap(ctx context.Context, site string) bool { return g.swap(ctx, site, false) }

// swap is Swap. With save, the site's answer also says that it has this node's maps on its disk.
func (g *Gossip) swap(ctx context.Context, site string, save bool) bool {
	answer := g.ask(ctx, site, &wire.DirectoryMessage{})
	if answer == nil {
		return false
	}
	if lacking := newerThan(g.cache.Atlas(), answer.Versions); len(lacking) > 0 || save {
		return g.ask(ctx, site, &wire.DirectoryMessage{Maps: lacking, Save: save}) != nil || !save
	}
	return true
}

// ask returns a site's answer, whose maps are in the cache by then, or nil. Both travel on one lane,
// so the site need not know this node's address.
func (g *Gossip) ask(ctx context.Context, site string, question *wire.DirectoryMessage) *wire.DirectoryMessage {
	question.Swap, question.Versions = rand.Uint64()|1, versionsOf(g.cache.Atlas())
	answers := make(chan *wire.DirectoryMessage, 1)
	g.mu.Lock()
	g.swaps[question.Swap] = answers
	g.mu.Unlock()
	defer func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		delete(g.swaps, question.Swap)
	}()
	if g.send(site, transport.LaneRequest, question) {
		select {
		case answer := <-answers:
			return answer
		case <-ctx.Done():
		case <-time.After(swapTimeout):
		}
	}
	return nil
}

func (g *Gossip) receiveSwap(from string, message *wire.DirectoryMessage) {
	reply := func() {
		g.mu.Lock()
		settled := time.Now().After(g.settledAt)
		g.mu.Unlock()
		atlas := g.cache.Atlas()
		g.send(from, transport.LaneRequest, &wire.DirectoryMessage{
			Swap: message.Swap, Answer: true, Settled: settled, Versions: versionsOf(atlas), Maps: newerThan(atlas, message.Versions),
			Revocations: g.Revocations.beyond(message.RevocationsVersion),
		})
	}
	switch {
	case message.Answer:
		g.mu.Lock()
		defer g.mu.Unlock()
		if answers := g.swaps[message.Swap]; answers != nil {
			answers <- message
			delete(g.swaps, message.Swap)
		}
		if from != g.site {
			g.swappedAt = time.Now()
		}
	case message.Save:
		go func() {
			if g.cache.Save() == nil {
				reply()
			}
		}()
	default:
		reply()
	}
}
