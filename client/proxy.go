package client

// What a session needs in order to act for another program.

import (
	"context"
	"sync"
)

// awaitPulse reports whether a renewal may be sent.
func (s *Session) awaitPulse(ctx context.Context) bool {
	if s.controller.Pulse == nil {
		return true
	}
	s.controller.Pulse(ctx)
	return ctx.Err() == nil
}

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
