package client

// What a session needs in order to act for another program.

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/shared/clock"
)

// awaitPulse reports whether a renewal may be sent.
func (s *Session) awaitPulse(ctx context.Context) bool {
	if s.controller.Pulse == nil {
		return true
	}
	s.controller.Pulse(ctx)
	return ctx.Err() == nil
}

// TTL is how long the session may be silent: its controller's, or else the fleet's.
func (s *Session) TTL() time.Duration { return s.controller.TTL }

// Linger keeps the library from releasing the lease after a recall until done is called, as a
// running Work does. It lets Notify leave the end of the work to someone else.
func (l *Lease) Linger() (done func()) {
	l.session.mu.Lock()
	defer l.session.unlock()
	l.lingering++
	return sync.OnceFunc(func() {
		l.session.mu.Lock()
		defer l.session.unlock()
		l.lingering--
		l.releaseRecalled()
	})
}

// Deadline is the first [Lease.Deadline] of the session's leases, at a cost that does not grow with their number. It is
// the zero time if there is none, or if Notify has yet to return from an event, which may tell of a lease that has ended.
func (s *Session) Deadline() time.Time {
	s.mu.Lock()
	defer s.unlock()
	lines := slices.Collect(maps.Values(s.moving))
	for _, a := range s.attachments {
		lines = append(lines, a.lifeline, a.arrivals)
	}
	var first clock.Instant
	covered := 0
	for _, line := range lines {
		if len(line.leases) > 0 && (covered == 0 || line.deadline.Before(first)) {
			first = line.deadline
		}
		covered += len(line.leases)
	}
	if s.notifying || first.IsZero() || covered != len(s.leases) {
		return time.Time{}
	}
	return first.Time()
}
