package pipeline

import (
	"slices"
	"time"

	"example.com/kestrel/internal/shared/beat"
)

const (
	// Writes that take this much longer than the quickest are ordinary: a leader gathers them for a while.
	ordinaryDelay = 20 * time.Millisecond
	// One part in gapShare of any further delay is left between messages, up to maxGap.
	gapShare = 2
	maxGap   = 300 * time.Millisecond
	// This weight is worth a message of its own, and so is a write with less time left than urgentWithin.
	fullWeight   = 64 << 10
	urgentWithin = 2 * time.Second
	// The quickest write is forgotten after one or two of these, in case the cell's leader has moved.
	quickestLasts = 10 * time.Second
)

// quickest is the least time that a lane's writes have lately taken. It is zero before the first.
type quickest struct {
	latest, earlier time.Duration
	renewAt         time.Time
}

func (q *quickest) observe(took time.Duration, now time.Time) {
	if q.renewAt.IsZero() {
		q.latest = took
	}
	if now.After(q.renewAt) {
		q.earlier, q.latest, q.renewAt = q.latest, took, now.Add(quickestLasts)
	}
	q.latest = min(q.latest, took)
}

// pacedUntil gathers routine writes into fewer messages while the answers are slow. A message costs
// every process on its way far more than a write does, so this lets a starved fleet catch up.
// It takes the times at which the oldest and the newest message in flight left.
func (l *lane[T]) pacedUntil(oldest, newest time.Time) time.Time {
	delay := newest.Sub(oldest) - min(l.quickest.latest, l.quickest.earlier) - ordinaryDelay
	if delay <= 0 || l.quickest.renewAt.IsZero() || !l.canWait(newest) {
		return newest
	}
	return newest.Add(min(delay/gapShare, maxGap))
}

// canWait reports whether the waiting operations may be gathered with later ones.
func (l *lane[T]) canWait(from time.Time) bool {
	urgent := func(o *Operation[T]) bool { return !o.routine() || o.Deadline.Sub(from) < urgentWithin }
	return l.waitingWeight < fullWeight && !slices.ContainsFunc(l.waiting, urgent)
}

// Follow takes the beat that came with the answer to a write, for the later writes of its home.
func (o *Operation[T]) Follow(asked beat.Writes) {
	if len(o.Places) > 0 {
		o.lane.beat = beat.Writes{At: asked.At, Period: min(asked.Period, beat.Widest)}
	}
}

// nextBeat is the beat on which the waiting operations should leave, or zero if they wait for none.
func (l *lane[T]) nextBeat() time.Time {
	since := l.waiting[0].submittedAt
	if l.beat.Period == 0 || since.After(l.sharedUntil) || !l.canWait(since) {
		return time.Time{}
	}
	return l.beat.Next(since)
}

// HeldUntil is when an operation that has just been submitted will leave, if its lane keeps to a beat and has credit.
// Otherwise it is zero. The operation gives no reason to call Take before then.
func (o *Operation[T]) HeldUntil() time.Time {
	if o.lane.beat.Period == 0 {
		return time.Time{}
	}
	if at, open := o.lane.dueAt(); open {
		return at
	}
	return time.Time{}
}
