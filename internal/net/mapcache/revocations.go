package mapcache

import (
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/net/pki"
	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/wire"
)

// offersWaiting is how many sites' lists may wait to be checked. More are dropped, and asked for again.
const offersWaiting = 4

// Revocations travel like a map: their version goes with the maps' versions, and the lists to a site that is behind.
// No quorum decides them, since the authority has signed them.
type Revocations struct {
	// Offers brings the lists that other sites have sent, which nobody has checked.
	Offers <-chan []byte

	offers chan<- []byte
	own    atomic.Pointer[pki.Revocations]
	news   chan struct{}
	// wantedAt is when the node last asked for lists. The gossip's lock guards it.
	wantedAt time.Time
}

func newRevocations() *Revocations {
	offers := make(chan []byte, offersWaiting)
	r := &Revocations{Offers: offers, offers: offers, news: make(chan struct{}, 1)}
	r.own.Store(&pki.Revocations{})
	return r
}

// Spread sets what the node passes on, and tells its neighbours if that is news.
func (r *Revocations) Spread(own *pki.Revocations) {
	if r.own.Swap(own).Version != own.Version {
		select {
		case r.news <- struct{}{}:
		default:
		}
	}
}

func (r *Revocations) version() uint64 { return r.own.Load().Version }

// beyond returns the lists if a site with some version may lack any.
func (r *Revocations) beyond(version uint64) []byte {
	if own := r.own.Load(); own.Version > version {
		return own.Encoded
	}
	return nil
}

// receiveRevocations handles that part of any message. A swap's answer brings the lists unasked.
func (g *Gossip) receiveRevocations(from string, message *wire.DirectoryMessage) {
	r := g.Revocations
	switch {
	case len(message.Revocations) > 0:
		select {
		case r.offers <- message.Revocations:
		default:
		}
	case message.WantRevocations:
		g.send(from, transport.LaneBulk, &wire.DirectoryMessage{Revocations: r.beyond(message.RevocationsVersion)})
	case message.RevocationsVersion > r.version() && g.mayWantRevocations():
		g.send(from, transport.LaneBulk, &wire.DirectoryMessage{WantRevocations: true})
	}
}

// mayWantRevocations gives the site that was last asked time to answer.
func (g *Gossip) mayWantRevocations() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if time.Since(g.Revocations.wantedAt) < wantGap {
		return false
	}
	g.Revocations.wantedAt = time.Now()
	return true
}
