package client

import (
	"context"
	"errors"
	"strings"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/shared/limits"
)

// Release ends the lease at once for the controller, lets its writes in flight finish, and then
// frees the record for the next in its queue. [ErrFenced] says that the lease was over already.
// After any other error the library keeps trying.
func (l *Lease) Release(ctx context.Context) error {
	return l.leaveAndWait(ctx, &kestrelv1.ReleaseRequest{})
}

// Handoff is like [Lease.Release], but grants the record to a running controller: "name@site", or
// "name" if it is at this site or the record's. If the cell refuses, the lease resumes. If the
// outcome is unknown, the record goes to that controller or else to its pool. For the shortest pause
// in the record's writes, call [Lease.PrepareHandoff] first.
func (l *Lease) Handoff(ctx context.Context, to string) error {
	if err := checkSuccessor(to); err != nil {
		return err
	}
	return l.leaveAndWait(ctx, &kestrelv1.ReleaseRequest{To: to})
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

func (l *Lease) leaveAndWait(ctx context.Context, request *kestrelv1.ReleaseRequest) error {
	s := l.session
	s.mu.Lock()
	if l.ended != nil {
		defer s.unlock()
		return l.over()
	}
	outcome := l.leave(request)
	s.unlock()
	ctx, cancel := s.client.bound(ctx)
	defer cancel()
	for interrupted := ctx.Done(); ; {
		select {
		case err := <-outcome:
			return err
		case <-interrupted:
			// The caller may well have passed the lease's own context, which has just ended.
			if !endedByLease(ctx) {
				return failf(ErrUnknown, "the release of %q goes on: %v", l.key, context.Cause(ctx))
			}
			var cancel context.CancelFunc
			ctx, cancel = s.client.bound(context.Background())
			defer cancel()
			interrupted = ctx.Done()
		}
	}
}

// endedByLease reports whether ctx ended because a lease's context did.
func endedByLease(ctx context.Context) bool {
	cause := context.Cause(ctx)
	return errors.Is(cause, ErrReleased) || errors.Is(cause, ErrRecalled) || errors.Is(cause, ErrLost) || errors.Is(cause, ErrDoubt)
}

// over is the error for using a lease that has ended.
func (l *Lease) over() error {
	return failf(ErrFenced, "%q under fence %d: %v", l.key, l.fence, l.ended)
}

// leaveToPool gives up a recalled lease. A closing session gives up all of its leases in one step.
func (l *Lease) leaveToPool() {
	if l.session.closing {
		l.end(ErrReleased)
	} else {
		l.leave(&kestrelv1.ReleaseRequest{ToPool: true})
	}
}

// leave ends the controller's belief first, so that it is over before anyone else's can begin.
func (l *Lease) leave(request *kestrelv1.ReleaseRequest) <-chan error {
	s := l.session
	request.Key, request.Fence = l.key, uint64(l.fence)
	outcome := make(chan error, 1)
	l.end(ErrReleased)
	l.whenIdle = func() {
		err := s.do(releaseOperation(request))
		s.mu.Lock()
		l.settle(err, request.To != "", request.ToPool || request.To != "")
		s.unlock()
		if errors.Is(err, errNowFenced) && request.To == "" {
			err = nil
		}
		outcome <- err
	}
	l.review()
	return outcome
}

// settle acts on the outcome of a release, handoff or delete. If the controller cannot resume the
// lease and the cell may still hold it, the library insists on a release.
func (l *Lease) settle(err error, resumable, toPool bool) {
	s := l.session
	switch {
	case err == nil || errors.Is(err, ErrFenced) || errors.Is(err, errNowFenced):
		l.drop()
	case resumable && !errors.Is(err, ErrUnknown):
		l.restore()
	default:
		go func() {
			s.insist(releaseOperation(&kestrelv1.ReleaseRequest{Key: l.key, Fence: uint64(l.fence), ToPool: toPool}))
			s.mu.Lock()
			defer s.unlock()
			l.drop()
		}()
	}
}

func releaseOperation(request *kestrelv1.ReleaseRequest) encoder {
	return func(id uint64, retry bool) *kestrelv1.Operation {
		return &kestrelv1.Operation{Kind: &kestrelv1.Operation_Release{Release: &kestrelv1.ReleaseRequest{
			Key: request.Key, Fence: request.Fence, To: request.To, ToPool: request.ToPool, RequestId: id, Retry: retry,
		}}}
	}
}
