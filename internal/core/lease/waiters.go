package lease

import (
	"slices"
)

// A controller that waits for only part of a lot stands back while another can take all of it, and keeps
// its place. Such a lot is planned for, recalled and dealt as if it had no queue. While it has no owner it is
// contested, until a deal gives it to an heir, or names them all in vain and serves the queues. So no waiter
// is kept from a record that has no owner.

// holdsTogether reports whether that applies to a lot. A revoke is how an operator lets a waiter in.
func (s *State) holdsTogether(lot []*record) bool {
	return s.has(dealtLots) && len(lot) > 1 && !slices.ContainsFunc(lot, func(r *record) bool { return r.takenFrom != 0 })
}

// queueComesFirst reports whether waiters have a say in where a lot goes, though an heir or successor can take it.
func (s *State) queueComesFirst(lot []*record) bool { return s.queueComesBefore(nil, lot) }

// queueComesBefore is queueComesFirst without a session's own places.
func (s *State) queueComesBefore(c *session, lot []*record) bool {
	together := s.holdsTogether(lot)
	rival := func(w waiter) bool { return w.session != c && (!together || w.recall || s.takesWhole(w, lot)) }
	return slices.ContainsFunc(lot, func(r *record) bool { return slices.ContainsFunc(r.queue, rival) })
}

// goesToWaiters reports whether none of a lot will use an heir's room.
func (s *State) goesToWaiters(lot []*record) bool { return allAwaited(lot) && s.queueComesFirst(lot) }

func awaited(r *record) bool { return len(r.queue) > 0 }

func allAwaited(lot []*record) bool {
	return !slices.ContainsFunc(lot, func(r *record) bool { return !awaited(r) })
}

func (r *record) contested() bool { return r.orphan && awaited(r) }

func (r *record) awaitedBy(c *session) bool {
	_, waits := c.waits[r]
	return waits
}

// takesWhole reports whether a controller that queues for one record of a lot gets all. Only an
// heir, or one that queues for them too, would know what to do with the rest.
func (s *State) takesWhole(w waiter, lot []*record) bool {
	if len(lot) > 1 && w.inherits(lot[0]) && s.mayAskFor(w.session, lot...) {
		return true
	}
	return len(w.waits) >= len(lot) && s.holdsTogether(lot) && !slices.ContainsFunc(lot, func(r *record) bool { return !r.awaitedBy(w.session) })
}

// passToWaiter gives a lot to whoever has asked for all of it, if it is their turn. A request comes first.
func (s *State) passToWaiter(lot []*record) bool {
	together, pool := s.holdsTogether(lot), s.requestingPool(lot)
	eligible := func(w waiter) bool {
		return (pool == "" || w.Controller.Pool == pool) && (!together || w.recall || s.takesWhole(w, lot))
	}
	// first finds the record whose next waiter matches, unless that is being handed off.
	first := func(match func(waiter) bool) (waiter, bool) {
		for _, r := range lot {
			queue := s.inTurn(r)
			i := slices.IndexFunc(queue, eligible)
			if i >= 0 && match(queue[i]) {
				return r.answering(queue[i]), !r.next.handed
			}
		}
		return waiter{}, false
	}
	if w, found := first(func(w waiter) bool { return w.recall }); found {
		s.grantLot(lot, w.claim)
		return true
	}
	w, found := first(func(w waiter) bool { return s.takesWhole(w, lot) })
	if found {
		s.passLot(lot, w.session)
	}
	return found
}

// answering names the acquire under which a waiter's lot is granted. A session may have acquire 1 and then request 2 in one
// queue. The record answers 1, and its client then cancels 2, which must not take the rest of the lot away.
func (r *record) answering(w waiter) waiter {
	if w.sharesLease {
		first := slices.IndexFunc(r.queue, func(other waiter) bool { return other.session == w.session })
		w.claim = r.queue[first].claim
	}
	return w
}

// requestingPool is a lot's pool if one of that requests it, in whichever record's queue. The waiters of other pools must
// then stand back, or the request would have recalled the lot for them.
func (s *State) requestingPool(lot []*record) string {
	for _, r := range lot {
		if s.has(requestsFirst) && slices.ContainsFunc(r.queue, func(w waiter) bool { return w.recall && w.Controller.Pool == r.pool }) {
			return r.pool
		}
	}
	return ""
}

// passLot gives a bundle to a waiter that takes it whole. The rest comes as in a handoff.
func (s *State) passLot(lot []*record, to *session) {
	together := s.holdsTogether(lot)
	for _, r := range lot {
		if together || !awaited(r) || s.takesWhole(s.inTurn(r)[0], lot) {
			s.pass(r, claim{session: to})
		} else {
			s.vacate(r, true)
		}
	}
	s.arrived(lot)
}

// grantLot answers one acquire with a bundle, less what it may not hold.
func (s *State) grantLot(lot []*record, to claim) {
	together := s.holdsTogether(lot)
	// A revoke lets in only those that have a use for part of the lot.
	letIn := matching(lot, func(r *record) bool {
		if together || !awaited(r) {
			return false
		}
		w := s.inTurn(r)[0]
		return !w.recall && w.session != to.session && (!s.has(finalRevokes) || !s.takesWhole(w, lot))
	})
	for _, r := range lot {
		if s.mayAskFor(to.session, r) && !slices.Contains(letIn, r) {
			s.pass(r, to)
		} else if r.gathering || r.owner.session != nil {
			s.vacate(r, true)
		}
	}
	s.arrived(lot)
}

// inherit gives a record to an heir, which may have queued for it too.
func (s *State) inherit(r *record, to *session) {
	switch heir := (claim{session: to}); {
	case r.awaitedBy(to):
		s.pass(r, heir)
	case r.pool == to.Controller.Pool:
		s.grant(r, heir, inherited)
	default:
		s.offerLease(r, heir, inherited, "")
	}
}

// place gives out a lot, and reports whether all of it has an owner. If no heir can take a lot that is awaited
// in part, the queues are served and an heir gets the rest.
func (d *dealer) place(lot []*record, keeper *session) bool {
	if !slices.ContainsFunc(lot, awaited) {
		return d.give(lot, keeper)
	}
	if d.holdsTogether(lot) {
		if placed := d.passToWaiter(lot) || d.give(lot, keeper); placed || d.abridged {
			return placed
		}
	}
	for _, r := range matching(lot, awaited) {
		d.vacate(r, true)
	}
	rest := matching(lot, func(r *record) bool { return !r.held() })
	return len(rest) == 0 || d.give(rest, keeper)
}

// dealContested decides about DealRecords of the contested lots that a deal has not come to in their turn,
// and returns how many records they had.
func (s *State) dealContested(dealerOf func(*record) *dealer) (decided int) {
	for s.Contested() && decided < DealRecords {
		r, _ := s.contested.Min()
		lot, keeper := s.orphanedLot(r)
		decided += len(lot)
		dealerOf(r).place(lot, keeper)
	}
	return decided
}
