// Package standing tells a standing queue from a lost packet or one slow step, by the least of
// recent delays. Times are readings of one monotonic clock.
package standing

import "time"

const (
	// A delay counts once everything has had it for this long.
	Stands = 250 * time.Millisecond
	// The quickest time is forgotten after one or two of these, in case the path has changed.
	QuickestLasts = 10 * time.Second
)

// least is the least of the durations that were seen in the last one or two periods.
type least struct {
	latest, earlier, renewAt time.Duration
}

func (l *least) observe(seen, period, now time.Duration) time.Duration {
	if l.renewAt == 0 {
		l.latest = seen
	}
	if now >= l.renewAt {
		l.earlier, l.latest, l.renewAt = l.latest, seen, now+period
	}
	l.latest = min(l.latest, seen)
	return min(l.latest, l.earlier)
}

// Path is one way that requests take.
type Path struct{ quickest least }

// Delay takes a request's time, and returns how much longer that was than the path's quickest.
func (p *Path) Delay(took, now time.Duration) time.Duration {
	return took - p.quickest.observe(took, QuickestLasts, now)
}

// Queue is the delays of requests on one path or several.
type Queue struct{ delay least }

// Observe takes a request's delay, and returns the delay that stands.
func (q *Queue) Observe(delay, now time.Duration) time.Duration {
	return q.delay.observe(delay, Stands, now)
}
