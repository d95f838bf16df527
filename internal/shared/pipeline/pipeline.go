// Package pipeline decides what a session sends its node, in what order, and what it sends again.
// It is a pure core: the client library and the simulator give it the time and do its I/O.
//
// Operations wait in one lane for each home, in order. A lane has no more unanswered than the credit
// that the node last gave it, so a slow or dead cell holds up only its own homes, and what waits
// leaves in few messages. An operation is repeated under one ID until it has a definite outcome or
// its deadline passes, but only after a refusal or a broken link, never because it is late.
package pipeline

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/shared/beat"
	"example.com/kestrel/internal/shared/limits"
)

const (
	// A pipeline is full once it has this many operations, or bytes, unfinished.
	maxUnfinished      = 1 << 16
	maxUnfinishedBytes = 256 << 20
	// messageWeight is where a message to the node is cut; a larger operation goes alone.
	messageWeight = 384 << 10
	// answerTime is kept back from the node's time limit, so that its refusal arrives in time.
	answerTime = 300 * time.Millisecond
	// RetryPause is how long a lane rests before it repeats an operation.
	RetryPause = 50 * time.Millisecond
)

// Operation is one request of a session. Its exported fields are set before Submit.
type Operation[T any] struct {
	Request T
	// Home names the operation's lane. Those that give leases up take the home's [Urgent] one.
	Home     string
	Bytes    int
	Deadline time.Time
	// Once forbids a second attempt.
	Once bool
	// Inherited says that this is the first write of a record that the session did not ask for, and about as large as
	// the value that it replaces. The session's capacity bounds those, so they do not fill the pipeline.
	Inherited bool
	// Places has, for a write, one entry for each of its leases. Submit sets the sequences.
	Places []Place[T]

	// order is the operation's place among all that the session has made.
	order       uint64
	submittedAt time.Time
	lane        *lane[T]
	// These describe the last attempt. It is in flight unless tag is zero.
	link         Link
	tag, message uint64
	last         bool
	// uncertain is set once an attempt has ended without a definite answer.
	uncertain, ended bool
}

// Urgent names a second lane of a home, whose operations wait behind no write, and for no other home.
func Urgent(home string) string { return home + "/" }

// Uncertain reports whether an attempt that had no definite answer may apply.
func (o *Operation[T]) Uncertain() bool { return o.uncertain }

// Ended reports whether End has been called for the operation.
func (o *Operation[T]) Ended() bool { return o.ended }

func (o *Operation[T]) weight() int { return o.Bytes + limits.OperationWeight }

// routine reports whether the operation is a write, and not a lease's first.
func (o *Operation[T]) routine() bool { return len(o.Places) > 0 && o.Places[0].Sequence > 1 }

func byOrder[T any](a, b *Operation[T]) int { return cmp.Compare(a.order, b.order) }

// Link numbers a session's connections to nodes, from one.
type Link uint64

// Attempt is what goes in the message besides the request itself.
type Attempt struct {
	Tag     uint64
	Timeout time.Duration
	// Retry says that an earlier attempt may have applied, and Last that this one uses up the time.
	Retry, Last bool
}

// Pipeline holds a session's unfinished operations. Its zero value is ready for use.
type Pipeline[T any] struct {
	lanes map[string]*lane[T]
	// ready lists the lanes in which operations wait, the next to be served first.
	ready   []*lane[T]
	sent    map[uint64]*Operation[T]
	counter uint64
	// answers counts the node's verdicts, and awaited says that an attempt has left since the last or still waited then.
	answers uint64
	awaited bool
	// launchedAt is when the last attempt left.
	launchedAt time.Time
	// credited is the last link on which credit came. Its node lets a write go on past a failed one.
	credited Link

	unfinished, unfinishedBytes int
	// overflowed says that a write has found the pipeline full since the last call of Shed.
	overflowed bool
}

// Full reports whether a write of some size should be refused at once.
func (p *Pipeline[T]) Full(bytes int) bool {
	full := p.unfinished >= maxUnfinished || p.unfinishedBytes+bytes > maxUnfinishedBytes
	p.overflowed = p.overflowed || full
	return full
}

// Overloaded reports whether a routine write of a home should be refused at once, since it could not be served in time.
func (p *Pipeline[T]) Overloaded(home string, now time.Time) bool {
	l := p.lanes[home]
	return l != nil && l.refuses(now)
}

// count adds an operation to the unfinished ones, or with a sign of -1 takes it away.
func (p *Pipeline[T]) count(o *Operation[T], sign int) {
	if !o.Inherited {
		p.unfinished += sign
		p.unfinishedBytes += sign * o.Bytes
	}
}

// Waiting reports whether any operation has yet to be sent.
func (p *Pipeline[T]) Waiting() bool { return len(p.ready) > 0 }

// Progress counts the answers so far. It also says whether one has been awaited since the last, and whether one still is.
func (p *Pipeline[T]) Progress() (answers uint64, awaited, inFlight bool) {
	return p.answers, p.awaited, len(p.sent) > 0
}

// LaunchedAt is when the last attempt left.
func (p *Pipeline[T]) LaunchedAt() time.Time { return p.launchedAt }

// Submit adds an operation, behind the others of its home and of its leases.
func (p *Pipeline[T]) Submit(o *Operation[T], now time.Time) {
	p.counter++
	o.order, o.submittedAt, o.lane = p.counter, now, p.laneOf(o.Home)
	if o.lane.unfinished > 0 {
		o.lane.sharedUntil = now.Add(beat.SharedFor)
	}
	o.lane.unfinished++
	p.count(o, 1)
	for i := range o.Places {
		o.Places[i].join(o)
	}
	p.enqueue(o)
}

// Shed returns the writes that have waited too long to be worth their credit. The caller must End
// them, and then Take at the same time.
func (p *Pipeline[T]) Shed(now time.Time) (shed []*Operation[T]) {
	for _, l := range p.ready {
		for l.judge(now, p.overflowed); len(l.waiting) > 0 && (l.waiting[0].ended || l.sheds(l.waiting[0], now)); l.pop() {
			if !l.waiting[0].ended {
				shed = append(shed, l.waiting[0])
			}
		}
	}
	p.overflowed = false
	p.ready = slices.DeleteFunc(p.ready, (*lane[T]).unlist)
	return shed
}

// Take calls send for each operation of the next message on a link. If operations are only being
// gathered, it returns when to try again.
func (p *Pipeline[T]) Take(link Link, now time.Time, send func(*Operation[T], Attempt)) (again time.Time) {
	due := false
	for _, l := range p.ready {
		if at, open := l.dueAt(); open && !now.Before(at) {
			due = true
		} else if open && (again.IsZero() || at.Before(again)) {
			again = at
		}
	}
	if !due {
		return again
	}
	// Lanes that are gathering go too, since the message is paid for.
	weightLeft, served := messageWeight, 0
	for _, l := range p.ready {
		if weightLeft <= 0 {
			break
		}
		served++
		if now.Before(l.restUntil) {
			continue
		}
		// A message that begins with credit may end beyond it, or small ones would breed small ones.
		for taken := 0; len(l.waiting) > 0; l.pop() {
			o := l.waiting[0]
			if o.ended {
				continue
			}
			if !l.allows(o, min(taken, l.credit/2)) {
				break
			}
			if weightLeft < messageWeight && o.weight() > weightLeft {
				weightLeft = 0
				break
			}
			send(o, p.launch(o, link, now, taken == 0))
			weightLeft, taken = weightLeft-o.weight(), taken+o.weight()
		}
	}
	p.ready = append(p.ready, p.ready[:served]...)
	p.ready = slices.DeleteFunc(slices.Delete(p.ready, 0, served), (*lane[T]).unlist)
	return time.Time{}
}

func (p *Pipeline[T]) launch(o *Operation[T], link Link, now time.Time, newMessage bool) Attempt {
	left := o.Deadline.Sub(now)
	p.counter++
	o.link, o.tag, o.last, o.message = link, p.counter, left <= limits.RequestTimeout, o.lane.launch(o, now, newMessage)
	if p.sent == nil {
		p.sent = map[uint64]*Operation[T]{}
	}
	p.sent[o.tag], p.awaited, p.launchedAt = o, true, now
	return Attempt{Tag: o.tag, Timeout: min(max(left-answerTime, left/2), limits.RequestTimeout), Retry: o.uncertain, Last: o.last}
}

// land stops waiting for the attempt in flight, and reports whether there was one.
func (p *Pipeline[T]) land(o *Operation[T]) bool {
	if o.tag == 0 {
		return false
	}
	delete(p.sent, o.tag)
	o.tag = 0
	o.lane.land(o)
	return true
}

// Verdict is what a node says of one attempt.
type Verdict uint8

// The verdicts.
const (
	// Unanswered stands for none: the caller has given up.
	Unanswered Verdict = iota
	// Decided is the cell's own word on the operation, for or against, from its receipt if need be.
	Decided
	// Rejected is any other failure that another attempt would meet too.
	Rejected
	// Refused speaks of this attempt only, and NoSession of this link.
	Refused
	NoSession
	// Unknown says that the attempt may apply, and Lost that it or an earlier one may have but none will.
	Unknown
	Lost
)

// Answer takes the node's verdict on an attempt, and its credit if it gave any. It returns the
// operation if that is over, and the caller must then End it.
func (p *Pipeline[T]) Answer(tag uint64, verdict Verdict, credit int, now time.Time) *Operation[T] {
	o := p.sent[tag]
	if p.answers, p.awaited = p.answers+1, len(p.sent) > 1 || o == nil && len(p.sent) > 0; o == nil {
		return nil
	}
	if l := o.lane; verdict == Decided && len(o.Places) > 0 {
		l.quickest.observe(now.Sub(l.messages[o.message-l.oldest].sentAt), now)
	}
	if p.land(o); credit > 0 {
		o.lane.credit, p.credited = credit, o.link
	} else if verdict == Decided && o.routine() {
		// A node of 0.3.0 names no credit.
		o.lane.credit = burstCredit
	}
	o.uncertain = verdict == Unknown || verdict == Lost || o.uncertain && verdict != Decided
	again := verdict == NoSession || verdict == Unknown || verdict == Refused && o.uncertain
	if !again || o.Once || o.Deadline.Sub(now) <= 2*answerTime {
		return o
	}
	o.lane.restUntil = now.Add(RetryPause)
	p.enqueue(o)
	return nil
}

// Break sends again, in order, what was in flight on a link. It returns the operations that may not
// be repeated, which the caller must End.
func (p *Pipeline[T]) Break(link Link) (failed []*Operation[T]) {
	for _, o := range slices.Backward(slices.SortedFunc(maps.Values(p.sent), byOrder)) {
		if o.link != link {
			continue
		}
		p.land(o)
		if o.uncertain = true; o.Once {
			failed = append(failed, o)
		} else {
			o.lane.waiting, o.lane.waitingWeight = append(o.lane.waiting, o), o.lane.waitingWeight+o.weight()
			p.list(o.lane)
		}
	}
	for _, l := range p.ready {
		slices.SortFunc(l.waiting, byOrder)
	}
	return failed
}

// End finishes an operation, with the verdict that it had if any.
func (p *Pipeline[T]) End(o *Operation[T], verdict Verdict) {
	inFlight := p.land(o)
	o.ended, o.uncertain = true, o.uncertain || inFlight
	p.count(o, -1)
	p.leave(o.lane)
	// The next write waits at its node for this one, whose sequence the cell may never reach. It is
	// sent again without it, unless that node knows to go on.
	passed := o.last && o.link == p.credited && (inFlight || verdict == Refused || verdict == Unknown)
	for _, place := range o.Places {
		next := place.leave(o)
		if next != nil && verdict != Decided && verdict != Lost && (!passed || next.link != o.link) && p.land(next) {
			next.uncertain = true
			p.enqueue(next)
		}
	}
}

// Overdue returns the operations whose deadline is no later than a time, which the caller must End,
// and the earliest deadline of the rest. The latest come first, which spares them a useless new attempt.
func (p *Pipeline[T]) Overdue(by time.Time) (overdue []*Operation[T], next time.Time) {
	visit := func(o *Operation[T]) (gone bool) {
		switch {
		case o.ended:
		case !o.Deadline.After(by):
			overdue = append(overdue, o)
		default:
			if next.IsZero() || o.Deadline.Before(next) {
				next = o.Deadline
			}
			return false
		}
		return true
	}
	for _, o := range p.sent {
		visit(o)
	}
	for _, l := range p.ready {
		l.drop(visit)
	}
	p.ready = slices.DeleteFunc(p.ready, (*lane[T]).unlist)
	slices.SortFunc(overdue, func(a, b *Operation[T]) int { return byOrder(b, a) })
	return overdue, next
}
