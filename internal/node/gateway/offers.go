package gateway

import (
	"time"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/wire"
)

const (
	// idleAfter is how often a session tries to leave a cell that it has not used and does not stand by with.
	idleAfter = time.Minute
	// settleFor is how long a new attachment is kept regardless, for a handoff that is on its way.
	settleFor = 5 * time.Second
	// writeOffAfter is how long a cell may be silent before its share of the capacity goes to others.
	writeOffAfter = 3 * time.Second
	// recountAfter is how often a cell is asked whether the session has inherited more than its plan knows of.
	recountAfter = time.Second
	// retryAfter is the pause after a change of an offer has failed.
	retryAfter = 500 * time.Millisecond
)

// offer is the part of a session's capacity that one cell has.
type offer struct {
	// offered is the most that the cell may think the session can inherit, and inherited what it
	// last said that the session had.
	offered, inherited int
	// exact says that the cell has confirmed offered.
	exact bool
	// adjusting says that a change is in flight. There is one at a time, so that they apply in order.
	adjusting bool
	retryAt   time.Time
	// askedAt is when the latest change began.
	askedAt time.Time
	// heardAt is when the cell last confirmed a renewal or an offer, or was first made one.
	heardAt time.Time
}

// committed is how much of the session's capacity the cell ties up. An offer to a cell that has
// fallen silent cannot be withdrawn, and must not leave records in other cells without an heir.
func (o offer) committed(now time.Time) int {
	if now.Sub(o.heardAt) > writeOffAfter {
		return o.inherited
	}
	return max(o.offered, o.inherited)
}

type standbyStatus struct {
	cells    uint32
	complete bool
}

// standsBy reports whether the session follows a plan: to inherit, or to get back what its name has lost.
func (s *session) standsBy() bool {
	return (s.capacity > 0 || s.controller.Failback && s.controller.Pool != "") && !s.draining
}

// adjustOffers moves the session's attachments towards its plan. Capacity is taken back from one
// cell before it is given to another, so that the session inherits no more than it asked for.
func (s *session) adjustOffers(now time.Time) {
	if !s.live(now) {
		return
	}
	spare := s.capacity
	for _, l := range s.links {
		spare -= l.committed(now)
	}
	for _, m := range s.moves {
		spare -= m.inherited
	}
	for cell := range s.plan {
		s.link(cell)
	}
	for _, l := range s.links {
		wanted, planned := s.plan[l.cell]
		switch {
		case l.adjusting || now.Before(l.retryAt):
		// A plan covers what was inherited at its time. Only a change of the offer tells which count is out of date.
		case l.inherited > wanted && wanted == l.offered && l.attached() && s.plan != nil && s.standsBy() && now.Sub(l.askedAt) > recountAfter:
			s.setOffer(l, wanted)
		case planned && s.standsBy():
			if wanted > l.committed(now) {
				wanted = min(wanted, l.committed(now)+max(spare, 0))
				spare -= wanted - l.committed(now)
			}
			if !l.attached() || !l.exact || wanted != l.offered {
				s.setOffer(l, wanted)
			}
		case !l.attached() || s.standsBy() && s.capacity > 0 && s.plan == nil:
		case s.mayLeave(l, now) && (l.offered > 0 || now.Sub(l.usedAt) > idleAfter):
			s.leaveIfIdle(l, now)
		case l.offered > 0:
			s.setOffer(l, 0)
		}
	}
}

// mayLeave reports whether the node knows of nothing that is on its way between session and cell.
func (s *session) mayLeave(l *link, now time.Time) bool {
	return !s.draining && l.attaching == 0 && len(s.moves) == 0 && l.delivered >= l.newest && now.Sub(l.usedAt) > settleFor
}

func (s *session) setOffer(l *link, capacity int) {
	if l.offered == 0 {
		l.heardAt = time.Now()
	}
	l.adjusting, l.exact, l.offered, l.askedAt = true, false, max(l.offered, capacity), time.Now()
	s.attach(&route.Operation{Cell: l.cell}, &wire.Attach{Capacity: new(uint32(capacity)), TotalCapacity: uint32(s.capacity)}, func(_ *link, result *wire.Result, err error) {
		if err == nil && result.Code == wire.Code_OK && l.attached() && result.Attachment == l.attachment {
			l.offered, l.inherited, l.exact, l.heardAt = capacity, int(result.Count), true, time.Now()
		}
		s.adjusted(l, l.exact)
	})
}

func (s *session) leaveIfIdle(l *link, now time.Time) {
	l.usedAt = now
	attachment := l.attachment
	l.adjusting = true
	s.detach(l.cell, &wire.Detach{Attachment: attachment, IfIdle: true, Delivered: l.delivered}, func(result *wire.Result, err error) {
		if err == nil && result.Code == wire.Code_OK {
			s.end(l, attachment)
			s.unfollowIfOver(l)
		}
		// If the session was not idle, its offer is still on the books, and is withdrawn next.
		l.exact = false
		s.adjusted(l, err == nil)
	})
}

func (s *session) adjusted(l *link, succeeded bool) {
	now := time.Now()
	l.adjusting = false
	if !succeeded {
		l.retryAt = now.Add(retryAfter)
	}
	s.adjustOffers(now)
	if s.standbyStatus() != s.standing {
		s.keepAlive.Notify()
	}
}

// detach sends a Detach once the lock is released. Done runs under the lock.
func (s *session) detach(cell group.ID, detach *wire.Detach, done func(*wire.Result, error)) {
	body := s.who.operation()
	body.Kind = &wire.Operation_Detach{Detach: detach}
	s.submit(&route.Operation{Body: body, Cell: cell, Done: func(_ group.ID, result *wire.Result, err error) {
		s.mu.Lock()
		defer s.unlock()
		done(result, err)
	}})
}

func (s *session) standbyStatus() standbyStatus {
	status := standbyStatus{complete: s.plan != nil && s.standsBy() && s.capacity > 0}
	for cell := range s.plan {
		if l := s.links[cell]; l != nil && l.attached() && (l.exact || l.offered > 0) {
			status.cells++
			status.complete = status.complete && l.exact
		} else {
			status.complete = false
		}
	}
	return status
}
