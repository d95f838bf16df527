package stream

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/shared/beat"
	"example.com/kestrel/internal/wire"
)

const (
	// maxResolving is how many homes may be looked up at once. Operations for further ones are refused.
	maxResolving = 256
	// leastCredit lets a session fill half a frame, however many others want more.
	leastCredit = frameWeight / 2
)

// Operation is a change to a cell. It applies at most once, however often it is sent.
type Operation struct {
	// Body gets its Since from the caller, and an ID if it has none.
	Body *wire.Operation
	// Home, if set, sends the operation to whichever cell serves it. Otherwise it goes to Cell.
	Home string
	Cell group.ID
	// Deadline is when the caller gives up.
	Deadline time.Time
	// LastAttempt says that a write is not sent again once it has failed, so that its leases' later
	// writes need not wait for it.
	LastAttempt bool
	// Unhurried says that nothing waits for its answer to go on. It is a routine touch, or one of a session's overlapping writes.
	Unhurried bool
	// Refusal, if set, says why the operation is refused without being sent.
	Refusal string
	// Sending, if set, runs before the operation is first sent to each cell. It must not block or
	// use the Caller.
	Sending func(cell group.ID)
	// Done runs once, with the cell's result or an error. The code is never TOO_OLD or EARLY, and
	// is WRONG_CELL only if Home is empty.
	Done func(cell group.ID, result *wire.Result, err error)
	// Credit is set before Done runs: the weight that the operation's session should have in
	// progress for its cell. It is twice a fair share of the window, so that a frame is always ready.
	Credit int
	// Beat is set with it, and says when the session's next routine writes should come.
	Beat beat.Writes

	number      uint64
	submittedAt time.Time
	// sentAt is when it first went into a frame, or zero.
	sentAt time.Time
	weight int
	// cell is where the operation was last queued, and flow and class its place there.
	cell  group.ID
	flow  *flow
	class class
	first bool
	// open counts the attempts in that cell, under the present Since, that may apply.
	open                  int
	search                HomeSearch
	earlySince, notBefore time.Time

	// These are set when the operation has ended. Next is the one whose Done runs after its own.
	ended  bool
	result *wire.Result
	err    error
	next   *Operation
}

// backlog is the operations in progress that are in no cell's queue or stream.
type backlog struct {
	submitted uint64
	// delayed waits for a moving home, or for an earlier write.
	delayed []*Operation
	ordering
	resolving map[string][]*Operation
}

func newBacklog() backlog {
	return backlog{ordering: ordering{stragglers: map[lease]straggler{}}, resolving: map[string][]*Operation{}}
}

// Submit starts operations. Those of one session for one cell are sent in order.
func (c *Caller) Submit(operations ...*Operation) {
	for _, op := range operations {
		if op.Body.Id == 0 {
			op.Body.Id = c.Random.Uint64()
		}
		c.submitted++
		op.number, op.submittedAt, op.weight, op.search.Home = c.submitted, c.now, Weight(op.Body), op.Home
		c.announce(op)
	}
	c.route(operations)
}

// route puts operations in the queues of their cells, and sends what may go.
func (c *Caller) route(operations []*Operation) {
	touched := make([]*groupState, 0, 4)
	for _, op := range operations {
		if g := c.place(op); g != nil && !slices.Contains(touched, g) {
			touched = append(touched, g)
		}
	}
	for _, g := range touched {
		c.pump(g)
	}
}

func (c *Caller) place(op *Operation) *groupState {
	if c.expire(op) {
		return nil
	}
	c.bridge(op)
	held := c.held(op)
	if held {
		// The write that it waits for finds the way.
		op.search, op.earlySince, op.notBefore = HomeSearch{Home: op.Home}, time.Time{}, time.Time{}
	}
	if held || !c.reached(op.notBefore) {
		c.delayed = append(c.delayed, op)
		return nil
	}
	cell, known := op.Cell, true
	if op.Home != "" {
		cell, known = op.search.Cell(c.Map)
	}
	if !known || op.search.Lost {
		c.resolve(op, known)
		return nil
	}
	if cell != op.cell && (op.open == 0 || op.abandonAttempts()) {
		op.cell = cell
		if op.Sending != nil {
			op.Sending(cell)
		}
	}
	g := c.group(op.cell)
	c.noteOffer(g, op)
	c.seekEscort(g, op)
	g.queue.push(op)
	c.gather(g, op)
	g.stream.expireBy(op.Deadline)
	return g
}

// releaseDelayed routes the delayed operations again, in the order in which they were submitted.
func (c *Caller) releaseDelayed() {
	delayed := c.delayed
	c.delayed = nil
	slices.SortFunc(delayed, bySubmission)
	c.route(delayed)
}

func bySubmission(a, b *Operation) int { return cmp.Compare(a.number, b.number) }

// resolve parks an operation while the directory is asked for its home.
func (c *Caller) resolve(op *Operation, known bool) {
	waiting, asked := c.resolving[op.Home]
	if !asked && len(c.resolving) >= maxResolving {
		c.fail(op, "this node is looking up too many homes")
		return
	}
	if c.resolving[op.Home] = append(waiting, op); !asked {
		c.Surroundings.Resolve(op.Home, known)
	}
}

// Resolved says that the map has a cell to try for a home, or why it has none.
func (c *Caller) Resolved(home string, err error) {
	waiting := c.resolving[home]
	delete(c.resolving, home)
	for _, op := range waiting {
		op.search.Lost = false
		if err != nil && op.uncertain() {
			c.fail(op, "its home cannot be found")
		} else if err != nil {
			c.complete(op, nil, err)
		}
	}
	if err == nil {
		c.route(waiting)
	}
}

func (c *Caller) sweepBacklog() {
	for _, home := range slices.Sorted(maps.Keys(c.resolving)) {
		c.resolving[home] = slices.DeleteFunc(c.resolving[home], c.expire)
	}
	c.releaseDelayed()
	c.ageGaps()
}

// expire fails an operation whose time is up.
func (c *Caller) expire(op *Operation) bool {
	switch {
	case op.Refusal != "":
		c.fail(op, op.Refusal)
	case c.closed:
		c.fail(op, "the node is stopping")
	case !c.reached(op.Deadline):
		return false
	case op.cell == 0:
		c.fail(op, "the operation could not be sent in time")
	case op.search.misses > 0:
		c.fail(op, "the home "+op.search.Obstacle())
	default:
		c.fail(op, op.cell.String()+" has no reachable majority, or did not answer in time")
	}
	return true
}

func (c *Caller) fail(op *Operation, reason string) {
	c.leaveGap(op)
	c.complete(op, nil, Failure(op.uncertain(), "%s", reason))
}

func (c *Caller) complete(op *Operation, result *wire.Result, err error) {
	c.unblock(op)
	op.ended, op.result, op.err, op.Credit = true, result, err, leastCredit
	if g := c.byID[op.cell]; g != nil {
		op.Credit = max(op.Credit, 2*g.stream.usableWindow()/max(g.queue.flowsWaiting, 1))
		op.Beat = g.stream.sessionsBeat(c.now)
	}
	if list := &c.callbacks; list.last == nil {
		list.first = op
	} else {
		list.last.next = op
	}
	c.callbacks.last = op
}

// conclude acts on a cell's result, and reports whether the operation has ended.
func (c *Caller) conclude(op *Operation, result *wire.Result) bool {
	switch {
	case result.Code == wire.Code_TOO_OLD:
		if op.open > 0 && !op.abandonAttempts() {
			c.fail(op, "the cell no longer remembers whether an earlier attempt applied")
			return true
		}
	case result.Code == wire.Code_EARLY:
		if op.earlySince.IsZero() {
			op.earlySince = c.now
		}
		waited := c.now.Sub(op.earlySince)
		if waited > earlyFor {
			c.fail(op, "the write that must come first has not applied")
			return true
		}
		op.notBefore = c.now.Add(2*grain + waited/8)
	case result.Code == wire.Code_WRONG_CELL && op.Home != "":
		if phase := result.Home.GetPhase(); phase == wire.HomeState_MOVED || phase == wire.HomeState_REFUSED {
			// The cell had no receipt, and will turn away any attempt that is still on its way.
			op.open = 0
		}
		op.notBefore = c.now.Add(op.search.Miss(c.Map, result.Home))
	default:
		if lead := op.search.lead; lead != nil && lead.Target == uint64(op.cell) {
			op.search.Found(c.Map)
		}
		c.noteDone(op, result)
		c.complete(op, result, nil)
		return true
	}
	c.straggle(op)
	return false
}

// uncertain reports whether any attempt, here or elsewhere, may apply.
func (op *Operation) uncertain() bool { return op.open > 0 || op.Body.Retry }

// abandonAttempts frees an operation to go on without the receipts of its earlier attempts, if it
// does no harm when it applies again.
func (op *Operation) abandonAttempts() bool {
	unsequenced := slices.ContainsFunc(op.mutations(), func(m *wire.Mutation) bool { return m.Sequence == 0 })
	if unsequenced || op.Body.GetAcquire() != nil || op.Body.GetRevoke() != nil {
		return false
	}
	op.open, op.Body.Retry = 0, true
	return true
}
