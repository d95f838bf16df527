package client

import "time"

const (
	// Writes that take this much longer than the quickest are ordinary: a leader gathers them for a while.
	ordinaryDelay = 10 * time.Millisecond
	// A delay counts once every write has had it for this long.
	queueStands = 250 * time.Millisecond
	// The gap between messages is this many times any further delay, up to maxGap.
	gapPerDelay = 10
	maxGap      = 400 * time.Millisecond
	// This many operations, or bytes, are worth a message of their own.
	fullOperations = 32
	fullBytes      = 64 << 10
	// An operation with less time left than this is never held.
	urgentWithin = 2 * time.Second
	// The quickest write is forgotten after one or two of these, in case the cell's leader has moved.
	quickestLasts = 10 * time.Second
)

// least is the least of the durations that were seen in the last one or two periods.
type least struct {
	latest, earlier time.Duration
	renewAt         time.Time
}

func (l *least) observe(seen, period time.Duration, now time.Time) time.Duration {
	if l.renewAt.IsZero() {
		l.latest = seen
	}
	if now.After(l.renewAt) {
		l.earlier, l.latest, l.renewAt = l.latest, seen, now.Add(period)
	}
	l.latest = min(l.latest, seen)
	return min(l.latest, l.earlier)
}

// pace gathers operations into fewer messages while the service is slow. A message costs every
// process on its way far more than an operation does, so this lets an overloaded one catch up.
// It goes by the least recent delay, because a lost packet or one slow cell is no standing queue.
type pace struct {
	delay  least
	gap    time.Duration
	sentAt time.Time
}

// observe takes a write's time, and the quickest that its cell has been.
func (p *pace) observe(took time.Duration, quickest *least, now time.Time) {
	delay := p.delay.observe(took-quickest.observe(took, quickestLasts, now), queueStands, now)
	p.gap = min(gapPerDelay*(delay-ordinaryDelay), maxGap)
}

// hold is how much longer the waiting operations should wait. With nothing in flight they never do.
func (p *pipeline) hold(now time.Time) time.Duration {
	if p.pace.gap <= 0 || len(p.sent) == 0 || len(p.waiting) == 0 || len(p.waiting) >= fullOperations {
		return 0
	}
	size := 0
	for _, o := range p.waiting {
		if size += o.bytes; size >= fullBytes || o.deadline.Sub(now) < urgentWithin {
			return 0
		}
	}
	return p.pace.sentAt.Add(p.pace.gap).Sub(now)
}
