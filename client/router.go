package client

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/shared/sleep"
)

// rereadPeriod is how often a call that waits for an heir reads the record again, in case the feed is behind.
const rereadPeriod = 500 * time.Millisecond

// Route says where to send a record's requests. It is a hint: the owner must check its lease, and the fence decides.
type Route struct {
	// Owner is name@site, and Address what it gave as [Controller.Address].
	Owner, Address string
	Fence          Fence
	// Behind says that the route is from a memory which may lack changes that are over [FeedCurrentFor] old.
	Behind bool
}

// Router keeps the owners of all the records under a prefix in memory, for a front end that must send each request to its
// record's owner. It is safe for concurrent use.
type Router struct {
	client *Client
	prefix string
	life   context.Context
	stop   context.CancelCauseFunc
	routes routes
	reads  singleflight.Group
	// asOf is the last moment that the feed has vouched for, or nil if it is behind. obstacle is the error that last ended it.
	asOf     atomic.Pointer[time.Time]
	obstacle atomic.Pointer[error]
}

// Router starts to follow the owners under a prefix, which is read as in [Client.Feed]. It goes on through any outage, until it or
// the client is closed. It answers at once, by reads until it has loaded the records: see [Router.Wait].
func (c *Client) Router(prefix string) (*Router, error) {
	prefix, err := limits.CanonicalPrefix(prefix)
	if err != nil {
		return nil, failf(ErrInvalid, "%v", err)
	}
	r := &Router{client: c, prefix: prefix}
	r.life, r.stop = context.WithCancelCause(c.life)
	go r.follow()
	return r, nil
}

// Close ends the router's feed. Later calls fail with [ErrClosed].
func (r *Router) Close() { r.stop(nil) }

// Err is nil while the router runs. Otherwise it says why it has ended: [ErrClosed], or a refusal of its prefix.
func (r *Router) Err() error {
	err := context.Cause(r.life)
	if errors.Is(err, context.Canceled) {
		return failf(ErrClosed, "the router is closed")
	}
	return err
}

func (r *Router) follow() {
	for cursor := (Cursor{}); r.life.Err() == nil; sleep.For(r.life, retryPause) {
		err := r.readFeed(cursor)
		r.asOf.Store(nil)
		r.obstacle.Store(&err)
		switch {
		case errors.Is(err, ErrCompacted):
			// Each home keeps its old routes until its new snapshot is whole.
			clear(cursor)
			r.routes.dropSnapshots()
		case errors.Is(err, ErrDenied), errors.Is(err, ErrInvalid):
			r.stop(err)
		}
	}
}

func (r *Router) readFeed(cursor Cursor) error {
	for batch, err := range r.client.Feed(r.life, r.prefix, cursor, OwnersOnly(), EveryStatus()) {
		switch {
		case err != nil:
			return err
		case batch.Kind != FeedStatus:
			r.routes.apply(batch)
			cursor.Advance(batch)
		case batch.Behind > 0:
			r.asOf.Store(nil)
		default:
			r.asOf.Store(new(batch.AsOf))
			r.obstacle.Store(new(error))
		}
	}
	return nil
}

// Behind reports whether the router may lack a change of owner that is over [FeedCurrentFor] old, in any home.
func (r *Router) Behind() bool {
	asOf := r.asOf.Load()
	return asOf == nil || time.Since(*asOf) >= FeedCurrentFor
}

// Wait returns once the router is not behind. It waits for as long as ctx lasts, unless the feed fails.
func (r *Router) Wait(ctx context.Context) error {
	for earlier := r.obstacle.Load(); r.Behind(); {
		if err := r.Err(); err != nil {
			return err
		}
		if obstacle := r.obstacle.Load(); obstacle != earlier && *obstacle != nil && !errors.Is(*obstacle, ErrCompacted) {
			return *obstacle
		}
		if !sleep.For(ctx, 10*time.Millisecond) {
			return failf(ErrRefused, "the router is still behind: %v", context.Cause(ctx))
		}
	}
	return r.Err()
}

// Lookup answers from memory alone. It finds nothing if the router knows of no owner.
func (r *Router) Lookup(key string) (route Route, found bool) {
	if route = r.routes.home(limits.HomeOf(key)).find(key); route.Owner == "" {
		return Route{}, false
	}
	route.Behind = r.Behind()
	return route, true
}

// Owner answers from memory if it can, and otherwise does as [Router.Reroute].
func (r *Router) Owner(ctx context.Context, key string) (Route, error) {
	if route, found := r.Lookup(key); found {
		return route, r.Err()
	}
	return r.Reroute(ctx, key, 0)
}

// Reroute is for a route that has failed: its owner did not answer, or no longer has the lease with that fence.
// Unless the router knows of a later owner, it reads the record. If that is on its way to an heir, the read brings it forward,
// and the call waits for its grant. An owner that has died is named until its session expires, so pause before trying it again.
//
// The error is [ErrNotFound] if there is no record, or it has no owner and waits for none. It is [ErrRefused] if none comes in time.
func (r *Router) Reroute(ctx context.Context, key string, failed Fence) (Route, error) {
	if err := errors.Join(r.Err(), checkKey(key)); err != nil {
		return Route{}, err
	}
	if !limits.Covers(r.prefix, key) {
		return Route{}, failf(ErrInvalid, "%q is not under the router's prefix %q", key, r.prefix)
	}
	ctx, cancel := r.client.bound(ctx)
	defer cancel()
	var read <-chan singleflight.Result
	var pause <-chan time.Time
	for {
		changed := r.routes.home(limits.HomeOf(key)).changed()
		if route, found := r.Lookup(key); found && route.Fence > failed {
			return route, nil
		}
		if read == nil && pause == nil {
			read = r.reads.DoChan(key, func() (any, error) { return r.read(key) })
		}
		select {
		case <-changed:
		case <-pause:
			pause = nil
		case result := <-read:
			record := result.Val.(Record)
			switch {
			case result.Err != nil:
				return Route{}, result.Err
			case record.Owner != "":
				return Route{Owner: record.Owner, Address: record.OwnerAddress, Fence: record.Fence}, nil
			case record.Pool == "" && len(record.Queue) == 0:
				return Route{}, failf(ErrNotFound, "nobody holds %q", key)
			}
			read, pause, failed = nil, time.After(rereadPeriod), max(failed, record.Fence)
		case <-ctx.Done():
			return Route{}, failf(ErrRefused, "no owner of %q was found in time: %v", key, context.Cause(ctx))
		}
	}
}

// read serves all the callers that ask for a key at once, and so has none of their contexts.
func (r *Router) read(key string) (Record, error) {
	record, err := r.client.Get(r.life, key)
	if err == nil {
		r.routes.home(limits.HomeOf(key)).correct(record)
	}
	return record, err
}
