package route

import (
	"context"
	"fmt"
	"time"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// Request is one question for a group. A command may be sent several times, so it must be safe to
// repeat. Changes to a cell go through Submit, which makes them so.
type Request struct {
	Group group.ID
	// Body is left to the caller once the request has started.
	Body *wire.Request
	// Bulk keeps a large request or answer from delaying others.
	Bulk bool
	// Site, if set, is the only voter to ask.
	Site string
	// SparesLeader takes a stale query to a follower, if one is as near.
	SparesLeader bool
}

// Response is a reply whose outcome is OK, and the site that gave it.
type Response struct {
	*wire.Reply
	Site string
}

// Pending is a request that has started.
type Pending struct {
	caller *Caller
	call   *call
}

// Start sends a request, and calls done once, by the deadline, perhaps before it returns.
func (c *Caller) Start(request Request, deadline time.Time, done func(Response, error)) Pending {
	k := &call{request: request.Body, lane: transport.LaneRequest, deadline: deadline, only: request.Site, sparesLeader: request.SparesLeader}
	if request.Bulk {
		k.lane = transport.LaneBulk
	}
	k.finish = func(_ *call, site string, reply *wire.Reply, err error) {
		c.after = append(c.after, func() { done(Response{reply, site}, err) })
	}
	c.mu.Lock()
	defer c.unlock()
	k.group = c.group(request.Group)
	c.start(k, time.Now())
	return Pending{c, k}
}

// Cancel gives up on the request, unless it has ended.
func (p Pending) Cancel() {
	p.caller.mu.Lock()
	defer p.caller.unlock()
	p.caller.giveUp(p.call, "had not answered when the caller gave up")
}

// Nudge says that a parked query has news, so that another replica is asked if none comes soon.
func (p Pending) Nudge() {
	p.caller.mu.Lock()
	defer p.caller.unlock()
	p.caller.nudge(p.call, time.Now())
}

// deadlineOf is the context's deadline, or the default timeout from now if it has none.
func deadlineOf(ctx context.Context) time.Time {
	if deadline, set := ctx.Deadline(); set {
		return deadline
	}
	return time.Now().Add(limits.RequestTimeout)
}

// Call sends a request and waits for its answer, for limits.RequestTimeout if ctx has no deadline.
func (c *Caller) Call(ctx context.Context, request Request) (response Response, err error) {
	done := make(chan struct{})
	pending := c.Start(request, deadlineOf(ctx), func(r Response, e error) {
		response, err = r, e
		close(done)
	})
	defer context.AfterFunc(ctx, pending.Cancel)()
	<-done
	return response, err
}

// Command commits a command, which must be safe to repeat, and returns the state machine's answer.
func (c *Caller) Command(ctx context.Context, id group.ID, command []byte) ([]byte, error) {
	response, err := c.Call(ctx, Request{Group: id, Body: &wire.Request{Command: command}})
	return response.GetBody(), err
}

// Query reads a group linearizably.
func (c *Caller) Query(ctx context.Context, id group.ID, query []byte) ([]byte, error) {
	response, err := c.Call(ctx, Request{Group: id, Body: &wire.Request{Query: query}})
	return response.GetBody(), err
}

// Ping returns the status of a replica of the group: of the leader, if that is known and answers.
// The reply's leader is empty if that replica hears none.
func (c *Caller) Ping(ctx context.Context, id group.ID) (Response, error) {
	return c.Call(ctx, Request{Group: id, Body: &wire.Request{}})
}

// Wish commits the parent's wish for a group's voters.
func (c *Caller) Wish(ctx context.Context, id group.ID, wish *wire.Wish) error {
	_, err := c.Call(ctx, Request{Group: id, Body: &wire.Request{Wish: wish}})
	return err
}

// CellQuery is a read of a cell.
type CellQuery struct {
	*wire.Query
	// Stale lets the nearest replica answer from what it has, after up to Wait without news.
	Stale bool
	Wait  time.Duration
}

// Request encodes the query for a cell.
func (q CellQuery) Request(cell group.ID) Request {
	body := &wire.Request{Query: wire.Encode(q.Query), Stale: q.Stale, WaitMs: uint32(q.Wait.Milliseconds()), Eager: q.GetWatch() != nil}
	return Request{Group: cell, Body: body, Bulk: q.GetExport() != nil, SparesLeader: q.GetStream() != nil}
}

// Answer decodes a cell's response to a query. Its fields share the response's memory.
func (r Response) Answer() (*wire.Answer, error) {
	answer := &wire.Answer{}
	if err := answer.UnmarshalVTUnsafe(r.Body); err != nil {
		return nil, failure(false, "%s sent a malformed answer: %v", r.Site, err)
	}
	return answer, nil
}

// QueryCell reads one cell.
func (c *Caller) QueryCell(ctx context.Context, cell group.ID, query CellQuery) (*wire.Answer, error) {
	response, err := c.Call(ctx, query.Request(cell))
	if err != nil {
		return nil, err
	}
	return response.Answer()
}

// QueryHome reads the cell that serves a home, following the home if it moves.
func (c *Caller) QueryHome(ctx context.Context, home string, query CellQuery) (*wire.Answer, group.ID, error) {
	ctx, cancel := context.WithDeadline(ctx, deadlineOf(ctx))
	defer cancel()
	search := homeSearch{home: home}
	for {
		cell, known := search.cell(c.config.Table)
		if !known || search.lost {
			if err := c.resolveHome(ctx, home, known); err != nil {
				return nil, 0, err
			}
			cell, _ = search.cell(c.config.Table)
		}
		answer, err := c.QueryCell(ctx, cell, query)
		if err != nil {
			return nil, 0, err
		}
		if answer.Code != wire.Code_WRONG_CELL {
			search.found(c.config.Table)
			return answer, cell, nil
		}
		select {
		case <-time.After(search.miss(c.config.Table, answer.Home)):
		case <-ctx.Done():
			return nil, 0, failure(false, "home %q is moving between cells", home)
		}
	}
}

// Do submits one operation to a cell and waits for its result.
func (c *Caller) Do(ctx context.Context, cell group.ID, body *wire.Operation) (*wire.Result, error) {
	if err := ctx.Err(); err != nil {
		return nil, fmt.Errorf("%w: %s: %w", ErrRefused, cell, err)
	}
	type outcome struct {
		result *wire.Result
		err    error
	}
	done := make(chan outcome, 1)
	c.Submit(&Operation{Body: body, Cell: cell, Deadline: deadlineOf(ctx), Done: func(_ group.ID, result *wire.Result, err error) {
		done <- outcome{result, err}
	}})
	select {
	case o := <-done:
		return o.result, o.err
	case <-ctx.Done():
		return nil, fmt.Errorf("%w: %s: %w", ErrUnknown, cell, ctx.Err())
	}
}
