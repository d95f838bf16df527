package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/shared/sleep"
)

// finishPeriod is how often a withdrawal looks whether the controller has finished.
const finishPeriod = 5 * time.Millisecond

// Receipt names one request of an acquire. Keep it secret, as it has the session's token.
type Receipt struct {
	Session, Key string
	// Renewal is the sequence of the session's next renewal when the request was made.
	Request, Renewal uint64
}

// acquireName is what the cancel of an acquire must say.
type acquireName struct{ id, date uint64 }

// Withdraw undoes the acquire that was granted the lease, for a caller in another program that has given up on its answer.
// The lease and all that came with it are recalled. Once the controller has finished with them, their records go back as if the
// acquire had failed. It does nothing to a lease that came in another way. If another acquire has returned one of the rest,
// the undoing begins once that is withdrawn too. A lease that has been lost can still be withdrawn.
func (l *Lease) Withdraw() {
	s := l.session
	s.mu.Lock()
	defer s.unlock()
	l.withdrawn.Store(true)
	for _, mate := range append(l.others(), l) {
		if mate.withdrawn.Load() {
			mate.undoAcquire()
		}
	}
}

// undoAcquire begins a withdrawal, unless a caller still has something that came with the lease.
func (l *Lease) undoAcquire() {
	s, rest := l.session, slices.Clone(l.companions)
	for _, name := range l.cameWith {
		if mate := s.leases[name.key]; mate != nil && mate.fence == name.fence && mate.ended == nil {
			rest = append(rest, mate)
		}
	}
	if l.answers.id == 0 || slices.ContainsFunc(rest, func(mate *Lease) bool { return mate.asked.Load() && !mate.withdrawn.Load() }) {
		return
	}
	c := l.claimToCancel()
	c.beginUndoing()
	lot := append([]*Lease{l}, l.companions...)
	for _, each := range lot {
		// This keeps the recall from ending in a release, which would leave the record in the session's pool.
		each.lingering++
		each.recall()
	}
	go func() {
		for !c.takeBack(lot) && sleep.For(s.life, finishPeriod) {
			continue
		}
	}()
}

// claimToCancel stands for the acquire that was granted the lease, which it then no longer names.
func (l *Lease) claimToCancel() *claim {
	name := l.answers
	l.answers = acquireName{}
	return &claim{session: l.session, key: l.key, id: name.id, date: name.date, concluded: true, withdrawn: true, cleared: make(chan struct{})}
}

// takeBack ends the leases and cancels their acquire, unless the controller has yet to finish with one.
func (c *claim) takeBack(lot []*Lease) (done bool) {
	s := c.session
	s.mu.Lock()
	defer s.unlock()
	busy := func(l *Lease) bool { return l.working || l.recallUnseen || l.lingering > 1 || l.writes.Len() > 0 }
	if slices.ContainsFunc(lot, busy) {
		return false
	}
	var ended []fenced
	for _, l := range lot {
		if l.ended == nil {
			ended = append(ended, fenced{l.key, l.fence})
			s.shun(l.key, l.fence)
			l.end(ErrReleased)
			l.drop()
		}
	}
	for _, l := range lot {
		l.lingering--
		l.releaseRecalled()
	}
	if len(ended) == 0 && !errors.Is(lot[0].ended, ErrLost) {
		c.endUndoing()
		return true
	}
	s.claims[c.key] = append(s.claims[c.key], c)
	c.cancel()
	if len(ended) > 0 {
		go func() {
			// The cancel ends no mate that was pushed.
			<-c.cleared
			s.releaseLot(ended, returnTerms{})
		}()
	}
	return true
}

// announce chooses the ID of the caller's next request, and gives the controller its receipt.
func (w *waiter) announce(key string) {
	w.nextID = newRequestID()
	if s := w.session; s.controller.Asking != nil {
		s.mu.Lock()
		receipt := Receipt{s.token, key, w.nextID, s.renewals.last + 1}
		s.unlock()
		s.controller.Asking(w.ctx, receipt)
	}
}

// beginUndoing gives the controller a receipt that outlasts the request's call, as its cancel may.
func (c *claim) beginUndoing() {
	if s := c.session; s.controller.Undoing != nil && c.undoing == nil {
		c.undoing = &Receipt{s.token, c.key, c.id, c.date}
		s.controller.Undoing(*c.undoing, false)
	}
}

func (c *claim) endUndoing() {
	if c.undoing != nil {
		c.session.controller.Undoing(*c.undoing, true)
	}
}

// Cancel undoes an acquire that another process with this identity has left unanswered, given the receipt from
// [Controller.Asking] or [Controller.Undoing]. The record then does not pass to that session's pool, or fail back.
func (c *Client) Cancel(ctx context.Context, receipt Receipt) error {
	request := &kestrelv1.CancelRequest{Session: receipt.Session, Key: receipt.Key, RequestId: receipt.Request, Renewal: receipt.Renewal}
	return c.repeat(ctx, ErrUnknown, func(ctx context.Context, api kestrelv1.OwnershipClient) error {
		_, err := api.Cancel(ctx, request)
		return err
	})
}

// cancelLater goes on with a cancel that has outlived its session, for as long as the client lives. A session may leave
// thousands for a cell that is down, so they take turns.
func (c *Client) cancelLater(receipt Receipt) {
	for again := true; again; {
		select {
		case c.lateCancel <- struct{}{}:
		case <-c.life.Done():
			return
		}
		err := c.Cancel(c.life, receipt)
		again = mayMend(err) && sleep.For(c.life, limits.RenewalPeriod)
		<-c.lateCancel
	}
}

func mayMend(err error) bool { return passing(err) || errors.Is(err, ErrUnknown) }

// Cancel is [Client.Cancel] for a receipt of [Controller.Failed]. The session takes the record's later grants again,
// unless the error is one that a repeat may mend.
func (s *Session) Cancel(ctx context.Context, receipt Receipt) error {
	var record Record
	err := s.client.Cancel(ctx, receipt)
	if err == nil {
		// A grant that the cancel has recalled may still be on its way. Its fence is no higher than the record's is now.
		record, err = s.client.Get(ctx, receipt.Key)
	}
	if errors.Is(err, ErrNotFound) {
		err = nil
	}
	if mayMend(err) {
		return err
	}
	s.mu.Lock()
	defer s.unlock()
	s.noteReturn(receipt.Key, record.Fence)
	home := limits.HomeOf(receipt.Key)
	s.failed[home] = slices.DeleteFunc(s.failed[home], func(other Receipt) bool { return other == receipt })
	return err
}

// mayOweToFailed reports whether a grant may stem from an acquire of [Controller.Failed]. A receipt names only one record of a bundle.
func (s *Session) mayOweToFailed(grant *kestrelv1.Grant) bool {
	return len(s.failed) > 0 && slices.ContainsFunc(s.failed[limits.HomeOf(grant.GetKey())], func(receipt Receipt) bool {
		return receipt.Key == grant.GetKey() || grant.GetBundle() != ""
	})
}

func byHome(receipts []Receipt) map[string][]Receipt {
	found := map[string][]Receipt{}
	for _, receipt := range receipts {
		home := limits.HomeOf(receipt.Key)
		found[home] = append(found[home], receipt)
	}
	return found
}
