package client

import (
	"slices"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/limits"
)

const (
	// driftShare takes this share of the TTL off every deadline. It allows for clocks whose rates
	// differ by 1%, and leaves twice as much for the controller to stop.
	driftShare = 32
	// rememberedRenewals covers the longest TTL; an older confirmation could extend nothing.
	rememberedRenewals = 2 * uint64(limits.MaximumTTL/limits.RenewalPeriod)
	// Timers stand still during a suspend, so a session looks at the clock when it has had no answer for lookAfter.
	lookAfter = 5 * limits.RenewalPeriod / 4
)

// renewals remembers when the recent renewals were sent.
type renewals struct {
	last  uint64
	sent  [rememberedRenewals]clock.Instant
	first clock.Instant
}

func (r *renewals) next() uint64 {
	r.last++
	r.sent[r.last%rememberedRenewals] = clock.Present()
	if r.last == 1 {
		r.first = r.sent[1]
	}
	return r.last
}

// sentAtUs is as in a renewal's request, where zero is no time.
func (r *renewals) sentAtUs(sequence uint64) uint64 {
	sent, known := r.sentAt(sequence)
	if !known {
		return 0
	}
	return uint64(sent.Sub(r.first).Microseconds()) + 1
}

func (r *renewals) sentAt(sequence uint64) (clock.Instant, bool) {
	known := sequence > 0 && sequence <= r.last && r.last-sequence < rememberedRenewals
	return r.sent[sequence%rememberedRenewals], known
}

// lifeline is the deadline that some leases share, so that a confirmation costs the same however
// many they are. They are visited only when they fall into doubt or come out of it.
type lifeline struct {
	session  *Session
	deadline clock.Instant
	// alive is whether the deadline was ahead when it was last checked.
	alive bool
	// watched says that the session's alarm lists it.
	watched bool
	// leases is mostly in the order in which they came, and so in which they lie in memory. Each knows its place.
	leases []*Lease
	// queued holds the claims whose places in a queue last as long as the leases do.
	queued map[*claim]struct{}
}

func newLifeline(s *Session) *lifeline {
	return &lifeline{session: s, queued: map[*claim]struct{}{}}
}

func (line *lifeline) add(l *Lease) {
	l.line, l.place, line.leases = line, int32(len(line.leases)), append(line.leases, l)
}

func (line *lifeline) remove(l *Lease) {
	last := len(line.leases) - 1
	moved := line.leases[last]
	line.leases[l.place], moved.place = moved, l.place
	line.leases[last], line.leases, l.line = nil, line.leases[:last], nil
}

// each yields the leases that the lifeline has now, but for those that have left it when their turn comes.
func (line *lifeline) each(yield func(*Lease) bool) {
	for _, l := range slices.Clone(line.leases) {
		if l.line == line && !yield(l) {
			return
		}
	}
}

// check brings the leases in line with the clock.
func (line *lifeline) check() {
	now := clock.Present()
	if alive := now.Before(line.deadline); alive != line.alive {
		line.alive = alive
		if s := line.session; s.controller.Notify != nil {
			s.events = slices.Grow(s.events, len(line.leases))
		}
		for l := range line.each {
			l.review()
		}
	}
	if line.alive && len(line.leases) > 0 {
		line.session.watchDeadline(line, now)
	}
}

// admit readies a lifeline that nothing extends for leases with the given deadline.
func (line *lifeline) admit(deadline clock.Instant) {
	if len(line.leases) == 0 || deadline.Before(line.deadline) {
		line.deadline = deadline
		line.check()
	}
}

// extend counts a sign of life that was sent at the given time and reached a majority.
func (line *lifeline) extend(sent clock.Instant) {
	ttl := line.session.controller.TTL
	if deadline := sent.Add(ttl - ttl/driftShare); line.deadline.Before(deadline) {
		line.deadline = deadline
		// The alarm is set for no later than the old deadline.
		if !line.alive || !line.watched {
			line.check()
		}
	}
}

// cut ends the leases, and makes the waiting claims start again.
func (line *lifeline) cut() {
	for l := range line.each {
		l.drop()
	}
	for c := range line.queued {
		c.restart()
	}
}

// attachment is one span of time for which a cell has timed the session.
type attachment struct {
	*lifeline
	id    uint64
	ended bool
	// position is how far the cell's events have been applied, and sent how far a node has sent them.
	position, sent uint64
	// confirmed is the newest renewal that the cell has acknowledged.
	confirmed uint64
	// held holds the confirmations that wait for events, oldest first.
	held []*kestrelv1.Confirmation
	// arrivals holds the leases that have moved here before the cell's first confirmation. They keep
	// the deadline that their old cell gave them, as they would have if the news had come later.
	arrivals *lifeline
	// lot holds the grants of a bundle whose rest has yet to come.
	lot []*kestrelv1.Grant
}

// receive takes a lease that the cell has repeated, which was on a moving home's lifeline or not.
func (a *attachment) receive(l *Lease, moved bool) {
	if !a.deadline.IsZero() || !moved && l.line != a.arrivals {
		l.join(a.lifeline)
		return
	}
	a.arrivals.admit(l.line.deadline)
	l.join(a.arrivals)
}

func (a *attachment) idle() bool {
	return len(a.leases)+len(a.queued)+len(a.arrivals.leases)+len(a.arrivals.queued)+len(a.lot) == 0
}

// silent reports whether the cell has stopped confirming renewals, as one without a majority does.
func (a *attachment) silent() bool { return a.confirmed+moveAfter < a.session.renewals.last }

func (a *attachment) settleArrivals() {
	for l := range a.arrivals.each {
		l.join(a.lifeline)
	}
}

func (a *attachment) cut() {
	a.arrivals.cut()
	a.lifeline.cut()
}

// attachment returns the attachment that a message names, or nil if it has ended.
func (s *Session) attachment(cell, id uint64) *attachment {
	a := s.attachments[cell]
	if id > 0 && (a == nil || a.id < id) {
		if a != nil {
			a.cut()
		}
		a = &attachment{lifeline: newLifeline(s), arrivals: newLifeline(s), id: id}
		s.attachments[cell] = a
		s.attached.Add(1)
	}
	if a == nil || a.id != id || a.ended {
		return nil
	}
	return a
}

// confirm applies a cell's word.
func (s *Session) confirm(c *kestrelv1.Confirmation) {
	a := s.attachment(c.Cell, c.Attachment)
	if a == nil {
		return
	}
	if c.Ended {
		a.ended = true
		a.cut()
		return
	}
	if a.sent = max(a.sent, c.Sent); c.Sequence <= a.confirmed {
		return
	}
	a.confirmed = c.Sequence
	if uint64(len(a.held)) == rememberedRenewals {
		a.held = a.held[1:]
	}
	a.held = append(a.held, c)
	a.advance(a.position)
}

// advance moves the position, and counts the confirmations that waited for it.
func (a *attachment) advance(position uint64) {
	a.position = max(a.position, position)
	waiting := a.held[:0]
	for _, c := range a.held {
		if c.Barrier > a.position {
			waiting = append(waiting, c)
		} else if sent, known := a.session.renewals.sentAt(c.Sequence); known {
			a.extend(sent)
			a.settleArrivals()
		}
	}
	a.held = waiting
}
