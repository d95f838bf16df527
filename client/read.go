package client

import (
	"cmp"
	"context"
	"errors"
	"time"

	"example.com/kestrel/api/kestrelv1"
)

// A client takes only so many late reads to a second node at once. If that answers one, all go there. If it
// is as slow, a thousand late reads have cost the fleet four more.
const mostHedges = 4

// read is repeatAt for a call that changes nothing.
func read[T any](ctx context.Context, c *Client, call func(context.Context, kestrelv1.OwnershipClient) (T, error)) (T, error) {
	return askAround(ctx, c, func(ctx context.Context, find nodeFinder) (value T, err error) {
		var at *node
		note := func(ctx context.Context) (_ *node, err error) {
			at, err = find(ctx)
			return at, err
		}
		err = c.repeatAt(ctx, note, ErrRefused, func(ctx context.Context, api kestrelv1.OwnershipClient) error {
			return at.reads.pass(ctx, func() (err error) {
				value, err = call(ctx, api)
				return err
			})
		})
		return value, err
	})
}

// askAround makes a call that changes nothing. A node may hang, or be cut off from the cell and still answer,
// so when one refuses or uses up its part of the time, the next is asked as well. The first answer counts.
func askAround[T any](ctx context.Context, c *Client, call func(context.Context, nodeFinder) (T, error)) (T, error) {
	ctx, cancel := c.bound(ctx)
	defer cancel()
	type answer struct {
		from  *node
		value T
		err   error
	}
	answers := make(chan answer, len(c.listed))
	ask := func(preferred *node) {
		var a answer
		a.value, a.err = call(ctx, func(ctx context.Context) (_ *node, err error) {
			a.from, err = c.reachReader(ctx, preferred)
			return a.from, err
		})
		answers <- a
	}
	deadline, _ := ctx.Deadline()
	last := c.reader.Load()
	first, hedged := last, false
	defer func() {
		if hedged {
			<-c.hedges
		}
	}()
	go ask(last)
	for unasked, waiting := len(c.listed)-1, 1; ; unasked, waiting = unasked-1, waiting+1 {
		var hedge chan<- struct{}
		for overdue := false; !overdue; {
			var turnEnds <-chan time.Time
			mayAsk := unasked > 0 && ctx.Err() == nil
			if mayAsk && hedge == nil {
				turnEnds = time.After(turnLength(deadline, unasked+1))
			}
			select {
			case <-turnEnds:
				overdue, hedge = hedged, c.hedges
			case hedge <- struct{}{}:
				overdue = true
				hedged = c.reader.Load() == first
				if !hedged {
					<-c.hedges
				}
			case a := <-answers:
				if !passing(a.err) {
					c.readFrom(a.from)
					return a.value, a.err
				}
				waiting--
				if overdue = mayAsk && a.from != nil; !overdue && waiting == 0 {
					return a.value, a.err
				}
			}
		}
		last = c.after(last)
		go ask(last)
	}
}

// reachReader is reach for reads, which go round the listed nodes from one that they prefer, or else from
// the current one, and leave that as it is.
func (c *Client) reachReader(ctx context.Context, preferred *node) (*node, error) {
	lap := 0
	return c.reachOneOf(ctx, func(failed *node) *node {
		if failed == nil {
			return cmp.Or(preferred, c.current)
		}
		// A session may have gone to a node that is not listed.
		if lap++; lap%(len(c.listed)+1) == len(c.listed) {
			return c.current
		}
		return c.listedAfter(failed)
	})
}

// readFrom has later reads begin at a node. It leaves the current one as it is, since that names a new session's site.
func (c *Client) readFrom(n *node) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if n == c.current {
		n = nil
	}
	c.reader.Store(n)
}

// after is the listed node that follows one, or with nil the current one.
func (c *Client) after(n *node) *node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.listedAfter(cmp.Or(n, c.current))
}

// turnLength is how long a node has to answer, if so many have yet to be asked by a deadline.
func turnLength(deadline time.Time, turns int) time.Duration {
	return time.Until(deadline) / time.Duration(min(turns, 2))
}

// passing reports whether a read's refusal may not hold at another node or time.
func passing(err error) bool {
	return errors.Is(err, ErrRefused) && !errors.Is(err, ErrCompacted) && !errors.Is(err, ErrDenied) && !errors.Is(err, ErrClosed)
}
