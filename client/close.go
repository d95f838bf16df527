package client

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"google.golang.org/grpc/status"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/shared/sleep"
)

// Close ends the context of every lease, waits up to 5 s for Work and for writes, releases and handoffs in flight, and
// then passes each record to its queue or pool. After an error that happens when the TTL runs out.
// A later call waits for the first, and returns the same.
func (s *Session) Close(ctx context.Context) error {
	s.mu.Lock()
	closed := s.closed
	if closed == nil {
		s.closed = make(chan struct{})
	}
	s.unlock()
	if closed == nil {
		defer close(s.closed)
		s.closeErr = s.closeOnce(ctx)
		return s.closeErr
	}
	ctx, cancel := s.client.bound(ctx)
	defer cancel()
	select {
	case <-closed:
	case <-ctx.Done():
	}
	select {
	case <-closed:
		return s.closeErr
	default:
		return failf(ErrUnknown, "an earlier call is still closing the session")
	}
}

// Crashed closes the session of a controller that [Controller.Delegates], once it is certain that every process which
// acted on its leases has ended. It waits for no work or write, and the records pass on as after an expiry.
func (s *Session) Crashed(ctx context.Context) error {
	s.crashed.Store(true)
	return s.Close(ctx)
}

func (s *Session) closeOnce(ctx context.Context) error {
	s.mu.Lock()
	if s.life.Err() != nil {
		s.unlock()
		return nil
	}
	s.closing = true
	leases := slices.Collect(maps.Values(s.leases))
	for _, l := range leases {
		l.recallDue = true
	}
	for _, l := range s.leases {
		if s.crashed.Load() {
			l.drop()
		} else {
			l.recall()
		}
	}
	for _, claims := range s.claims {
		for _, c := range claims {
			c.conclude(errSessionClosed)
		}
	}
	s.unlock()
	defer s.stop()

	ctx, cancel := s.client.bound(ctx)
	defer cancel()
	deadline, _ := ctx.Deadline()
	graceEnds := time.Now().Add(min(closeGrace, time.Until(deadline)/2))
	// A cancel that cannot get through must not keep the records of other cells from their heirs.
	cancelsEnd := time.Now().Add(withdrawGrace)
	for !s.crashed.Load() && !s.quiet(leases, cancelsEnd) && time.Now().Before(graceEnds) && sleep.For(ctx, 5*time.Millisecond) {
		continue
	}
	s.mu.Lock()
	s.ceased = true
	for _, l := range s.leases {
		l.end(ErrReleased)
	}
	s.unlock()

	// Its leases are over whatever the node says, and their records pass on when they expire.
	made := attempts{mayApply: true}
	return made.outcome(s.client.repeatAt(ctx, s.node, ErrUnknown, func(ctx context.Context, api kestrelv1.OwnershipClient) error {
		return s.tell(ctx, func() error { return s.closeAt(ctx, api) })
	}))
}

// closeAt makes one attempt to close the session, which lasts until the session gives its node up.
func (s *Session) closeAt(ctx context.Context, api kestrelv1.OwnershipClient) error {
	attempt, cancel := context.WithCancel(ctx)
	defer cancel()
	s.mu.Lock()
	l := s.pipeline.link
	s.cancelClose = cancel
	s.unlock()
	if l == nil || l.life.Err() != nil {
		return errNodeLeft
	}
	_, err := api.CloseSession(attempt, &kestrelv1.CloseSessionRequest{Session: s.token, Crashed: s.crashed.Load()})
	if err == nil {
		s.stop()
	} else if attempt.Err() != nil && ctx.Err() == nil {
		return errNodeLeft
	}
	return err
}

// abandonClose frees a session that leaves a failed node from the call that waits there.
func (s *Session) abandonClose() {
	s.mu.Lock()
	defer s.unlock()
	if s.cancelClose != nil {
		s.cancelClose()
	}
}

// tell makes a call that opens or closes the session, one at a time. A node ends the streams as it
// begins to close. Opened again while that waits for a cell, the session would get records that nobody takes up.
func (s *Session) tell(ctx context.Context, call func() error) error {
	select {
	case s.telling <- struct{}{}:
		defer func() { <-s.telling }()
		return call()
	case <-ctx.Done():
		return status.FromContextError(ctx.Err()).Err()
	}
}

// quiet reports whether the controller has finished with the leases, and its acquires are undone or out of time.
func (s *Session) quiet(leases []*Lease, cancelsEnd time.Time) bool {
	s.mu.Lock()
	defer s.unlock()
	busy := func(l *Lease) bool {
		return l.ended == nil || l.finishing() || l.line != nil && (l.writes.Len() > 0 || l.departure.awaited())
	}
	return !slices.ContainsFunc(leases, busy) && (len(s.claims) == 0 || time.Now().After(cancelsEnd))
}

// shutDown ends everything that is left when the session's life is over.
func (s *Session) shutDown() {
	s.mu.Lock()
	defer s.unlock()
	s.closing, s.ceased = true, true
	for _, l := range s.leases {
		l.drop()
	}
	s.giveUpBy(time.Now().Add(math.MaxInt64), errSessionClosed)
	if s.pipeline.expiry != nil {
		s.pipeline.expiry.Stop()
	}
}
