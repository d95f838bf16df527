package lease

import "slices"

// offDuty reports whether a session's site is.
func (s *State) offDuty(c *session) bool {
	return c.Draining && (c.OffDuty || slices.Contains(s.saved.OffDuty, s.dutySite(c.Controller)))
}

// awaitedOnDuty reports whether a record has a waiter that would keep it.
func (s *State) awaitedOnDuty(r *record) bool {
	return slices.ContainsFunc(r.queue, func(w waiter) bool { return !s.offDuty(w.session) })
}

// awaitedOnlyOffDuty reports whether a lot has waiters, but none that would keep it, and none that has requested it.
func (s *State) awaitedOnlyOffDuty(lot []*record) bool {
	return s.has(offDutyWaitersLast) && slices.ContainsFunc(lot, awaited) &&
		!slices.ContainsFunc(lot, s.awaitedOnDuty) && !slices.ContainsFunc(lot, requested)
}

// heirComesFirst reports whether a recalled lot goes past its waiters, which keep their places. If a and b are at
// drained sites and only b waits, a's record goes straight to the standby that its recall has named.
func (s *State) heirComesFirst(lot []*record) bool {
	return s.awaitedOnlyOffDuty(lot) && lot[0].next.inherits
}

// inTurn lists a record's waiters in the order in which they are served now. The queue itself keeps their places.
func (s *State) inTurn(r *record) []waiter {
	if !s.has(offDutyWaitersAlwaysLast) {
		return r.queue
	}
	// A request has recalled the record for itself.
	return sentBack(r.queue, func(w waiter) bool { return s.offDuty(w.session) && !w.recall })
}

// sentBack has the waiters that match after the others. If b does, the queue b c d gives c d b.
func sentBack(queue []waiter, match func(waiter) bool) []waiter {
	if !slices.ContainsFunc(queue, match) {
		return queue
	}
	var front, back []waiter
	for _, w := range queue {
		if match(w) {
			back = append(back, w)
		} else {
			front = append(front, w)
		}
	}
	return append(front, back...)
}

// sendOffDutyWaitersBack is what format 6 does in place of inTurn, and only for a lot that leaves a drained site.
func (s *State) sendOffDutyWaitersBack(r *record) {
	if !s.has(offDutyWaitersLast) || s.has(offDutyWaitersAlwaysLast) || r.recalled || !s.offDuty(r.owner.session) {
		return
	}
	for _, mate := range matching(s.heldLot(r), awaited) {
		mate.edit().queue = sentBack(mate.queue, func(w waiter) bool { return s.offDuty(w.session) })
		s.unsaved.record(mate)
	}
}

// heedDuty drains a session whose site is off duty, unless it drains anyway.
func (s *State) heedDuty(c *session) {
	if !c.Draining && slices.Contains(s.saved.OffDuty, s.dutySite(c.Controller)) {
		c.Draining, c.OffDuty = true, true
	}
}

// reviewDuty corrects a session whose duty was decided before format 7, by the site at which it was opened.
func (s *State) reviewDuty(c *session) {
	if !s.has(drainsByOwnSite) || c.Controller.OwnSite == "" {
		return
	}
	if c.OffDuty {
		c.Draining, c.OffDuty = s.keptDrained(c.Controller), false
	}
	s.heedDuty(c)
	s.unsaved.session(c.id)
}
