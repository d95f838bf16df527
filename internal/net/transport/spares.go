package transport

import (
	"math"
	"time"

	"example.com/kestrel/internal/net/socket"
)

// At a loss, TCP cuts its window to what is in flight, and restores it only once nothing is left to repair. With 1% loss
// that is never while a burst lasts. So a burst that began with 300 KB takes four round trips to send 4 MB, however warm
// its connection was. But no connection learns of a loss within a round trip. A burst therefore moves on to a spare, whose
// window is whole, as the last one begins to repair. Most repairs are over before that one's next turn.

const (
	// spareCount lanes begin at LaneSpare.
	spareCount = 3
	// Each is padded with one part in spareShare of what the log's connection is, if that is leastSpared or more.
	spareShare  = 2
	leastSpared = 1 << 20
	// They are kept for this long after the node has last had a lossy path.
	sparesLast = 10 * time.Minute
)

func (p *peer) spares() []link { return p.links[LaneSpare:] }

// needsSpares reports whether a burst to a site would likely meet losses on a long path. A connection that waits for one is idle,
// and so learns of none. The node's others speak for it.
func (t *Transport) needsSpares(p *peer, bytes int) bool {
	if at := t.lossyAt.Load(); at == nil || time.Since(*at) > sparesLast {
		return false
	}
	log := &p.links[LaneLog]
	log.mu.Lock()
	defer log.mu.Unlock()
	return log.current != nil && min(bytes, log.current.padded) >= leastSpared && log.warming == 0
}

// warmSpares opens the spares, and keeps them open for as long as it is called.
func (p *peer) warmSpares(bytes int) {
	for i := range p.spares() {
		spare := &p.spares()[i]
		spare.warm(bytes / spareShare)
		spare.stir()
	}
}

// stir sends a byte of padding, so that neither end closes the connection as idle.
func (l *link) stir() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.padding = max(l.padding, 1)
	l.advance()
}

// quickest is the first spare that can send at once, or else the link that has the least to send for its window.
func (p *peer) quickest() *link {
	log := &p.links[LaneLog]
	best, least := log, math.Inf(1)
	for i := range p.spares() {
		spare := &p.spares()[i]
		windows, repairing := spare.backlog()
		if windows < 1 && !repairing {
			return spare
		}
		if windows < least {
			best, least = spare, windows
		}
	}
	if best == log {
		return log
	}
	if windows, _ := log.backlog(); windows < least {
		return log
	}
	return best
}

// backlog is how many of its windows the link has yet to deliver. That is infinite if it has no connection that works.
func (l *link) backlog() (windows float64, repairing bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.current == nil {
		return math.Inf(1), false
	}
	seen := socket.ReadProgress(l.current.socket.TCPConn)
	if seen.TimedOut || seen.Window == 0 {
		return math.Inf(1), false
	}
	return float64(int64(l.bytes)+seen.Written-seen.Acknowledged) / float64(seen.Window), seen.Repairing
}
