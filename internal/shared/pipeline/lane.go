package pipeline

import (
	"cmp"
	"slices"
	"time"

	"example.com/kestrel/internal/shared/beat"
	"example.com/kestrel/internal/shared/limits"
)

const (
	// firstCredit is what an idle lane may send at once of routine writes. Other operations have burstCredit
	// of their own, so that an heir's first writes wait for no answer.
	firstCredit = 1 << 20
	burstCredit = 8 << 20
	// standingWait is the longest that a write waits in a lane that is overloaded.
	standingWait = 2 * time.Second
	// Past maxIdleLanes, a lane is forgotten as soon as it is idle.
	maxIdleLanes = 1024
)

// lane is the operations for one home.
type lane[T any] struct {
	home       string
	unfinished int
	// waiting is in order, and may hold operations that have ended. Listed says that the pipeline knows of it.
	waiting       []*Operation[T]
	waitingWeight int
	listed        bool
	restUntil     time.Time
	// standing is what waited when the oldest had first waited for standingWait, or zero.
	standing   int
	overloaded bool
	refusedAt  time.Time
	// weight is that of the routine writes in flight, and burst that of the other operations.
	weight, burst, credit int
	// messages runs from the oldest that is unanswered, whose number is oldest. Open counts the unanswered.
	messages []message
	oldest   uint64
	open     int
	quickest quickest
	// Routine writes keep to the beat until sharedUntil.
	beat        beat.Writes
	sharedUntil time.Time
}

type message struct {
	sentAt     time.Time
	unanswered int
}

func (p *Pipeline[T]) laneOf(home string) *lane[T] {
	l := p.lanes[home]
	if l == nil {
		if l = (&lane[T]{home: home, credit: firstCredit}); p.lanes == nil {
			p.lanes = map[string]*lane[T]{}
		}
		p.lanes[home] = l
	}
	return l
}

// leave notes that one of a lane's operations has ended.
func (p *Pipeline[T]) leave(l *lane[T]) {
	if l.unfinished--; l.unfinished > 0 {
		return
	}
	if l.credit = firstCredit; len(p.lanes) > maxIdleLanes {
		delete(p.lanes, l.home)
	}
}

// enqueue puts an operation in its place in its lane.
func (p *Pipeline[T]) enqueue(o *Operation[T]) {
	l, at := o.lane, len(o.lane.waiting)
	if at > 0 && l.waiting[at-1].order > o.order {
		at, _ = slices.BinarySearchFunc(l.waiting, o, byOrder)
	}
	l.waiting, l.waitingWeight = slices.Insert(l.waiting, at, o), l.waitingWeight+o.weight()
	p.list(l)
}

func (p *Pipeline[T]) list(l *lane[T]) {
	if !l.listed {
		l.listed, p.ready = true, append(p.ready, l)
	}
}

// unlist reports whether the lane should leave the list of those in which operations wait.
func (l *lane[T]) unlist() bool {
	if l.listed = len(l.waiting) > 0; !l.listed {
		l.standing, l.overloaded = 0, false
	}
	return !l.listed
}

func (l *lane[T]) pop() {
	l.waitingWeight -= l.waiting[0].weight()
	if l.waiting[0] = nil; len(l.waiting) == 1 {
		l.waiting = l.waiting[:0]
	} else {
		l.waiting = l.waiting[1:]
	}
}

func (l *lane[T]) drop(gone func(*Operation[T]) bool) {
	l.waiting = slices.DeleteFunc(l.waiting, func(o *Operation[T]) bool {
		if !gone(o) {
			return false
		}
		l.waitingWeight -= o.weight()
		return true
	})
}

// judge takes a lane for overloaded, until it is empty, once a backlog that has stood goes on growing.
// The backlog of one large burst shrinks, and that of callers who wait for their answers is level.
func (l *lane[T]) judge(now time.Time, overflowed bool) {
	if now.Sub(l.waiting[0].submittedAt) <= standingWait {
		l.standing = 0
		return
	}
	l.standing = cmp.Or(l.standing, l.waitingWeight)
	l.overloaded = l.overloaded || l.waitingWeight > l.standing+burstCredit || overflowed && l.waitingWeight > l.credit
	// A slow lane takes too long to gather that much. Its writes would each wait for most of their time, and then be refused.
	outgrown := l.waitingWeight > 2*l.standing && l.waitingWeight > l.credit
	l.overloaded = l.overloaded || outgrown && now.Sub(l.waiting[0].submittedAt) > limits.RequestTimeout/2
}

// sheds reports whether the oldest waiting operation should be refused. An overloaded lane keeps its
// backlog short, so that the overload ends with its cause. It spares a lease's first write.
func (l *lane[T]) sheds(o *Operation[T], now time.Time) bool {
	if len(o.Places) == 0 {
		return false
	}
	return l.overloaded && o.routine() && now.Sub(o.submittedAt) > standingWait ||
		l.waitingWeight > l.credit && limits.Hopeless(o.submittedAt, o.Deadline, now)
}

// refuses reports whether a routine write would only wait to be shed. One answer may empty a backlog so short, which
// does not end the overload.
func (l *lane[T]) refuses(now time.Time) bool {
	if l.waitingWeight <= l.credit || !l.overloaded && now.Sub(l.refusedAt) > standingWait {
		return false
	}
	l.refusedAt = now
	return true
}

// dueAt is when the lane's operations should leave, if it has credit for them.
func (l *lane[T]) dueAt() (at time.Time, open bool) {
	if l.open > 0 && l.waitingWeight < messageWeight {
		oldest, newest := l.messages[0].sentAt, l.messages[len(l.messages)-1].sentAt
		at = limits.NextMessageAt(l.open, oldest, newest)
		if paced := l.pacedUntil(oldest, newest); paced.After(at) {
			at = paced
		}
	}
	if next := l.nextBeat(); next.After(at) {
		at = next
	}
	if at.Before(l.restUntil) {
		at = l.restUntil
	}
	return at, l.allows(l.waiting[0], 0)
}

// allows reports whether an operation has credit, if so much of what is in flight is not counted.
func (l *lane[T]) allows(o *Operation[T], forgiven int) bool {
	if o.routine() {
		return l.weight-forgiven < l.credit
	}
	return l.burst-forgiven < max(l.credit, burstCredit)
}

// count adds an operation to those in flight, or with a sign of -1 takes it away.
func (l *lane[T]) count(o *Operation[T], sign int) {
	if o.routine() {
		l.weight += sign * o.weight()
	} else {
		l.burst += sign * o.weight()
	}
}

// launch counts an operation as in flight, and returns the number of its message.
func (l *lane[T]) launch(o *Operation[T], now time.Time, newMessage bool) uint64 {
	if l.count(o, 1); newMessage {
		l.messages = append(l.messages, message{sentAt: now})
		l.open++
	}
	l.messages[len(l.messages)-1].unanswered++
	return l.oldest + uint64(len(l.messages)-1)
}

func (l *lane[T]) land(o *Operation[T]) {
	m := &l.messages[o.message-l.oldest]
	l.count(o, -1)
	if m.unanswered--; m.unanswered > 0 {
		return
	}
	answered := 0
	for answered < len(l.messages) && l.messages[answered].unanswered == 0 {
		answered++
	}
	l.messages, l.oldest, l.open = slices.Delete(l.messages, 0, answered), l.oldest+uint64(answered), l.open-1
}
