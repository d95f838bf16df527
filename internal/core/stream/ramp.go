package stream

import (
	"time"

	"example.com/kestrel/internal/shared/limits"
)

const (
	// leastRamp is the weight that a ramp begins with. A read counts for as much, so one is then under way at a time.
	leastRamp  = 96 << 10
	readWeight = leastRamp
	// A write that waits for a starved leader needs so many times its usual answer's time left, since the next may be slower still.
	answerMargin = 3
)

// ramp keeps a backlog of routine work at the node, where it costs nothing to drop, and away from a leader that is new or
// starved. It allows little in flight, and each answer in good time adds as much as it frees: 96, 192, 384 KiB in three round
// trips, and no limit after four. Control and first writes pass it.
type ramp struct {
	// limit is zero while there is none.
	limit int
	// The last answer came at answeredAt, and took so long.
	answeredAt time.Time
	took       time.Duration
	// usual is a time that two answers in a row have taken, of which the second was asked for after the first had come.
	// So one stall does not raise it, however many frames it holds up.
	usual time.Duration
}

func (r *ramp) begin() { r.limit = leastRamp }

func (r *ramp) allows(inFlight int) bool { return r.limit == 0 || inFlight < r.limit }

// usableWindow is what the stream may have in flight. Its sessions' credit follows it, so that a backlog waits in their own
// processes, where a write that is refused has cost the node nothing.
func (s *stream) usableWindow() int {
	if s.ramp.limit > 0 {
		return min(s.window, s.ramp.limit)
	}
	return s.window
}

// measure notes how long an answer has taken.
func (r *ramp) measure(sentAt, now time.Time) {
	took := now.Sub(sentAt)
	if sentAt.Before(r.answeredAt) {
		r.usual = min(r.usual, took)
		return
	}
	r.usual, r.took, r.answeredAt = min(r.took, took), took, now
}

func (r *ramp) answer(weight int, timely bool) {
	if r.limit == 0 || !timely {
		return
	}
	r.limit += weight
	if r.limit >= firstWindow {
		r.limit = 0
	}
}

// swamps reports whether what was sent at a time, and is unanswered, shows that its leader has more than it can do.
// Lateness alone may be the link's or the disks', and those do as much for a large frame as for a small one.
func (c *Caller) swamps(g *groupState, sentAt time.Time) bool {
	return c.now.Sub(sentAt) > lapseAfter && c.now.Sub(g.starvedAt) < starvedFor
}

// swampedBy is swamps for a frame. One that has come through the ramp gets twice the time: on a full machine an answer takes
// seconds however little is asked. At 96 KiB in each 2 s, a site would save only its usual writes, and its backlog would never end.
func (c *Caller) swampedBy(g *groupState, f *frame) bool {
	if g.stream.ramp.limit > 0 {
		return c.swamps(g, f.sentAt.Add(lapseAfter))
	}
	return c.swamps(g, f.sentAt)
}

// Behind reports whether the node's routine writes have lately waited for a starved leader.
func (c *Caller) Behind() bool { return c.now.Sub(c.behindAt) < starvedFor }

// tooLate reports whether a write at the head of a backlog should be dropped, so that those behind it can meet their deadlines.
func (c *Caller) tooLate(g *groupState, op *Operation) bool {
	s := &g.stream
	if op.mutations() == nil {
		return false
	}
	behindRamp := op.class >= modest && s.ramp.limit > 0 && g.queue.weight-g.queue.firstWeight > s.ramp.limit
	if limits.Hopeless(op.submittedAt, op.Deadline, c.now) {
		return behindRamp || g.queue.weight > s.window
	}
	// A starved leader would spend its time on writes whose callers have left.
	starved := c.now.Sub(g.starvedAt) < starvedFor
	return behindRamp && starved && op.Deadline.Sub(c.now) < answerMargin*s.ramp.usual
}

// ramped reports whether a call is a read that waits for no news, and so goes through its group's ramp.
func (k *Call) ramped() bool { return k.Body.Query != nil && k.Body.WaitMs == 0 && k.Site == "" }

// holdsBack reports whether a read that has yet to leave must wait for those under way. It may well run out of time there.
// That is cheaper than a refusal, which its client would take to another node.
func (c *Caller) holdsBack(k *Call) bool {
	g := k.group
	switch {
	case !k.ramped():
	case k.last == nil:
		return !g.reads.allows(g.reading * readWeight)
	case c.swamps(g, k.sentAt):
		g.reads.begin()
	}
	return false
}

// endRead frees the place of a read that has left.
func (c *Caller) endRead(k *Call, answered bool) {
	g := k.group
	g.reading--
	if g.reads.limit > 0 {
		c.reached(c.now.Add(grain))
	}
	g.reads.answer(readWeight, answered && !c.swamps(g, k.sentAt))
}
