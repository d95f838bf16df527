package client

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/shared/limits"
)

// Release ends the lease at once for the controller, lets its writes in flight finish, and then
// frees the record for the next in its queue. [ErrFenced] says that the lease was over already.
// Any other error is [ErrUnknown], and the library keeps trying.
//
// A recalled record passes on as the recall says, or to its pool if the request for it was withdrawn. While a
// session closes that has a pool, has called [Session.DrainTo] or was handed the record's bundle, the record goes
// with the close, which is yet to come, and the error is [ErrUnknown].
func (l *Lease) Release(ctx context.Context) error {
	return l.leaveAndWait(ctx, "")
}

// ownRelease is the release that the controller has asked for. One that may only answer a recall does not
// say that nobody need own the record.
func (l *Lease) ownRelease() *kestrelv1.ReleaseRequest {
	return &kestrelv1.ReleaseRequest{Key: l.key, Fence: uint64(l.fence), ToPool: l.recalled, NoReturn: l.recalled}
}

// Handoff is like [Lease.Release], but grants the record to a running controller: "name@site", or
// "name" if it is at this site or the record's. If the cell refuses, the lease resumes. If the
// outcome is unknown, the record goes to that controller or else to its pool. For the shortest pause
// in the record's writes, call [Lease.PrepareHandoff] first.
//
// A namesake at another site gets the record only if neither of those two has one.
// The lease's whole bundle goes with it. To hand its mates to the same controller then does nothing more.
func (l *Lease) Handoff(ctx context.Context, to string) error {
	if err := checkSuccessor(to); err != nil {
		return err
	}
	return l.leaveAndWait(ctx, to)
}

// PrepareHandoff connects a controller to the record's cell, which across regions can take two
// seconds. Call it while still writing: a [Lease.Handoff] in the next 5 s then leaves the record
// without a writer for about a round trip less. It does nothing to the lease, whatever its error.
func (l *Lease) PrepareHandoff(ctx context.Context, to string) error {
	if err := checkSuccessor(to); err != nil {
		return err
	}
	return l.session.client.repeat(ctx, ErrRefused, func(ctx context.Context, api kestrelv1.OwnershipClient) error {
		_, err := api.PrepareHandoff(ctx, &kestrelv1.PrepareHandoffRequest{Key: l.key, To: to})
		return err
	})
}

func checkSuccessor(to string) error {
	name, site, _ := strings.Cut(to, "@")
	if name == "" {
		return failf(ErrInvalid, "a handoff needs a controller's name")
	}
	if err := errors.Join(limits.Name("controller name", name), limits.Name("site name", site)); err != nil {
		return failf(ErrInvalid, "%v", err)
	}
	return nil
}

// leaveAndWait hands the record to a controller, or releases it if none is named.
func (l *Lease) leaveAndWait(ctx context.Context, to string) error {
	s, request := l.session, &kestrelv1.ReleaseRequest{To: to}
	s.mu.Lock()
	if to == "" {
		request = l.ownRelease()
	}
	if l.ended == nil && request.To == "" && l.goesWithClose() {
		defer s.unlock()
		l.leaveToPool()
		return failf(ErrUnknown, "%q passes on when its session has closed", l.key)
	}
	d := l.departure
	if l.ended == nil {
		d = l.leave(request)
		d.called = true
	} else if d == nil || d.request.To == "" || d.request.To != request.To || d.request.Key == l.key {
		defer s.unlock()
		l.unwanted = l.unwanted || request.To == ""
		return l.over()
	}
	s.unlock()
	ctx, cancel := s.client.bound(ctx)
	defer cancel()
	for interrupted := ctx.Done(); ; {
		select {
		case <-d.done:
			return d.err
		case <-interrupted:
			// The caller may well have passed the lease's own context, which has just ended.
			if !endedByLease(ctx) {
				return l.stopWaiting(d, context.Cause(ctx))
			}
			var cancel context.CancelFunc
			ctx, cancel = s.client.bound(context.Background())
			defer cancel()
			interrupted = ctx.Done()
		}
	}
}

// goesWithClose reports whether a release must be left to the session's close. The cell knows nothing of that
// recall, and would keep the record from its pool, bundle and successor. A bundle that was pushed may have a pool of its own.
func (l *Lease) goesWithClose() bool {
	s := l.session
	return s.closing && (s.controller.Pool != "" || s.namedSuccessor || l.pushed && l.bundle != "")
}

// stopWaiting returns the outcome of a departure as far as it is known. Once that has been called
// unknown, the lease must not resume.
func (l *Lease) stopWaiting(d *departure, cause error) error {
	l.session.mu.Lock()
	defer l.session.unlock()
	select {
	case <-d.done:
		return d.err
	default:
		d.abandoned = true
		return failf(ErrUnknown, "the release of %q goes on: %v", l.key, cause)
	}
}

// endedByLease reports whether ctx ended because a lease's context did.
func endedByLease(ctx context.Context) bool {
	cause := context.Cause(ctx)
	return errors.Is(cause, ErrReleased) || errors.Is(cause, ErrRecalled) || errors.Is(cause, ErrLost) || errors.Is(cause, ErrDoubt)
}

// over is the error for using a lease that has ended.
func (l *Lease) over() error {
	if l.undecided && l.line != nil && !l.unwanted && (l.departure == nil || !l.departure.abandoned) {
		return failf(ErrRefused, "%q is being handed off or deleted, and its lease resumes if that is refused", l.key)
	}
	return failf(ErrFenced, "%q under fence %d: %v", l.key, l.fence, l.ended)
}

// unlessOver returns the outcome of a handoff or delete. It is no refusal once the lease cannot resume.
func (l *Lease) unlessOver(err error) error {
	if l.line == nil && errors.Is(err, ErrRefused) && !errors.Is(err, ErrClosed) {
		return failf(ErrFenced, "%q under fence %d was lost meanwhile: %v", l.key, l.fence, err)
	}
	return err
}

// leaveToPool gives up a recalled lease. A closing session gives up all of its leases in one step.
func (l *Lease) leaveToPool() {
	if l.session.closing {
		l.end(ErrReleased)
	} else {
		l.leave(&kestrelv1.ReleaseRequest{ToPool: true, Declined: l.declined()})
	}
}

// declined reports whether the controller has no use for the lease, nor for any of its bundle.
func (l *Lease) declined() bool {
	asked := func(mate *Lease) bool { return !mate.pushed || mate.asked.Load() }
	return l.session.controller.Declines && !asked(l) && !slices.ContainsFunc(l.session.bundles[l.bundleName()], asked)
}

// departure is one release or handoff, of a lease and perhaps its mates.
type departure struct {
	request *kestrelv1.ReleaseRequest
	// writing counts the leases that still have writes in flight.
	writing atomic.Int32
	done    chan struct{}
	err     error
	// called says that the controller asked for it, and abandoned that a caller has been told that the outcome is unknown.
	called, abandoned bool
}

// awaited reports whether a caller waits for the departure, which may be nil. A close would send its record elsewhere.
func (d *departure) awaited() bool {
	if d == nil || d.abandoned || !d.called {
		return false
	}
	select {
	case <-d.done:
		return false
	default:
		return true
	}
}

// leave ends the controller's belief first, so that it is over before anyone else's can begin.
func (l *Lease) leave(request *kestrelv1.ReleaseRequest) *departure {
	request.Key, request.Fence = l.key, uint64(l.fence)
	var mates []*Lease
	if request.To != "" {
		mates = l.others()
	}
	d := &departure{request: request, done: make(chan struct{})}
	d.writing.Store(int32(1 + len(mates)))
	for _, mate := range mates {
		request.BundleFences = append(request.BundleFences, uint64(mate.fence))
	}
	for _, leaving := range append([]*Lease{l}, mates...) {
		leaving.end(ErrReleased)
		leaving.departure, leaving.undecided = d, request.To != ""
		leaving.whenIdle = func() {
			if d.writing.Add(-1) == 0 {
				l.depart(d, mates)
			}
		}
		leaving.review()
	}
	return d
}

func (l *Lease) depart(d *departure, mates []*Lease) {
	s, request := l.session, d.request
	for _, leaving := range append([]*Lease{l}, mates...) {
		// The release must go ahead anyway. A cancel that comes after it takes its grant back.
		_ = leaving.awaitPlacesLeft(s.life)
	}
	_, err := s.do(l.key, s.releaseOperation(request))
	s.mu.Lock()
	defer s.unlock()
	// Only a handoff whose caller still waits ends with its refusal. The library goes on with anything else.
	if err != nil && !errors.Is(err, ErrUnknown) && (d.abandoned || request.To == "" && !errors.Is(err, ErrFenced)) {
		err = failf(ErrUnknown, "%v", err)
	}
	if d.err = l.unlessOver(err); errors.Is(err, errNowFenced) && request.To == "" {
		d.err = nil
	}
	close(d.done)
	switch {
	case request.To == "" && err != nil && !errors.Is(err, ErrFenced) && !errors.Is(err, errNowFenced):
		l.insistOnRelease(request)
	case err == nil:
		for _, left := range append(mates, l) {
			left.drop()
		}
	case errors.Is(err, errNowFenced):
		l.drop()
		s.giveToPool(mates)
	case errors.Is(err, ErrUnknown):
		s.giveToPool(append([]*Lease{l}, mates...))
	default:
		// That one fence was out of date says nothing of the others.
		if errors.Is(err, ErrFenced) {
			l.drop()
		}
		for _, left := range append([]*Lease{l}, mates...) {
			left.restore()
		}
	}
}

// insistOnRelease is for a lease that the controller cannot resume, and that the cell may still hold.
func (l *Lease) insistOnRelease(request *kestrelv1.ReleaseRequest) {
	s := l.session
	go func() {
		s.insist(l.key, s.releaseOperation(request))
		s.mu.Lock()
		defer s.unlock()
		l.drop()
	}()
}

// fenced names a lease as the cell knows it.
type fenced struct {
	key   string
	fence Fence
}

// returnTerms are a release's fields of the same names.
type returnTerms struct{ unseen, declined bool }

// releaseLot gives leases of one bundle to their pool in one step, and returns once the cell has taken that.
func (s *Session) releaseLot(lot []fenced, terms returnTerms) {
	var fences []uint64
	for _, mate := range lot[1:] {
		fences = append(fences, uint64(mate.fence))
	}
	through := func(one fenced) bool {
		request := &kestrelv1.ReleaseRequest{
			Key: one.key, Fence: uint64(one.fence), BundleFences: fences, ToPool: true, Unseen: terms.unseen, Declined: terms.declined,
		}
		return s.insist(one.key, s.releaseOperation(request)) != nil
	}
	if through(lot[0]) {
		return
	}
	// That one fence was out of date says nothing of the others. The first that is not takes all along.
	var rest sync.WaitGroup
	for _, mate := range lot[1:] {
		rest.Go(func() { through(mate) })
	}
	rest.Wait()
}

// giveToPool is for leases whose handoff or delete may have applied. If not, each bundle goes to its pool in one piece.
func (s *Session) giveToPool(leases []*Lease) {
	lots := map[[2]string][]*Lease{}
	for _, l := range leases {
		name := [2]string{l.bundle}
		if l.undecided = false; l.bundle == "" {
			name[1] = l.key
		}
		lots[name] = append(lots[name], l)
	}
	for _, lot := range lots {
		go func() {
			names := make([]fenced, len(lot))
			for i, l := range lot {
				names[i] = fenced{l.key, l.fence}
			}
			s.releaseLot(names, returnTerms{})
			s.mu.Lock()
			defer s.unlock()
			for _, l := range lot {
				l.drop()
			}
		}()
	}
}

func (s *Session) releaseOperation(request *kestrelv1.ReleaseRequest) encoder {
	// A controller without either would hold a record that came back, and never learn of it.
	noReturn := request.NoReturn || request.ToPool && s.controller.Work == nil && s.controller.Notify == nil
	return func(id uint64, retry bool) *kestrelv1.Operation {
		return &kestrelv1.Operation{Kind: &kestrelv1.Operation_Release{Release: &kestrelv1.ReleaseRequest{
			Key: request.Key, Fence: request.Fence, To: request.To, ToPool: request.ToPool, BundleFences: request.BundleFences,
			Unseen: request.Unseen, Declined: request.Declined, NoReturn: noReturn, RequestId: id, Retry: retry,
		}}}
	}
}
