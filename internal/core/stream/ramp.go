package stream

import (
	"time"

	"example.com/kestrel/internal/shared/limits"
)

// leastRamp is the weight that a ramp begins with.
const leastRamp = 48 << 10

// ramp keeps a backlog of routine work at the node, where it costs nothing to drop, and away from a leader that is new or
// starved. It allows little in flight, and each answer in good time adds as much as it frees: 48, 96, 192 KiB in three round
// trips, and no limit after five. Control and first writes pass it.
type ramp struct {
	// limit is zero while there is none.
	limit int
	// took is how long the last frame did.
	took time.Duration
}

func (r *ramp) begin() { r.limit = leastRamp }

func (r *ramp) allows(inFlight int) bool { return r.limit == 0 || inFlight < r.limit }

func (r *ramp) answer(f *frame, now time.Time, timely bool) {
	r.took = now.Sub(f.sentAt)
	if r.limit == 0 || !timely {
		return
	}
	r.limit += f.weight
	if r.limit >= firstWindow {
		r.limit = 0
	}
}

// swamps reports whether a frame shows that its leader has more than it can do. Lateness alone may be the link's
// or the disks', and those do as much for a large frame as for a small one.
func (c *Caller) swamps(g *groupState, f *frame) bool {
	return c.now.Sub(f.sentAt) > lapseAfter && c.now.Sub(g.starvedAt) < starvedFor
}

// tooLate reports whether a write at the head of a backlog should be dropped, so that those behind it can meet their deadlines.
func (c *Caller) tooLate(g *groupState, op *Operation) bool {
	s := &g.stream
	if op.mutations() == nil {
		return false
	}
	if g.queue.weight > s.window && limits.Hopeless(op.submittedAt, op.Deadline, c.now) {
		return true
	}
	behindRamp := op.class >= modest && s.ramp.limit > 0 && g.queue.weight > s.ramp.limit
	return behindRamp && op.Deadline.Sub(c.now) < max(s.ramp.took, c.now.Sub(op.submittedAt))
}
