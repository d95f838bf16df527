package transport

import (
	"errors"
	"sync"
	"syscall"
	"time"
)

const (
	// A site that answers within narrowSign of a connection's timing out was never out of reach.
	narrowSign = 1500 * time.Millisecond
	// narrowFor is how long small packets are sent before full ones are tried again.
	narrowFor = 10 * time.Minute
	// The payload of a small packet is halved at each sign, down to less than a handshake needs.
	widestNarrow, narrowest = 1024, 512
)

// narrowing notices a path that drops large packets without a word, and goes round the fault by
// sending small ones. Such a path passes handshakes and probes, so nothing else would call it cut.
type narrowing struct {
	mu                 sync.Mutex
	timedOutAt, endsAt time.Time
	bytes              int
}

// ended notes why a connection to the site has ended.
func (n *narrowing) ended(err error) {
	if errors.Is(err, syscall.ETIMEDOUT) {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.timedOutAt = time.Now()
	}
}

// connected notes a new connection to the site, and reports whether that has narrowed the path.
func (n *narrowing) connected() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if time.Since(n.timedOutAt) > narrowSign {
		return false
	}
	if n.bytes = narrowest; time.Now().After(n.endsAt) {
		n.bytes = widestNarrow
	}
	n.timedOutAt, n.endsAt = time.Time{}, time.Now().Add(narrowFor)
	return true
}

// packetBytes is the most that a packet should carry, or 0 for no limit.
func (n *narrowing) packetBytes() int {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.bytes > 0 && time.Now().After(n.endsAt) {
		n.bytes = 0
	}
	return n.bytes
}
