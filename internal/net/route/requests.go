package route

import (
	"context"
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/stream"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// Pending is a request that has started.
type Pending struct {
	caller *Caller
	call   *stream.Call
}

// Start sends a request, and calls done once, by the deadline, perhaps before it returns.
func (c *Caller) Start(request Request, deadline time.Time, done func(Response, error)) Pending {
	pending := Pending{caller: c}
	c.with(func() { pending.call = c.core.Start(request, deadline, done) })
	return pending
}

// Cancel gives up on the request, unless it has ended.
func (p Pending) Cancel() { p.caller.with(func() { p.caller.core.Cancel(p.call) }) }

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

// SetDesiredVoters commits the voters that the parent wants in a group.
func (c *Caller) SetDesiredVoters(ctx context.Context, id group.ID, desired *wire.DesiredVoters) error {
	_, err := c.Call(ctx, Request{Group: id, Body: &wire.Request{Desired: desired}})
	return err
}

// CellQuery is a read of a cell.
type CellQuery struct {
	*wire.Query
	// Stale lets the nearest replica answer from what it has, after up to Wait without news.
	Stale bool
	Wait  time.Duration
	// MayBeUncreated has QueryHome give an empty answer, from no cell, for a home that its first cell has yet to create.
	MayBeUncreated bool
}

// Request encodes the query for a cell.
func (q CellQuery) Request(cell group.ID) Request {
	body := &wire.Request{Query: wire.Encode(q.Query), Stale: q.Stale, WaitMs: uint32(q.Wait.Milliseconds()), Eager: q.GetWatch() != nil}
	return Request{Group: cell, Body: body, Bulk: q.GetExport() != nil}
}

// QueryCell reads one cell.
func (c *Caller) QueryCell(ctx context.Context, cell group.ID, query CellQuery) (*wire.Answer, error) {
	return c.read(ctx, query.Request(cell))
}

func (c *Caller) read(ctx context.Context, request Request) (*wire.Answer, error) {
	response, err := c.Call(ctx, request)
	if err != nil {
		return nil, err
	}
	return response.Answer()
}

// QueryHome reads the cell that serves a home, following the home if it moves.
func (c *Caller) QueryHome(ctx context.Context, home string, query CellQuery) (*wire.Answer, group.ID, error) {
	ctx, cancel := context.WithDeadline(ctx, deadlineOf(ctx))
	defer cancel()
	search := stream.HomeSearch{Home: home}
	for {
		cell, known := search.Cell(c.config.Table)
		if !known || search.Lost {
			if err := c.resolveHome(ctx, home, known); err != nil {
				return nil, 0, err
			}
			cell, _ = search.Cell(c.config.Table)
		}
		request := query.Request(cell)
		if c.config.Table.places(home, cell) {
			request.Home = home
		}
		answer, err := c.read(ctx, request)
		if err != nil && ctx.Err() == nil && request.Home != "" && !c.config.Table.places(home, cell) {
			search = stream.HomeSearch{Home: home}
			continue
		}
		if err != nil {
			return nil, 0, search.Explain(err)
		}
		if answer.Code != wire.Code_WRONG_CELL {
			search.Found(c.config.Table)
			return answer, cell, nil
		}
		if query.MayBeUncreated && answer.Home == nil && c.uncreated(ctx, home, cell) {
			return &wire.Answer{}, 0, nil
		}
		select {
		case <-time.After(search.Miss(c.config.Table, answer.Home)):
		case <-ctx.Done():
			return nil, 0, stream.Failure(false, "home %q %s", home, search.Obstacle())
		}
	}
}

// uncreated reports whether a cell is a home's first, and has never had it. A cell forgets no home.
func (c *Caller) uncreated(ctx context.Context, home string, cell group.ID) bool {
	if !c.config.Table.firstAt(home, cell) {
		return false
	}
	stats, err := c.Stats(ctx, cell, "")
	return err == nil && !slices.ContainsFunc(stats.GetHomes(), func(h *wire.HomeState) bool { return h.Name == home })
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
