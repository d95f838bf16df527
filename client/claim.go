package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/limits"
)

// Each call that waits for a record has a claim of its own, and the cell gives each its own place in the queue, on its own
// terms. A grant answers one of them. The session's other claims to the record then take that lease too, and leave the queue.

// maxPlaces is how many places a session takes in one record's queue, which must keep room for others. Further callers wait for one.
// Its first request gets a place even so, since acquires recall nothing.
const maxPlaces = limits.FurtherPlaces

// claim is one attempt to acquire a record. It lasts from the request until the lease is handed over, or the
// request is known to be undone.
type claim struct {
	session *Session
	key     string
	id      uint64
	// request is on its way to the cell. Date is zero until it has left.
	request *operation
	date    uint64
	// refused says that the cell has turned it down, and undone that its cancel has left nothing of it.
	refused, undone bool
	// undoing is the receipt that the controller keeps while the request is being cancelled.
	undoing *Receipt
	// line is set while the claim is queued, and lease once it is granted.
	line  *lifeline
	lease *Lease
	// stale is the lease that the session had of a record that is to be created. It is over if that succeeds.
	stale *Lease
	// mates holds the rest of a bundle that came with the lease.
	mates []*Lease
	// lot is all that was new in that bundle, some of which may have been pushed or answer another claim.
	lot []*kestrelv1.Grant
	// shared is the lease that has answered another claim, and serves this one's caller too.
	shared *Lease
	// waits says that the caller is willing to queue, and withdrawn that it has been told of a failure.
	waits, withdrawn bool
	// whole says that the lease is the last of a bundle that comes as one.
	whole bool
	// firm says that the caller gets its lease even if that is recalled first, rather than ask again:
	// a creation cannot be repeated, and a waiter would lose its place.
	firm bool
	// withholds says that only the caller is to know of the lease.
	withholds bool
	// Events can overtake the answer. These record the ones that would make it out of date.
	revoked  Fence
	frozenAt uint64
	// epoch is the home's in the answer.
	epoch     uint64
	wasQueued bool

	concluded bool
	outcome   chan error
	// placed is closed when the claim is first queued, and cleared when nothing is left of it.
	placed, cleared chan struct{}
}

// errRestart concludes a claim that must be cancelled and made again.
var errRestart = errors.New("its lease or its place in the queue ended first")

// withdrawGrace is how long a caller that has given up waits to hear that it has left the queue.
const withdrawGrace = time.Second

// cancel has the cell undo the request, and then clears the claim.
func (c *claim) cancel() {
	s, request := c.session, &kestrelv1.CancelRequest{Key: c.key, RequestId: c.id, Renewal: c.date}
	s.cancelling[c.id] = struct{}{}
	c.beginUndoing()
	go func() {
		result := s.insist(c.key, func(uint64, bool) *kestrelv1.Operation {
			return &kestrelv1.Operation{Kind: &kestrelv1.Operation_Cancel{Cancel: request}}
		})
		s.mu.Lock()
		defer s.unlock()
		delete(s.cancelling, c.id)
		c.undone = result != nil && !result.Late
		if result != nil || s.life.Err() == nil {
			c.endUndoing()
		} else {
			go s.client.cancelLater(Receipt{s.token, c.key, c.id, c.date})
		}
		s.noteReturn(c.key, Fence(result.GetReturnedFence()))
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
	case answer.Grant == nil && c.waits:
		c.queueOn(a.lifeline)
		s.leases[c.key].share()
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

// queued reports whether a claim has a place in its record's queue.
func (c *claim) queued() bool { return c.line != nil && c.waits }

// requests reports whether a queued claim recalls the record.
func (c *claim) requests() bool { return c.whole }

// usable reports whether a lease, which may be nil, can be given to one more caller.
func (l *Lease) usable() bool {
	return l != nil && l.claim == nil && !l.withheld && l.ended == nil && !l.recalled
}

// awaiting is the claim whose caller still wants the grant for a request, or nil.
func (s *Session) awaiting(key string, id uint64) *claim {
	for _, c := range s.claims[key] {
		if c.id == id && !c.concluded && c.lease == nil {
			return c
		}
	}
	return nil
}

func (c *claim) unanswered() bool { return !c.concluded && c.line == nil && c.lease == nil }

// fromFailedClaim reports whether a pushed grant may stem from a claim that has failed: by failback, or through the pool.
// Any may until the claim is undone. The cancel's answer then names the one that does.
func (s *Session) fromFailedClaim(grant *kestrelv1.Grant) bool {
	if Fence(grant.GetFence()) <= s.returned[grant.GetKey()] || s.mayOweToFailed(grant) {
		return true
	}
	if !s.controller.Failback && s.controller.Capacity == 0 {
		return false
	}
	return slices.ContainsFunc(s.claims[grant.GetKey()], func(c *claim) bool { return c.withdrawn })
}

// noteReturn remembers the fence under which a failed claim's record has come back, until that grant has arrived.
func (s *Session) noteReturn(key string, fence Fence) {
	known := max(s.returned[key], s.discarded[key])
	if l := s.leases[key]; l != nil {
		known = max(known, l.fence)
	}
	if fence > known {
		s.returned[key] = fence
	}
}

// hide keeps a new lease from the controller until the claim is concluded.
func (c *claim) hide(l *Lease) {
	if l.claim = c; l.key != c.key {
		c.mates = append(c.mates, l)
		return
	}
	c.leaveQueue()
	c.lease, l.withheld = l, c.withholds
	l.answers = acquireName{c.id, c.date}
}

// reveal gives the controller the claim's lease, and what came with it.
func (c *claim) reveal() {
	s, told := c.session, len(c.session.events)
	c.lease.claim, c.lease.companions = nil, c.mates
	requested := slices.ContainsFunc(s.claims[c.key], func(other *claim) bool { return other.whole })
	for _, grant := range c.lot {
		if grant.Key != c.key {
			c.lease.cameWith = append(c.lease.cameWith, fenced{grant.Key, Fence(grant.Fence)})
		}
	}
	s.emit(Granted, c.lease)
	for _, mate := range c.mates {
		mate.claim = nil
		s.emit(Granted, mate)
	}
	if len(c.mates) > 0 || requested && c.lease.bundle != "" {
		s.markWhole(told)
	}
	for _, l := range append([]*Lease{c.lease}, c.mates...) {
		if l.recallDue {
			l.recall()
		} else if l != c.lease {
			l.review()
		}
		l.share()
	}
	c.conclude(nil)
}

// share gives a new lease to the other callers that wait for it. If it has come recalled they keep their places.
func (l *Lease) share() {
	for _, c := range l.session.claims[l.key] {
		if c.queued() && l.usable() {
			c.shared = l
			c.conclude(nil)
			c.cancel()
		}
	}
}

// awaitPlacesLeft comes before a lease is released or its record deleted. While a claim that has shared the lease is still
// in the queue, the cell would grant the record to that.
func (l *Lease) awaitPlacesLeft(ctx context.Context) error {
	leaving, timeout := l.placesLeaving(), time.After(l.session.client.timeout)
	for interrupted := ctx.Done(); len(leaving) > 0; {
		select {
		case <-leaving[0].cleared:
			leaving = leaving[1:]
		case <-timeout:
			return failf(ErrRefused, "the session has yet to leave the queue of %q", l.key)
		case <-interrupted:
			// A recalled lease may still be deleted under its own context.
			if !errors.Is(context.Cause(ctx), ErrRecalled) {
				return failf(ErrRefused, "the caller gave up: %v", context.Cause(ctx))
			}
			interrupted = nil
		}
	}
	return nil
}

// placesLeaving lists the session's claims that are on their way out of the record's queue.
func (l *Lease) placesLeaving() (leaving []*claim) {
	s := l.session
	s.mu.Lock()
	defer s.unlock()
	for _, c := range s.claims[l.key] {
		if c.concluded && c.wasQueued && c.lease != l {
			leaving = append(leaving, c)
		}
	}
	return leaving
}

func (c *claim) queueOn(line *lifeline) {
	c.leaveQueue()
	if c.waits && !c.wasQueued {
		close(c.placed)
	}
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
	claims := c.session.claims
	claims[c.key] = slices.DeleteFunc(slices.Clone(claims[c.key]), func(other *claim) bool { return other == c })
	if len(claims[c.key]) == 0 {
		delete(claims, c.key)
	}
	close(c.cleared)
}
