package client

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/shared/pipeline"
)

// Lease is a session's ownership of one record under one fence.
type Lease struct {
	session     *Session
	key, bundle string
	fence       Fence
	pushed      bool
	// companions came with this lease in answer to its acquire.
	companions []*Lease
	// cameWith names the other grants of its lot, which may have answered acquires of their own.
	cameWith []fenced
	kept     sync.Once
	// answers names the acquire that was granted the lease, if any. The session's lock guards it.
	answers acquireName
	// asked says that an acquire has returned the lease, even if it was pushed, and withdrawn that Withdraw has been called since.
	asked, withdrawn atomic.Bool

	// The rest is guarded by the session's lock.

	// line is nil once the cell is known to have ended the lease.
	line *lifeline
	// epoch is the home's in the newest grant, whose cell keeps the lease alive.
	epoch uint64
	// claim is the acquire that waits for the lease, which until then is hidden from the controller.
	claim *claim
	// withheld keeps it hidden after that, until it is disclosed.
	withheld bool
	// ended is ErrLost or ErrReleased once the controller may no longer write.
	ended error
	// doubted is whether the controller was last told of doubt.
	doubted                bool
	recalled, recallUnseen bool
	// parted says that the controller's last event was Released. Only Resumed may follow that.
	parted bool
	// undecided says that a handoff or delete is under way, whose refusal resumes the lease. Unwanted
	// says that Release has been called since, so that it does not.
	undecided, unwanted bool
	// recallDue says that a recall has come, which waits while the lease is hidden.
	recallDue bool
	// working is whether Work runs, and worked whether it has started since the last interruption.
	working, worked bool
	// lingering counts the calls of Linger that are not done.
	lingering int32
	// place is its index in line.leases.
	place int32
	// workFrom, once Work is due, is the sequence of the first write that it does not wait for.
	workFrom uint64
	ctx      *leaseContext

	value   []byte
	version uint64
	// aliases is nil if the record has had none under this lease.
	aliases *knownAliases
	writes  pipeline.Chain[request]
	// writeTurn is that of the last write which has started.
	writeTurn uint64
	// whenIdle runs once there are no unfinished writes.
	whenIdle func()
	// departure is the release or handoff that has ended the lease, if one has.
	departure *departure
	// dropped, if anyone waits for it, is closed when the session forgets the lease.
	dropped chan struct{}
}

// Key names the record.
func (l *Lease) Key() string { return l.key }

// Fence is the grant's number. Give it to whatever the controller commands outside Kestrel.
func (l *Lease) Fence() Fence { return l.fence }

// Bundle is the record's label, or empty.
func (l *Lease) Bundle() string { return l.bundle }

// Pushed reports whether the record was inherited or handed over, rather than acquired.
func (l *Lease) Pushed() bool { return l.pushed }

// Value returns the record as it was granted, or as the lease's last acknowledged write left it.
// The caller must not change the bytes.
func (l *Lease) Value() (value []byte, version uint64) {
	l.session.mu.Lock()
	defer l.session.unlock()
	return l.value, l.version
}

// Err is nil if the controller may act as the owner now, and otherwise [ErrDoubt], [ErrRecalled],
// [ErrLost] or [ErrReleased]. It reads the clock, so it is right even just after a pause or a suspend.
func (l *Lease) Err() error {
	l.session.mu.Lock()
	defer l.session.unlock()
	return l.check()
}

// Deadline is when the lease falls into doubt unless another renewal is confirmed. It is the zero
// time once the lease has ended, and only then. Go's timers and comparisons of times miss a suspend, so ask again before acting.
// To pass it to another process, set [Controller.Delegates].
func (l *Lease) Deadline() time.Time {
	l.session.mu.Lock()
	defer l.session.unlock()
	if l.ended != nil {
		return time.Time{}
	}
	if l.line.deadline.IsZero() {
		// Its cell has yet to confirm a renewal.
		return time.Unix(0, 0)
	}
	return l.line.deadline.Time()
}

// Context ends when the controller must stop acting as the owner, with [Lease.Err] as its cause.
// A lease that resumes has a new context.
func (l *Lease) Context() context.Context {
	l.session.mu.Lock()
	defer l.session.unlock()
	return l.context(l.check())
}

// leaseContext makes Err read the clock, since timers are late in a process that has been paused.
type leaseContext struct {
	context.Context
	cancel context.CancelCauseFunc
	lease  *Lease
}

func (c *leaseContext) Err() error {
	if c.Context.Err() == nil {
		_ = c.lease.Err()
	}
	return c.Context.Err()
}

func (l *Lease) context(state error) context.Context {
	if l.ctx != nil {
		return l.ctx
	}
	ctx, cancel := context.WithCancelCause(context.Background())
	if state != nil {
		cancel(state)
		return ctx
	}
	l.ctx = &leaseContext{ctx, cancel, l}
	return l.ctx
}

func (l *Lease) check() error {
	if l.line != nil {
		l.line.check()
	}
	switch {
	case l.ended != nil:
		return l.ended
	case l.doubted:
		return ErrDoubt
	case l.recalled:
		return ErrRecalled
	}
	return nil
}

// interrupt ends the lease's context.
func (l *Lease) interrupt(cause error) {
	if l.ctx != nil {
		l.ctx.cancel(cause)
	}
	l.ctx, l.worked, l.workFrom = nil, false, 0
}

// join puts the lease on the lifeline that decides its deadline from now on.
func (l *Lease) join(line *lifeline) {
	if l.line != line {
		if l.line != nil {
			l.line.remove(l)
		}
		line.add(l)
	}
	line.check()
	l.review()
}

// review takes whatever step the lease's state calls for. It may be called at any time.
func (l *Lease) review() {
	s := l.session
	if l.whenIdle != nil && l.writes.Len() == 0 {
		go l.whenIdle()
		l.whenIdle = nil
	}
	if l.ended != nil {
		return
	}
	if l.claim != nil {
		if !l.line.alive || l != l.claim.lease || l.claim.concluded && len(l.claim.mates) > 0 {
			return
		}
		if l.claim.reveal(); l.ended != nil {
			return
		}
	}
	if l.doubted == l.line.alive {
		if l.doubted = !l.line.alive; l.doubted {
			l.interrupt(ErrDoubt)
			s.emit(Doubt, l)
		} else {
			s.emit(Resumed, l)
		}
	}
	switch {
	case l.working, l.withheld:
	case l.recalled:
		l.releaseRecalled()
	case !l.doubted && !l.worked && s.controller.Work != nil:
		// Work waits for earlier writes, so that it starts from their value. Later ones may never stop coming.
		if l.workFrom = cmp.Or(l.workFrom, l.writes.Next()); l.writes.FinishedBefore(l.workFrom) {
			l.working, l.worked = true, true
			go l.work(l.context(nil))
		}
	}
}

func (l *Lease) work(ctx context.Context) {
	defer func() {
		l.session.mu.Lock()
		defer l.session.unlock()
		l.working = false
		l.review()
		l.releaseRecalled()
	}()
	l.session.controller.Work(ctx, l)
}

// recall asks the controller to finish with the lease.
func (l *Lease) recall() {
	if l.claim != nil {
		if l.recallDue = true; !l.claim.firm || l.session.closing {
			l.drop()
		}
		return
	}
	if l.recalled {
		return
	}
	l.recalled = true
	if l.ended == nil {
		l.interrupt(ErrRecalled)
		l.recallUnseen = l.session.controller.Notify != nil && !l.parted
		l.session.emit(Recalled, l)
		l.review()
	}
}

// end stops the controller's belief in the lease. The cell may still hold it.
func (l *Lease) end(cause error) {
	if l.ended != nil {
		return
	}
	l.ended = cause
	l.interrupt(cause)
	switch {
	case l.claim != nil:
		l.claim.restart()
	case errors.Is(cause, ErrLost):
		l.session.emit(Lost, l)
	default:
		l.session.emit(Released, l)
	}
}

// restore takes the lease up again after the cell has refused to end it.
func (l *Lease) restore() {
	if l.undecided = false; l.line == nil || l.session.ceased || l.unwanted && l.goesWithClose() {
		return
	}
	if l.unwanted {
		l.insistOnRelease(l.ownRelease())
		return
	}
	l.ended, l.doubted, l.departure = nil, true, nil
	l.line.check()
	l.review()
	l.share()
}

// drop forgets the lease. Unless the controller has let go already, it is lost.
func (l *Lease) drop() {
	if l.line == nil {
		return
	}
	l.end(ErrLost)
	delete(l.session.leases, l.key)
	l.leaveBundle()
	if l.line != nil {
		l.line.remove(l)
	}
	if l.dropped != nil {
		close(l.dropped)
	}
}
