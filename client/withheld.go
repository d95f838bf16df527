package client

import (
	"context"
	"slices"

	"example.com/kestrel/internal/shared/sleep"
)

// A call that must check something after its grant gets a withheld lease. The library can write under that and give it up,
// but the controller is told nothing of it, and no Work runs for it, unless the call succeeds and discloses it.

// disclose gives the controller a withheld lease, unless that has ended or been recalled meanwhile.
func (l *Lease) disclose() error {
	s := l.session
	s.mu.Lock()
	defer s.unlock()
	if state := l.check(); l.ended != nil || l.recalled {
		return failf(ErrRefused, "%q was not granted for long enough: %v", l.key, state)
	}
	l.withheld = false
	s.emit(Granted, l)
	if l.doubted {
		s.emit(Doubt, l)
	}
	l.review()
	return nil
}

// awaitDisclosures waits until nothing is withheld. A cell cannot tell such a lease from another, and would give it to a successor unchecked.
func (s *Session) awaitDisclosures(ctx context.Context) error {
	ctx, cancel := s.client.bound(ctx)
	defer cancel()
	for s.reserving.Load() > 0 || s.withholds() {
		if !sleep.For(ctx, retryPause) {
			return failf(ErrRefused, "a reservation has yet to be checked or given back")
		}
	}
	return nil
}

// withholds reports whether a lease is withheld, or may be granted to a claim that would withhold it.
func (s *Session) withholds() bool {
	s.mu.Lock()
	defer s.unlock()
	for _, l := range s.leases {
		if l.withheld && l.ended == nil {
			return true
		}
	}
	for _, claims := range s.claims {
		if slices.ContainsFunc(claims, func(c *claim) bool { return c.withholds }) {
			return true
		}
	}
	return false
}
