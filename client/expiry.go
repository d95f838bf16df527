package client

import (
	"cmp"
	"slices"
	"time"
)

// expiryGrain is how far past its deadline an operation may last, so that many end together.
const expiryGrain = 100 * time.Millisecond

// expireBy makes sure of a look for overdue operations soon after a deadline.
func (s *Session) expireBy(deadline time.Time) {
	p, at := &s.pipeline, deadline.Add(expiryGrain)
	if !p.expiryAt.IsZero() && !at.Before(p.expiryAt) {
		return
	}
	if p.expiryAt = at; p.expiry == nil {
		p.expiry = time.AfterFunc(time.Until(at), s.expireOperations)
	} else {
		p.expiry.Reset(time.Until(at))
	}
}

// expireOperations gives up the operations that the node has not answered by their deadlines.
func (s *Session) expireOperations() {
	s.mu.Lock()
	defer s.unlock()
	p, now := &s.pipeline, time.Now()
	overdue := slices.DeleteFunc(p.all(), func(o *operation) bool { return o.deadline.After(now) })
	// Giving up the later writes first spares them a useless new attempt.
	slices.SortFunc(overdue, func(a, b *operation) int { return cmp.Compare(b.order, a.order) })
	for _, o := range overdue {
		s.giveUp(o, failf(ErrRefused, "the node did not take the request in time"))
	}
	p.waiting = slices.DeleteFunc(p.waiting, func(o *operation) bool { return o.finished })
	p.expiryAt = time.Time{}
	for _, o := range p.all() {
		if !o.finished {
			s.expireBy(o.deadline)
		}
	}
}
