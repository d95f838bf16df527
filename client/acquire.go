package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/shared/sleep"
)

// TryAcquire takes a record's lease, creating the record if need be, or fails with [ErrHeld]. If the
// session has the lease already, it returns that one.
//
// After any error the caller is not the owner and will not become it: the library cancels a request
// whose outcome is unknown, and releases a late grant. After [ErrUnknown] the record may thus have
// been created, and have passed to the session's pool.
func (s *Session) TryAcquire(ctx context.Context, key string, options ...AcquireOption) (*Lease, error) {
	return s.acquire(ctx, key, false, options)
}

// Acquire is like [Session.TryAcquire], but waits its turn if the record is held. The client's
// timeout bounds only getting into the queue; after that it waits for as long as ctx lasts.
func (s *Session) Acquire(ctx context.Context, key string, options ...AcquireOption) (*Lease, error) {
	return s.acquire(ctx, key, true, options)
}

// claim is one attempt to acquire a record. A session has at most one for each key, from the
// request until the lease is handed over or the request is known to be undone.
type claim struct {
	session *Session
	key     string
	id      uint64
	// line is set while the claim is queued, and lease once it is granted.
	line  *lifeline
	lease *Lease
	// Events can overtake the answer. These record the ones that would make it out of date.
	revoked   Fence
	overtaken bool
	wasQueued bool

	concluded bool
	outcome   chan error
	// cleared is closed when the next claim to the key may start.
	cleared chan struct{}
}

// errRestart concludes a claim that must be cancelled and made again.
var errRestart = errors.New("the request must be made again")

func (s *Session) acquire(ctx context.Context, key string, queue bool, options []AcquireOption) (*Lease, error) {
	var settings acquireSettings
	for _, option := range options {
		option(&settings)
	}
	_, err := limits.Home(key)
	if err := errors.Join(err, limits.Name("bundle label", settings.bundle)); err != nil {
		return nil, failf(ErrInvalid, "%v", err)
	}
	w := waiter{session: s, ctx: ctx, deadline: time.Now().Add(s.client.timeout), queue: queue}
	failure := ErrRefused
	for {
		held, c, err := w.startClaim(key, settings.bundle)
		if c != nil {
			held, err = w.finishClaim(c)
		}
		switch {
		case err == nil:
			return held, nil
		case errors.Is(err, errStoppedWaiting):
			if c != nil && !w.patient {
				failure = ErrUnknown
			}
			return nil, fmt.Errorf("%w: %q was not granted, and the request is withdrawn: %w", failure, key, w.cause())
		case errors.Is(err, ErrUnknown), errors.Is(err, errRestart) && !w.patient:
			failure = ErrUnknown
		case errors.Is(err, errRestart), errors.Is(err, errNoSession):
		case queue && errors.Is(err, ErrHeld):
			// The session itself is the owner, and its grant is on the way.
		case w.patient && errors.Is(err, ErrRefused) && !errors.Is(err, ErrDenied) && !errors.Is(err, ErrClosed):
		case errors.Is(failure, ErrUnknown):
			// An earlier request may have created the record and, once cancelled, left it to the pool.
			return nil, failf(ErrUnknown, "an earlier request for %q may have been granted and withdrawn; now %v", key, err)
		default:
			return nil, err
		}
		sleep.For(ctx, retryPause)
	}
}

var errStoppedWaiting = errors.New("stopped waiting")

// waiter is the caller of an acquire, across all its claims.
type waiter struct {
	session  *Session
	ctx      context.Context
	deadline time.Time
	queue    bool
	// patient is set once the caller has had a place in the queue, which lifts the deadline.
	patient bool
}

func (w *waiter) cause() error {
	if w.ctx.Err() != nil {
		return w.ctx.Err()
	}
	return context.DeadlineExceeded
}

func (w *waiter) timeout() <-chan time.Time {
	if w.patient {
		return nil
	}
	return time.After(time.Until(w.deadline))
}

// startClaim sends a request once nothing is left of the session's earlier dealings with the key,
// or returns the lease that the session has.
func (w *waiter) startClaim(key, bundle string) (*Lease, *claim, error) {
	s := w.session
	for w.ctx.Err() == nil && (w.patient || time.Now().Before(w.deadline)) {
		var busy chan struct{}
		s.mu.Lock()
		switch l, earlier := s.leases[key], s.claims[key]; {
		case s.closing || s.life.Err() != nil:
			s.unlock()
			return nil, nil, errSessionClosed
		case l != nil && l.claim == nil && l.ended == nil && !l.recalled:
			s.unlock()
			return l, nil, nil
		case earlier != nil && earlier.line != nil && !w.queue:
			s.unlock()
			return nil, nil, failf(ErrHeld, "the session is already waiting for %q", key)
		case earlier != nil:
			w.patient = w.patient || earlier.line != nil
			busy = earlier.cleared
		case l != nil:
			if l.dropped == nil {
				l.dropped = make(chan struct{})
			}
			busy = l.dropped
		default:
			defer s.unlock()
			return nil, w.send(key, bundle), nil
		}
		s.unlock()
		select {
		case <-busy:
		case <-time.After(limits.RenewalPeriod):
		case <-w.ctx.Done():
		}
	}
	return nil, nil, errStoppedWaiting
}

func (w *waiter) send(key, bundle string) *claim {
	s := w.session
	c := &claim{session: s, key: key, id: newRequestID(), outcome: make(chan error, 1), cleared: make(chan struct{})}
	s.claims[key] = c
	sent := time.Now()
	deadline := w.deadline
	if w.patient {
		deadline = sent.Add(s.client.timeout)
	}
	request := &kestrelv1.AcquireRequest{Key: key, Queue: w.queue, Bundle: bundle, RequestId: c.id}
	s.submit(&operation{
		once:     true,
		deadline: earlier(w.ctx, deadline),
		request: functions{
			encoder: func(uint64, bool) *kestrelv1.Operation {
				return &kestrelv1.Operation{Kind: &kestrelv1.Operation_Acquire{Acquire: request}}
			},
			finisher: func(result *kestrelv1.OperationResult, err error) { c.answered(result.GetAcquire(), err, sent) },
		},
	})
	return c
}

// finishClaim waits for a claim's outcome, and has it undone unless that is a lease or a refusal.
func (w *waiter) finishClaim(c *claim) (*Lease, error) {
	s := w.session
	var err error
	for waiting := true; waiting; {
		err, waiting = errStoppedWaiting, false
		select {
		case err = <-c.outcome:
		case <-w.ctx.Done():
		case <-s.life.Done():
			err = errSessionClosed
		case <-w.timeout():
			s.mu.Lock()
			w.patient, waiting = c.wasQueued, c.wasQueued
			s.unlock()
		}
	}

	s.mu.Lock()
	defer s.unlock()
	w.patient = w.patient || c.wasQueued
	c.conclude(err)
	if l := c.lease; l != nil && l.claim == nil {
		// The controller has been told of the lease, even if the caller was just giving up.
		c.clear()
		return l, nil
	} else if l != nil {
		l.drop()
	}
	if l := s.leases[c.key]; l != nil && errors.Is(err, ErrHeld) {
		c.clear()
		return nil, errRestart
	}
	if !errors.Is(err, ErrUnknown) && !errors.Is(err, errRestart) && !errors.Is(err, errStoppedWaiting) {
		c.clear()
		return nil, err
	}
	go func() {
		s.insist(func(uint64, bool) *kestrelv1.Operation {
			return &kestrelv1.Operation{Kind: &kestrelv1.Operation_Cancel{Cancel: &kestrelv1.CancelRequest{Key: c.key, RequestId: c.id}}}
		})
		s.mu.Lock()
		defer s.unlock()
		c.clear()
	}()
	return nil, err
}

// answered takes the node's answer to the request, which was sent no earlier than the given time.
func (c *claim) answered(answer *kestrelv1.AcquireResponse, err error, sent time.Time) {
	s := c.session
	if err != nil {
		if c.unanswered() {
			c.conclude(err)
		}
		return
	}
	a := s.attachment(answer.GetCursor().GetCell(), answer.GetCursor().GetAttachment())
	if a != nil && answer.Fresh {
		a.extend(sent)
	}
	switch {
	case !c.unanswered():
		// The cancel that follows may go to one cell, and the request have reached the next.
		if c.lease == nil && answer.Grant != nil {
			s.discard(c.key, Fence(answer.Grant.Fence))
		}
	case a == nil || c.overtaken, answer.Grant == nil && c.revoked != 0:
		c.restart()
	case answer.Grant == nil && s.leases[c.key] == nil:
		c.queueOn(a.lifeline)
	case Fence(answer.Grant.GetFence()) <= c.revoked:
		c.restart()
	default:
		answer.Grant.RequestId = c.id
		s.granted(a, answer.Grant)
		if c.lease == nil {
			c.restart()
		}
	}
}

func (c *claim) unanswered() bool { return !c.concluded && c.line == nil && c.lease == nil }

// awaits reports whether the caller still wants the grant for a request.
func (c *claim) awaits(id uint64) bool { return c.id == id && !c.concluded && c.lease == nil }

func (c *claim) queueOn(line *lifeline) {
	c.leaveQueue()
	c.line, c.wasQueued = line, true
	line.queued[c] = struct{}{}
}

func (c *claim) leaveQueue() {
	if c.line != nil {
		delete(c.line.queued, c)
		c.line = nil
	}
}

func (c *claim) restart() { c.conclude(errRestart) }

func (c *claim) conclude(err error) {
	if !c.concluded {
		c.concluded = true
		c.leaveQueue()
		c.outcome <- err
	}
}

func (c *claim) clear() {
	delete(c.session.claims, c.key)
	close(c.cleared)
}
