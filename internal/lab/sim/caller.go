package sim

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

const (
	// identity is every caller's, bar a stranger's.
	identity     = "lab"
	attemptTime  = 1200 * time.Millisecond
	suspectFor   = 4 * time.Second
	attemptPause = 100 * time.Millisecond
)

// caller is a process that sends requests from a site, by the rules that package route follows.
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
	outbox    []*operation
}

// operation is one change, through all its attempts.
type operation struct {
	body *wire.Operation
	// home, if set, sends the operation wherever that is served. Otherwise it stays in its cell.
	home     string
	cell     int
	deadline time.Duration
	// sending runs before each attempt, and done once, with a nil result if the caller gave up.
	sending func(cell int)
	done    func(cell int, result *wire.Result)
	// ambiguous says that an attempt in this cell, under the present Since, may apply.
	ambiguous bool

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
	var fate *commandFate
	if request.Command != nil {
		digest := xxhash.Sum64(request.Command)
		if fate = w.model.commands[digest]; fate == nil {
			fate = &commandFate{}
			w.model.commands[digest] = fate
		}
		fate.sent++
	}
	envelope := &wire.Envelope{Group: uint64(cellID(cell)), Request: request}
	s.run(func() {
		// A reply is judged even if it comes too late for the caller.
		s.replies[request.Id] = func(reply *wire.Reply) {
			switch ok := reply.Outcome == wire.Reply_OK; {
			case ok && request.Query != nil && !request.Stale && reply.Applied < committed:
				w.fail(readsAreCurrent, "%s answered a read at index %d after %d had been applied", target, reply.Applied, committed)
			case fate == nil || reply.Outcome == wire.Reply_UNKNOWN || w.bug == skipsFenceCheck:
			case !ok:
				fate.refused++
				w.model.checkFate(fate)
			case !slices.Contains(fate.answers, xxhash.Sum64(reply.Body)):
				w.fail(answersAreTrue, "%s answered %q with %q", target, request.Command, reply.Body)
			}
			c.run(func() { finish(reply) })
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
	op.deadline = c.clock() + pick(c.w, 2*time.Second, limits.RequestTimeout)
	c.w.model.issued[op.body.Id] = op
	c.route(op)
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

func (c *caller) route(op *operation) {
	if c.clock() >= op.deadline {
		c.finish(op, nil)
		return
	}
	if cell := c.lead[op.home]; op.home != "" && cell != op.cell && (!op.ambiguous || op.abandonAttempts()) {
		op.cell = cell
	}
	if op.sending != nil {
		op.sending(op.cell)
	}
	cell, view := op.cell, &c.cells[op.cell]
	if view.outbox = append(view.outbox, op); len(view.outbox) == 1 {
		c.after(pick(c.w, 0, 0, 30*time.Millisecond), func() { c.flush(cell) })
	}
}

func (c *caller) flush(cell int) {
	view, command := &c.cells[cell], &wire.Command{}
	batch := view.outbox
	view.outbox = nil
	for _, op := range batch {
		if !op.ambiguous {
			op.body.Since = view.applied
		}
		command.Operations = append(command.Operations, op.body)
	}
	c.request(cell, &wire.Request{Command: wire.Encode(command)}, func(reply *wire.Reply) {
		var results []*wire.Result
		if reply != nil && reply.Outcome == wire.Reply_OK {
			results = decode[wire.Results](reply.Body).Results
		}
		for i, op := range batch {
			op.ambiguous = op.ambiguous || reply == nil || reply.Outcome == wire.Reply_UNKNOWN
			if results == nil || !c.conclude(op, results[i]) {
				c.after(attemptPause, func() { c.route(op) })
			}
		}
	})
}

// conclude acts on a cell's result, and reports whether the operation has ended.
func (c *caller) conclude(op *operation, result *wire.Result) bool {
	switch {
	case result.Code == wire.Code_TOO_OLD:
		c.w.counts.TooOld++
		if op.ambiguous && !op.abandonAttempts() {
			c.finish(op, nil)
			return true
		}
	case result.Code == wire.Code_EARLY && op.body.GetWrite() != nil:
	case result.Code == wire.Code_WRONG_CELL && op.home != "":
		if phase := result.Home.GetPhase(); phase == wire.HomeState_MOVED || phase == wire.HomeState_REFUSED {
			op.ambiguous = false
		}
		c.lead[op.home] = 1 - op.cell
	default:
		c.finish(op, result)
		return true
	}
	return false
}

func (c *caller) finish(op *operation, result *wire.Result) {
	op.finished, op.result = true, result
	if result == nil {
		op.refused = !op.ambiguous && !op.body.Retry
	} else {
		op.refused = !slices.Contains([]wire.Code{wire.Code_OK, wire.Code_QUEUED, wire.Code_UNKNOWN}, result.Code)
	}
	c.w.model.checkOutcome(op)
	if op.done != nil {
		op.done(op.cell, result)
	}
}

// abandonAttempts frees an operation to go on without its receipts, if a repeat does no harm.
func (op *operation) abandonAttempts() bool {
	unsequenced := slices.ContainsFunc(op.body.GetWrite().GetMutations(), func(m *wire.Mutation) bool { return m.Sequence == 0 })
	if unsequenced || op.body.GetAcquire() != nil || op.body.GetRevoke() != nil {
		return false
	}
	op.ambiguous, op.body.Retry = false, true
	return true
}
