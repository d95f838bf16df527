package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/shared/sleep"
)

// TryAcquire takes a record's lease, creating the record if need be, or fails with [ErrHeld]. If the
// session has the lease already, it returns that one.
//
// After any error the caller is not the owner and will not become it: the library cancels a request
// whose outcome is unknown, and releases a late grant. After [ErrUnknown] the record may thus have
// been created.
func (s *Session) TryAcquire(ctx context.Context, key string, options ...AcquireOption) (*Lease, error) {
	return s.acquire(ctx, key, terms{}.with(options))
}

// Acquire is like [Session.TryAcquire], but waits its turn if the record is held. The client's
// timeout bounds only getting into the queue; after that it waits for as long as ctx lasts. It then
// takes up to a second more to leave the queue. The error is [ErrUnknown] if that is not enough, or if
// its turn may have come first.
func (s *Session) Acquire(ctx context.Context, key string, options ...AcquireOption) (*Lease, error) {
	return s.acquire(ctx, key, terms{queue: true}.with(options))
}

// Create makes a record with a value, at version 1, and takes its lease, or fails with [ErrExists].
// Nobody ever sees the record empty. It is attempted once: after [ErrUnknown] the record may exist,
// and pass to the session's pool.
func (s *Session) Create(ctx context.Context, key string, value []byte, options ...AcquireOption) (*Lease, error) {
	return s.acquire(ctx, key, terms{create: &kestrelv1.Creation{Value: value}}.with(options))
}

// Request takes an existing record over, with its whole bundle. An owner in the session's pool has
// it recalled, and finishes its work first; with any other the error is [ErrHeld], also if the record is
// handed to one meanwhile. It queues before the waiters of other pools, and like [Session.Acquire]
// it waits for as long as ctx lasts.
//
// A lease that the session has inherited is returned at once, and no longer fails back once the cell has heard.
func (s *Session) Request(ctx context.Context, key string) (*Lease, error) {
	l, err := s.acquire(ctx, key, terms{queue: true, existing: true, recall: true})
	if err == nil {
		l.takeUp()
	}
	return l, err
}

// takeUp tells the cell, once, that the controller has asked for a lease that came unasked.
func (l *Lease) takeUp() {
	if l.pushed {
		l.kept.Do(func() { go l.keep() })
	}
}

func (l *Lease) keep() {
	encode := func(id uint64, _ bool) *kestrelv1.Operation {
		request := &kestrelv1.AcquireRequest{Key: l.key, RequestId: id, IfExists: true, KeepFence: uint64(l.fence)}
		return &kestrelv1.Operation{Kind: &kestrelv1.Operation_Acquire{Acquire: request}}
	}
	for !l.Deadline().IsZero() {
		_, err := l.session.do(l.key, encode)
		if !passing(err) && !errors.Is(err, ErrUnknown) || !sleep.For(l.session.life, limits.RenewalPeriod) {
			return
		}
	}
}

// terms is what an acquire asks for.
type terms struct {
	bundle                  string
	queue, existing, recall bool
	create                  *kestrelv1.Creation
	expiry                  *Expiry
	// aliases has the changes by key, where an empty one stands for the only record.
	aliases map[string]*Aliases
	// withheld leaves it to the caller to disclose the lease.
	withheld bool
}

func (t terms) with(options []AcquireOption) terms {
	for _, option := range options {
		option(&t)
	}
	return t
}

func (t terms) check(key string) error {
	home, err := limits.Home(key)
	problems := []error{err, limits.Name("bundle label", t.bundle), limits.Value(t.create.GetValue()), t.expiry.check(), t.checkAliases(key)}
	for _, mate := range t.create.GetMates() {
		its, err := limits.Home(mate.Key)
		if err == nil && its != home {
			err = fmt.Errorf("a bundle stays within one home, but has %q and %q", key, mate.Key)
		}
		problems = append(problems, err, limits.Value(mate.Value))
	}
	switch {
	case t.create != nil && t.existing:
		return errors.New("a record that is to be created cannot be required to exist")
	case t.create == nil && t.expiry != nil:
		return errors.New("only a creation or a put can set an expiry")
	case len(t.create.GetMates()) >= limits.BatchRecords || t.create.SizeVT() > limits.BatchBytes:
		return fmt.Errorf("at most %d records and %d bytes are created at once", limits.BatchRecords, limits.BatchBytes)
	}
	return errors.Join(problems...)
}

func (s *Session) acquire(ctx context.Context, key string, wanted terms) (*Lease, error) {
	if err := wanted.check(key); err != nil {
		return nil, failf(ErrInvalid, "%v", err)
	}
	// The request may outlive the call, and the lease keeps no part of it.
	if wanted.create = proto.CloneOf(wanted.create); wanted.create != nil {
		wanted.create.Expiry = wanted.expiry.message()
		wanted.addAliases(key)
	}
	w := waiter{session: s, ctx: ctx, deadline: time.Now().Add(s.client.timeout), terms: wanted}
	for {
		w.announce(key)
		held, c, err := w.startClaim(key)
		if c != nil {
			held, err = w.finishClaim(c)
		}
		if err == nil {
			held.withdrawn.Store(false)
			held.asked.Store(true)
			if s.controller.Declines {
				held.takeUp()
			}
			return held, nil
		}
		if !w.triesAgain(err) {
			return nil, w.failure(key, err)
		}
		sleep.For(ctx, retryPause)
	}
}

func (w *waiter) triesAgain(err error) bool {
	switch {
	case errors.Is(err, errStoppedWaiting), errors.Is(err, ErrClosed):
		return false
	case w.create != nil && w.uncertain:
		// An heir may have deleted what this request created, and another would bring that back.
		return false
	case errors.Is(err, ErrOverQuota):
		return false
	case errors.Is(err, ErrUnknown), errors.Is(err, errRestart), errors.Is(err, errNoSession), errors.Is(err, errAskAgain):
		return true
	}
	return w.queue && !w.recall && errors.Is(err, ErrHeld) || w.patient && errors.Is(err, ErrRefused) && !errors.Is(err, ErrDenied)
}

// failure is what the caller is told. It is a refusal only if nothing is left of any of its requests.
func (w *waiter) failure(key string, err error) error {
	if w.last != nil && !w.uncertain {
		w.uncertain = !w.last.awaitUndone()
	}
	kind := ErrRefused
	if w.uncertain {
		kind = ErrUnknown
	}
	switch {
	case errors.Is(err, errStoppedWaiting):
		return fmt.Errorf("%w: %q was not granted, and the request is withdrawn: %w", kind, key, w.cause())
	case w.uncertain:
		return failf(kind, "%q was not granted, but a request may have applied before it was withdrawn: %v", key, err)
	}
	return err
}

var errStoppedWaiting = errors.New("stopped waiting")

// waiter is the caller of an acquire, across all its claims.
type waiter struct {
	session  *Session
	ctx      context.Context
	deadline time.Time
	terms
	// nextID is that of its next request.
	nextID uint64
	// patient is set once the caller has had a place in the queue, which lifts the deadline.
	patient bool
	// uncertain is set once a request may have had an effect that its cancel does not take back. Last is
	// the latest that had a place in the queue, which has no effect if the cancel comes in time.
	uncertain bool
	last      *claim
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

// startClaim sends a request once the session's earlier dealings with the key are over or queued,
// or returns the lease that the session has.
func (w *waiter) startClaim(key string) (*Lease, *claim, error) {
	s := w.session
	for {
		var over, placed chan struct{}
		// A lease's context takes the lock to answer.
		gaveUp := w.ctx.Err() != nil || !w.patient && !time.Now().Before(w.deadline)
		s.mu.Lock()
		l, others := s.leases[key], s.claims[key]
		unsettled := slices.IndexFunc(others, func(c *claim) bool { return !c.queued() })
		switch {
		case gaveUp:
			s.unlock()
			return nil, nil, errStoppedWaiting
		case s.closing || s.life.Err() != nil:
			s.unlock()
			return nil, nil, errSessionClosed
		case l != nil && l.claim == nil && l.ended == nil && w.create != nil && len(others) == 0:
			// Only the cell knows whether the lease has ended and the record been deleted since.
			defer s.unlock()
			return nil, w.send(key), nil
		case l.usable() && w.create == nil:
			s.unlock()
			return l, nil, nil
		case unsettled >= 0:
			if over = others[unsettled].cleared; others[unsettled].unanswered() {
				placed = others[unsettled].placed
			}
		case len(others) > 0 && !w.queue:
			s.unlock()
			if err := w.refusalBehindWait(key); err != nil {
				return nil, nil, err
			}
			over = others[0].cleared
			s.mu.Lock()
		case len(others) >= maxPlaces && (!w.recall || slices.ContainsFunc(others, (*claim).requests)):
			w.patient, over = true, others[0].cleared
		case l != nil:
			if l.dropped == nil {
				l.dropped = make(chan struct{})
			}
			over = l.dropped
		default:
			defer s.unlock()
			return nil, w.send(key), nil
		}
		s.unlock()
		select {
		case <-over:
		case <-placed:
		case <-time.After(limits.RenewalPeriod):
		case <-w.ctx.Done():
		}
	}
}

// refusalBehindWait answers a call that will not queue, while another of the session does. Only the cell knows whether
// the record has been deleted, and that wait ended with it. The result is then nil.
func (w *waiter) refusalBehindWait(key string) error {
	ctx, cancel := context.WithDeadline(w.ctx, w.deadline)
	defer cancel()
	_, err := w.session.client.Get(ctx, key)
	switch {
	case errors.Is(err, ErrNotFound):
		return nil
	case err != nil:
		return err
	case w.create != nil:
		return failf(ErrExists, "%q exists already", key)
	}
	return failf(ErrHeld, "the session is already waiting for %q", key)
}

func (w *waiter) send(key string) *claim {
	s := w.session
	c := &claim{
		session: s, key: key, id: w.nextID, waits: w.queue, whole: w.recall, withholds: w.withheld,
		firm: w.queue || w.create != nil, outcome: make(chan error, 1), placed: make(chan struct{}), cleared: make(chan struct{}),
	}
	s.claims[key], c.stale = append(s.claims[key], c), s.leases[key]
	sent, began := time.Now(), clock.Present()
	deadline := w.deadline
	if w.patient {
		deadline = sent.Add(s.client.timeout)
	}
	request := &kestrelv1.AcquireRequest{
		Key: key, Queue: w.queue, Bundle: w.bundle, RequestId: c.id, IfExists: w.existing, Recall: w.recall, Create: w.create,
		SharesLease: w.recall,
	}
	c.request = &operation{
		Home:     limits.HomeOf(key),
		Bytes:    w.create.SizeVT() + limits.AcquireWeight,
		Once:     true,
		Deadline: earlier(w.ctx, deadline),
		Request: functions{
			encoder: func(uint64, bool) *kestrelv1.Operation {
				c.date = s.renewals.last + 1
				request.Renewal = c.date
				return &kestrelv1.Operation{Kind: &kestrelv1.Operation_Acquire{Acquire: request}}
			},
			finisher: func(result *kestrelv1.OperationResult, err error) { c.answered(result.GetAcquire(), err, began) },
		},
	}
	s.submit(c.request, sent)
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
	if c.shared != nil {
		return c.shared, nil
	}
	c.conclude(err)
	if l := c.lease; l != nil && l.claim == nil {
		// The controller has been told of the lease, even if the caller was just giving up.
		c.clear()
		return l, nil
	} else if l != nil {
		l.drop()
	}
	for _, mate := range c.mates {
		if mate.pushed {
			// The cancel may find nothing to undo, and would then leave this one held.
			s.discard(mate.key, mate.fence, false)
		}
		mate.drop()
	}
	c.abandonLot()
	s.giveUp(c.request, err)
	if c.date != 0 && !c.refused {
		c.withdrawn = !errors.Is(err, errRestart)
		c.cancel()
		w.uncertain, w.last = w.uncertain || !c.wasQueued || w.last != nil && !w.last.undone, c
		return nil, err
	}
	c.clear()
	if s.leases[c.key] != nil && errors.Is(err, ErrHeld) {
		return nil, errRestart
	}
	return nil, err
}
