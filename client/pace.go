package client

import (
	"slices"
	"time"
)

const (
	// Writes that take this much longer than the quickest are ordinary: a leader gathers them for a while.
	ordinaryDelay = 10 * time.Millisecond
	// The gap between messages is this many times any further delay, up to maxGap.
	gapPerDelay = 10
	maxGap      = 400 * time.Millisecond
	// This many operations, or bytes, are worth a message of their own.
	fullOperations = 32
	fullBytes      = 64 << 10
	// The quickest write is forgotten after one or two of these, in case the cell's leader has moved.
	quickestLasts = 10 * time.Second
)

// quickest is the least time that a write to one cell has recently taken.
type quickest struct {
	latest, earlier time.Duration
	renewAt         time.Time
}

// delay takes a write's time, and returns how much of it was spent in queues.
func (q *quickest) delay(took time.Duration, now time.Time) time.Duration {
	if q.renewAt.IsZero() {
		q.latest = took
	}
	if now.After(q.renewAt) {
		q.earlier, q.latest, q.renewAt = q.latest, took, now.Add(quickestLasts)
	}
	q.latest = min(q.latest, took)
	return took - min(q.latest, q.earlier)
}

// pace gathers operations into fewer messages while the service is slow. A message costs every
// process on its way far more than an operation does, so this lets an overloaded one catch up.
// It goes by the least delay of the last few messages: a lost packet or one slow cell is no queue.
type pace struct {
	delays [3]time.Duration
	// answered is when the message of the first delay was sent, and sentAt when the latest was.
	answered, sentAt time.Time
}

func (p *pace) observe(sentAt time.Time, delay time.Duration) {
	if sentAt.Equal(p.answered) {
		p.delays[0] = min(p.delays[0], delay)
		return
	}
	copy(p.delays[1:], p.delays[:])
	p.delays[0], p.answered = delay, sentAt
}

// hold is how much longer the waiting operations should wait. With nothing in flight they never do.
func (p *pipeline) hold(now time.Time) time.Duration {
	gap := min(gapPerDelay*(slices.Min(p.pace.delays[:])-ordinaryDelay), maxGap)
	if gap <= 0 || len(p.sent) == 0 || len(p.waiting) == 0 || len(p.waiting) >= fullOperations {
		return 0
	}
	size := 0
	for _, o := range p.waiting {
		size += o.bytes
	}
	if size >= fullBytes {
		return 0
	}
	return p.pace.sentAt.Add(gap).Sub(now)
}
