package client

import (
	"cmp"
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
	if err == nil && l.pushed {
		l.kept.Do(func() { go l.keep() })
	}
	return l, err
}

// keep tells the cell that the controller has asked for a lease that came unasked.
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
}

func (t terms) with(options []AcquireOption) terms {
	for _, option := range options {
		option(&t)
	}
	return t
}

func (t terms) check(key string) error {
	home, err := limits.Home(key)
	problems := []error{err, limits.Name("bundle label", t.bundle), limits.Value(t.create.GetValue())}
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
	case len(t.create.GetMates()) >= limits.BatchRecords || t.create.SizeVT() > limits.BatchBytes:
		return fmt.Errorf("at most %d records and %d bytes are created at once", limits.BatchRecords, limits.BatchBytes)
	}
	return errors.Join(problems...)
}

// claim is one attempt to acquire a record. A session has at most one for each key, from the
// request until the lease is handed over or the request is known to be undone.
type claim struct {
	session *Session
	key     string
	id      uint64
	// request is on its way to the cell. Date is zero until it has left.
	request *operation
	date    uint64
	// refused says that the cell has turned it down, and undone that its cancel has left nothing of it.
	refused, undone bool
	// line is set while the claim is queued, and lease once it is granted.
	line  *lifeline
	lease *Lease
	// stale is the lease that the session had of a record that is to be created. It is over if that succeeds.
	stale *Lease
	// mates holds the rest of a bundle that came with the lease.
	mates []*Lease
	// lot is all that was new in that bundle, some of which may have been pushed or answer another claim.
	lot []*kestrelv1.Grant
	// terms is what was asked for, and sharers the later callers that wait for the same.
	terms   terms
	sharers []*waiter
	// waits says that the caller is willing to queue, and withdrawn that it has been told of a failure.
	waits, withdrawn bool
	// recalls says that the claim is a request, or serves one.
	recalls bool
	// unheeded counts the times that the record has gone to an owner from which the claim cannot recall it.
	unheeded int
	// whole says that the lease is the last of a bundle that comes as one.
	whole bool
	// firm says that the caller gets its lease even if that is recalled first, rather than ask again:
	// a creation cannot be repeated, and a waiter would lose its place.
	firm bool
	// Events can overtake the answer. These record the ones that would make it out of date.
	revoked  Fence
	frozenAt uint64
	// epoch is the home's in the answer.
	epoch     uint64
	wasQueued bool

	concluded bool
	outcome   chan error
	// cleared is closed when the next claim to the key may start.
	cleared chan struct{}
}

// errRestart concludes a claim that must be cancelled and made again.
var errRestart = errors.New("its lease or its place in the queue ended first")

func (s *Session) acquire(ctx context.Context, key string, wanted terms) (*Lease, error) {
	if err := wanted.check(key); err != nil {
		return nil, failf(ErrInvalid, "%v", err)
	}
	// The request may outlive the call, and the lease keeps no part of it.
	wanted.create = proto.CloneOf(wanted.create)
	w := waiter{session: s, ctx: ctx, deadline: time.Now().Add(s.client.timeout), terms: wanted}
	for {
		held, c, err := w.startClaim(key)
		if c != nil {
			held, err = w.finishClaim(c)
		}
		if err == nil {
			held.asked.Store(true)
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
	case errors.Is(err, ErrUnknown), errors.Is(err, errRestart), errors.Is(err, errNoSession), errors.Is(err, errAskAgain):
		return true
	}
	return w.queue && !w.recall && errors.Is(err, ErrHeld) || w.patient && errors.Is(err, ErrRefused) && !errors.Is(err, ErrDenied)
}

// failure is what the caller is told. It is a refusal only if nothing is left of any of its requests.
func (w *waiter) failure(key string, err error) error {
	// Nothing is left of the recall of a record that is gone.
	w.uncertain = w.uncertain || w.recalled && !errors.Is(err, ErrNotFound)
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
	// patient is set once the caller has had a place in the queue, which lifts the deadline.
	patient bool
	// uncertain is set once a request may have had an effect that its cancel does not take back. Last is
	// the latest that had a place in the queue, which has no effect if the cancel comes in time.
	uncertain bool
	last      *claim
	// recalled says that the cell may have recalled the record for another caller's claim.
	recalled bool
	// looked says that the record has been read, and written that it then had a value.
	looked, written bool
	// shared is the claim among whose sharers the caller is, and adopted says that its own caller has left it to this one.
	shared  *claim
	adopted bool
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
func (w *waiter) startClaim(key string) (*Lease, *claim, error) {
	s := w.session
	for {
		var busy chan struct{}
		// A lease's context takes the lock to answer.
		gaveUp := w.ctx.Err() != nil || !w.patient && !time.Now().Before(w.deadline)
		s.mu.Lock()
		switch l, earlier := s.leases[key], s.claims[key]; {
		case w.stopSharing():
			s.unlock()
			return nil, earlier, nil
		case gaveUp:
			s.unlock()
			return nil, nil, errStoppedWaiting
		case s.closing || s.life.Err() != nil:
			s.unlock()
			return nil, nil, errSessionClosed
		case l != nil && l.claim == nil && l.ended == nil && w.create != nil && earlier == nil:
			// Only the cell knows whether the lease has ended and the record been deleted since.
			defer s.unlock()
			return nil, w.send(key), nil
		case l != nil && l.claim == nil && l.ended == nil && w.create == nil && !l.recalled:
			defer s.unlock()
			if w.written && l.version == 0 {
				return nil, nil, failf(ErrNotFound, "%q was deleted, and an acquire has made it anew", key)
			}
			return l, nil, nil
		case earlier.queued() && w.create != nil:
			s.unlock()
			// Only the cell knows whether the record has been deleted, and the wait ended with it.
			if _, err := s.client.Get(w.ctx, key); !errors.Is(err, ErrNotFound) {
				return nil, nil, cmp.Or(err, failf(ErrExists, "%q exists already", key))
			}
			busy = earlier.cleared
			s.mu.Lock()
		case earlier.queued() && !w.queue:
			s.unlock()
			return nil, nil, failf(ErrHeld, "the session is already waiting for %q", key)
		case earlier.queued() && w.existing && !w.looked:
			s.unlock()
			if err := w.lookAt(key); err != nil {
				return nil, nil, err
			}
			continue
		case earlier.queued() && w.recall && !earlier.recalls:
			unheeded := earlier.unheeded
			s.unlock()
			if err := w.recallFor(earlier, unheeded); err != nil {
				return nil, nil, err
			}
			w.patient, busy = true, earlier.cleared
			s.mu.Lock()
		case earlier != nil:
			w.patient = w.patient || earlier.queued()
			if busy = earlier.cleared; earlier.queued() && earlier.terms == w.terms {
				w.shared, earlier.sharers = earlier, append(earlier.sharers, w)
			}
		case l != nil:
			if l.dropped == nil {
				l.dropped = make(chan struct{})
			}
			busy = l.dropped
		default:
			defer s.unlock()
			return nil, w.send(key), nil
		}
		s.unlock()
		select {
		case <-busy:
		case <-time.After(limits.RenewalPeriod):
		case <-w.ctx.Done():
		}
	}
}

// stopSharing reports whether the claim that the caller has shared is now its own.
func (w *waiter) stopSharing() (adopted bool) {
	if c := w.shared; c != nil {
		c.sharers = slices.DeleteFunc(c.sharers, func(other *waiter) bool { return other == w })
	}
	adopted, w.shared, w.adopted = w.adopted, nil, false
	return adopted
}

// lookAt is for a caller that needs the record to exist, and waits behind another's claim. That may outlast a
// delete, which then shows only in the version.
func (w *waiter) lookAt(key string) error {
	record, err := w.session.client.Get(w.ctx, key)
	if w.ctx.Err() != nil {
		return errStoppedWaiting
	} else if err != nil {
		return err
	}
	w.looked, w.written = true, record.Version > 0
	return nil
}

// recallFor has the cell recall the record for a claim that is in its queue, whose lease then serves both callers.
// Nothing takes that back while the claim waits. Unheeded is the claim's count until now: an event can overtake the answer.
func (w *waiter) recallFor(earlier *claim, unheeded int) error {
	s, outcome := w.session, make(chan error, 1)
	go func() {
		_, err := s.do(earlier.key, func(id uint64, _ bool) *kestrelv1.Operation {
			request := &kestrelv1.AcquireRequest{Key: earlier.key, RequestId: id, IfExists: true, RecallFor: earlier.id}
			return &kestrelv1.Operation{Kind: &kestrelv1.Operation_Acquire{Acquire: request}}
		})
		outcome <- err
	}()
	select {
	case <-w.ctx.Done():
		w.recalled = true
		return errStoppedWaiting
	case err := <-outcome:
		w.recalled = w.recalled || err == nil || errors.Is(err, ErrUnknown)
		if errors.Is(err, ErrNotFound) {
			// The claim is over, and the session will hear how.
			return nil
		}
		s.mu.Lock()
		defer s.unlock()
		if err == nil {
			earlier.recalls, earlier.whole = earlier.unheeded == unheeded, true
		}
		return err
	}
}

func (w *waiter) send(key string) *claim {
	s := w.session
	c := &claim{
		session: s, key: key, id: newRequestID(), waits: w.queue, terms: w.terms, recalls: w.recall, whole: w.recall,
		firm: w.queue || w.create != nil, outcome: make(chan error, 1), cleared: make(chan struct{}),
	}
	s.claims[key], c.stale = c, s.leases[key]
	sent, began := time.Now(), clock.Present()
	deadline := w.deadline
	if w.patient {
		deadline = sent.Add(s.client.timeout)
	}
	request := &kestrelv1.AcquireRequest{
		Key: key, Queue: w.queue, Bundle: w.bundle, RequestId: c.id, IfExists: w.existing, Recall: w.recall, Create: w.create,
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
	if errors.Is(err, errStoppedWaiting) && c.queued() && len(c.sharers) > 0 {
		// To cancel would send that caller to the back of the queue.
		c.sharers[0].adopted = true
		return nil, err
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

// withdrawGrace is how long a caller that has given up waits to hear that it has left the queue.
const withdrawGrace = time.Second

// cancel has the cell undo the request, and then clears the claim.
func (c *claim) cancel() {
	s, request := c.session, &kestrelv1.CancelRequest{Key: c.key, RequestId: c.id, Renewal: c.date}
	s.cancelling[c.id] = struct{}{}
	go func() {
		result := s.insist(c.key, func(uint64, bool) *kestrelv1.Operation {
			return &kestrelv1.Operation{Kind: &kestrelv1.Operation_Cancel{Cancel: request}}
		})
		s.mu.Lock()
		defer s.unlock()
		delete(s.cancelling, c.id)
		c.undone = result != nil && !result.Late
		c.clear()
	}()
}

func (c *claim) awaitUndone() bool {
	select {
	case <-c.cleared:
		return c.undone
	case <-time.After(withdrawGrace):
		return false
	}
}

// answered takes the node's answer to the request, which was sent no earlier than the given time.
func (c *claim) answered(answer *kestrelv1.AcquireResponse, err error, sent clock.Instant) {
	s := c.session
	if err != nil {
		if c.unanswered() {
			c.refused = !errors.Is(err, ErrUnknown)
			c.conclude(err)
		}
		return
	}
	a := s.attachment(answer.GetCursor().GetCell(), answer.GetCursor().GetAttachment())
	if a != nil && answer.Fresh {
		a.extend(sent)
	}
	if l := s.leases[c.key]; l != nil && l == c.stale {
		l.drop()
	}
	c.epoch = answer.GetEpoch()
	switch moving := s.moving[limits.HomeOf(c.key)]; {
	case !c.unanswered():
	case c.epoch < c.frozenAt && moving != nil && c.revoked == 0:
		// The home's next cell repeats the grant, or names the place in the queue.
		c.queueOn(moving)
	case a == nil || c.epoch < c.frozenAt, answer.Grant == nil && c.revoked != 0:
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

// queued reports whether a claim, which may be nil, has a place in its record's queue.
func (c *claim) queued() bool { return c != nil && c.line != nil && c.waits }

func (c *claim) unanswered() bool { return !c.concluded && c.line == nil && c.lease == nil }

// awaits reports whether the caller still wants the grant for a request.
func (c *claim) awaits(id uint64) bool { return c.id == id && !c.concluded && c.lease == nil }

// shuns reports whether a pushed grant of the claim's record may stem from the claim itself, which
// has failed and is not yet undone: by failback, or through the pool.
func (c *claim) shuns() bool {
	return c != nil && c.withdrawn && (c.session.controller.Failback || c.session.controller.Capacity > 0)
}

// hide keeps a new lease from the controller until the claim is concluded.
func (c *claim) hide(l *Lease) {
	if l.claim = c; l.key != c.key {
		c.mates = append(c.mates, l)
		return
	}
	c.leaveQueue()
	c.lease = l
}

// reveal gives the controller the claim's lease, and what came with it.
func (c *claim) reveal() {
	s, told := c.session, len(c.session.events)
	c.lease.claim, c.lease.companions = nil, c.mates
	s.emit(Granted, c.lease)
	for _, mate := range c.mates {
		mate.claim = nil
		s.emit(Granted, mate)
	}
	if len(c.mates) > 0 || c.whole && c.lease.bundle != "" {
		s.markWhole(told)
	}
	for _, l := range append([]*Lease{c.lease}, c.mates...) {
		if l.recallDue {
			l.recall()
		} else if l != c.lease {
			l.review()
		}
	}
	c.conclude(nil)
}

func (c *claim) queueOn(line *lifeline) {
	c.leaveQueue()
	c.line, c.wasQueued = line, c.waits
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
