package sim

import (
	"errors"
	"slices"
	"time"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/core/stream"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

const (
	// identity is every caller's, bar a stranger's.
	identity     = "lab"
	attemptTime  = 1200 * time.Millisecond
	suspectFor   = 4 * time.Second
	attemptPause = 100 * time.Millisecond
	// answerTime is what a caller allows its node for an answer, beyond the operation's time.
	answerTime = 300 * time.Millisecond
)

// caller is a process that uses its site's router. It also sends single requests round the router
// to any voter, so that followers' reads and commands are tried as often as leaders'.
type caller struct {
	process
	site  *site
	cells [cellCount]cellView
	// lead is where each home is thought to be.
	lead map[string]int
}

type cellView struct {
	applied   uint64
	leader    string
	suspected map[string]time.Duration
}

// operation is one change, through all its attempts.
type operation struct {
	body *wire.Operation
	// home, if set, sends the operation wherever that is served. Otherwise it stays in its cell.
	home string
	cell int
	// sending runs before it is first sent to each cell, and done once, with a nil result if it failed.
	sending func(cell int)
	done    func(cell int, result *wire.Result)

	// The model keeps what the caller was told, and what happened.
	result                     *wire.Result
	finished, refused, applied bool
	versions                   []uint64
}

func (w *world) newCaller(at *site) caller {
	c := caller{process: w.newProcess(), site: at, lead: map[string]int{}}
	for i, home := range homes {
		c.lead[home] = i % cellCount
	}
	for cell := range c.cells {
		c.cells[cell].suspected = map[string]time.Duration{}
	}
	return c
}

// target prefers the leader, but any voter must do.
func (c *caller) target(cell int) string {
	view, voters := &c.cells[cell], c.site.roster[cell].voters
	trusted := slices.DeleteFunc(slices.Clone(voters), func(site string) bool { return view.suspected[site] > c.w.now })
	switch {
	case len(trusted) == 0:
		return pick(c.w, voters...)
	case slices.Contains(trusted, view.leader) && c.w.chance(0.7):
		return view.leader
	}
	return pick(c.w, trusted...)
}

// request sends one request to one voter. done gets nil if no reply comes in time.
func (c *caller) request(cell int, request *wire.Request, done func(*wire.Reply)) {
	c.requestAt(c.target(cell), cell, request, done)
}

func (c *caller) requestAt(target string, cell int, request *wire.Request, done func(*wire.Reply)) {
	w, s, view := c.w, c.site, &c.cells[cell]
	request.Id, request.MembersIndex = w.random.Uint64(), s.roster[cell].index
	finished, committed := false, w.ledgers[cell].last()
	finish := func(reply *wire.Reply) {
		if finished {
			return
		}
		finished = true
		if reply == nil || reply.Outcome != wire.Reply_OK {
			view.suspected[target] = w.now + suspectFor
		} else {
			view.applied, view.leader = max(view.applied, reply.Applied), reply.Leader
			delete(view.suspected, target)
		}
		done(reply)
	}
	envelope := &wire.Envelope{Group: uint64(cellID(cell)), Request: request}
	s.run(func() {
		// A reply is judged even if it comes too late for the caller.
		s.replies[request.Id] = func(reply *wire.Reply) {
			if reply.Outcome == wire.Reply_OK && request.Query != nil && !request.Stale && reply.Applied < committed {
				w.fail(readsAreCurrent, "%s answered a read at index %d after %d had been applied", target, reply.Applied, committed)
			}
			if reply.HoldUs == 0 {
				c.run(func() { finish(reply) })
			} else {
				c.after(time.Duration(reply.HoldUs)*time.Microsecond, func() { finish(reply) })
			}
		}
		s.Send(target, replica.PathRequest, envelope)
	})
	c.after(attemptTime+time.Duration(request.WaitMs)*time.Millisecond, func() { finish(nil) })
}

// query makes one attempt. done gets nil if it fails.
func (c *caller) query(cell int, query *wire.Query, done func(*wire.Answer)) {
	c.request(cell, &wire.Request{Query: wire.Encode(query)}, func(reply *wire.Reply) { done(answerIn(reply)) })
}

func answerIn(reply *wire.Reply) *wire.Answer {
	if reply == nil || reply.Outcome != wire.Reply_OK {
		return nil
	}
	return decode[wire.Answer](reply.Body)
}

// read reads a record, for the model to judge.
func (c *caller) read(key string) {
	cell := c.lead[homeOf(key)]
	c.readAt(c.target(cell), cell, key, func(*wire.Answer) {})
}

func (c *caller) readAt(target string, cell int, key string, done func(*wire.Answer)) {
	began := c.w.now
	c.requestAt(target, cell, &wire.Request{Query: wire.Encode(&wire.Query{Kind: &wire.Query_Get{Get: key}})}, func(reply *wire.Reply) {
		answer := answerIn(reply)
		if answer.GetCode() == wire.Code_WRONG_CELL {
			c.lead[homeOf(key)] = 1 - cell
		} else if answer != nil {
			c.w.model.checkRead(key, began, answer)
		}
		done(answer)
	})
}

func (c *caller) submit(op *operation) {
	if op.body.Id == 0 {
		op.body.Id = c.w.random.Uint64()
	}
	if op.body.Identity == "" {
		op.body.Identity = identity
	}
	c.w.model.issued[op.body.Id] = op
	timeout := pick(c.w, 2*time.Second, limits.RequestTimeout)
	finish := func(result *wire.Result, err error) {
		if !op.finished {
			c.finish(op, result, errors.Is(err, stream.ErrRefused))
		}
	}
	c.route(op, &stream.Operation{Body: op.body}, timeout, finish)
	// A connection to a node that has died breaks, and one that is paused answers too late.
	r, deadline := c.site.router, c.clock()+timeout+answerTime
	var watch func()
	watch = func() {
		if c.site.router != r || !c.site.up || c.clock() >= deadline {
			finish(nil, stream.ErrUnknown)
		} else if !op.finished {
			c.after(answerTime, watch)
		}
	}
	c.after(answerTime, watch)
}

// route gives one attempt at an operation to the node. Done does not run if the node dies.
func (c *caller) route(op *operation, routed *stream.Operation, timeout time.Duration, done func(*wire.Result, error)) {
	r := c.site.router
	routed.Home, routed.Cell = op.home, cellID(op.cell)
	routed.Sending = func(cell group.ID) {
		if op.cell = cellOf(uint64(cell)); op.sending != nil && !op.finished {
			op.sending(op.cell)
		}
	}
	routed.Done = func(_ group.ID, result *wire.Result, err error) { c.run(func() { done(result, err) }) }
	r.with(func() {
		routed.Deadline = instant(c.site.clock() + timeout)
		r.core.Submit(routed)
	})
}

// insist repeats an operation, as a new one each time, until a cell has answered it.
func (c *caller) insist(home string, session uint64, build func(*wire.Operation), done func(*wire.Result)) {
	body := &wire.Operation{Session: session}
	build(body)
	c.submit(&operation{body: body, home: home, done: func(_ int, result *wire.Result) {
		if result == nil {
			c.insist(home, session, build, done)
		} else if done != nil {
			done(result)
		}
	}})
}

func (c *caller) finish(op *operation, result *wire.Result, refused bool) {
	op.finished, op.result = true, result
	if result == nil {
		op.refused = refused
	} else {
		op.refused = !slices.Contains([]wire.Code{wire.Code_OK, wire.Code_QUEUED, wire.Code_UNKNOWN}, result.Code)
	}
	c.w.model.checkOutcome(op)
	if op.done != nil {
		op.done(op.cell, result)
	}
}
