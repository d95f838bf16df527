package route

import (
	"math"
	"time"
)

const (
	// A group's lag halves in this time, and counts for no more than maxLag.
	lagHalfLife = 2 * time.Second
	maxLag      = 1500 * time.Millisecond
	// An answer that takes this much longer than the quickest is ordinary, on a link that loses packets too.
	ordinaryLag = 100 * time.Millisecond
)

// lag is how much longer than usual a group's answers have been taking. Every timeout grows with
// it, because a caller that takes a slow group for a dead one adds pings, handshakes and copies of
// its commands to the load that made it slow. A group that fails suddenly has no lag.
type lag struct {
	worst  time.Duration
	seenAt time.Time
}

func (l *lag) observe(excess time.Duration, now time.Time) {
	if excess = min(excess-ordinaryLag, maxLag); excess > l.at(now) {
		l.worst, l.seenAt = excess, now
	}
}

func (l *lag) at(now time.Time) time.Duration {
	if l.worst == 0 {
		return 0
	}
	return time.Duration(float64(l.worst) * math.Exp2(-float64(now.Sub(l.seenAt))/float64(lagHalfLife)))
}

// patience is what a caller adds to each wait for the group.
func (l *lag) patience(now time.Time) time.Duration { return 3 * l.at(now) }
