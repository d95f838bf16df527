package route

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

// Past these limits on what a node has in progress, writes and acquires are refused at once.
const (
	maxOperations     = 1 << 16
	maxOperationBytes = 64 << 20
	// maxResolving is how many homes may be looked up at once.
	maxResolving = 256
)

// resolveTimeout is how long the directory is waited for.
const resolveTimeout = 5 * time.Second

// Operation is a change to a cell. It applies at most once, however often it is sent.
type Operation struct {
	// Body gets its Since from the caller, and an ID if it has none.
	Body *wire.Operation
	// Home, if set, sends the operation to whichever cell serves it. Otherwise it goes to Cell.
	Home string
	Cell group.ID
	// Deadline is when the caller gives up.
	Deadline time.Time
	// LastAttempt says that a write is not sent again once the deadline has passed, so that its
	// leases' later writes need not wait for it.
	LastAttempt bool
	// Sending, if set, runs before the operation is first sent to each cell. It must not block or
	// use the Caller.
	Sending func(cell group.ID)
	// Done runs once, with the cell's result or an error. The code is never TOO_OLD or EARLY, and
	// is WRONG_CELL only if Home is empty.
	Done func(cell group.ID, result *wire.Result, err error)

	number uint64
	size   int
	// cell is where the operation was last queued.
	cell group.ID
	// ambiguous says that an attempt in that cell, under the present Since, may apply.
	ambiguous  bool
	search     homeSearch
	earlySince time.Time
	notBefore  time.Time

	// These are set when the operation has ended, until Done runs.
	result *wire.Result
	err    error
	next   *Operation
}

// backlog is the operations in progress that are not in any cell's outbox.
type backlog struct {
	submitted    uint64
	count, bytes int
	// delayed waits for a moving home, or for an earlier write.
	delayed []*Operation
	ordering
	resolving map[string][]*Operation
	// ended lists the operations whose Done runs once the lock is released.
	ended, lastEnded *Operation
}

// Submit starts operations. Those for one cell are sent in order, in as few commands as fit.
func (c *Caller) Submit(operations ...*Operation) {
	c.mu.Lock()
	defer c.unlock()
	now := time.Now()
	admitted := make([]*Operation, 0, 8)
	for _, op := range operations {
		if op.Body.Id == 0 {
			op.Body.Id = rand.Uint64()
		}
		c.submitted++
		op.number, op.size, op.search.home = c.submitted, op.Body.SizeVT(), op.Home
		c.count++
		c.bytes += op.size
		// Other operations give leases up, which must work under overload too.
		sheddable := op.Body.GetWrite() != nil || op.Body.GetAcquire() != nil
		if sheddable && (c.count > maxOperations || c.bytes > maxOperationBytes) {
			c.fail(op, "this node has too many operations in progress")
			continue
		}
		admitted = append(admitted, op)
	}
	c.route(admitted, now)
}

// route puts operations in the outboxes of their cells, and sends what may go.
func (c *Caller) route(operations []*Operation, now time.Time) {
	var touched []*groupState
	for _, op := range operations {
		if g := c.place(op, now); g != nil && !slices.Contains(touched, g) {
			touched = append(touched, g)
		}
	}
	for _, g := range touched {
		c.flush(g, now)
	}
}

func (c *Caller) place(op *Operation, now time.Time) *groupState {
	if c.expire(op, now) {
		return nil
	}
	if c.bridge(op); c.held(op) {
		// The write that it waits for finds the way.
		op.search, op.earlySince, op.notBefore = homeSearch{home: op.Home}, time.Time{}, time.Time{}
		c.delay(op, now)
		return nil
	}
	if now.Before(op.notBefore) {
		c.delay(op, now)
		return nil
	}
	cell, known := op.Cell, true
	if op.Home != "" {
		cell, known = op.search.cell(c.config.Table)
	}
	if !known || op.search.lost {
		c.resolve(op, known)
		return nil
	}
	if cell != op.cell && (!op.ambiguous || op.abandonAttempts()) {
		op.cell = cell
		if op.Sending != nil {
			op.Sending(cell)
		}
	}
	g := c.group(op.cell)
	g.enqueue(op)
	return g
}

func (c *Caller) delay(op *Operation, now time.Time) {
	c.delayed = append(c.delayed, op)
	c.wake(op.Deadline, now)
	if now.Before(op.notBefore) {
		c.wake(op.notBefore, now)
	}
}

// releaseDelayed routes the delayed operations again, in the order in which they were submitted.
func (c *Caller) releaseDelayed(now time.Time) {
	delayed := c.delayed
	c.delayed = nil
	slices.SortFunc(delayed, bySubmission)
	c.route(delayed, now)
}

func bySubmission(a, b *Operation) int { return cmp.Compare(a.number, b.number) }

// resolve parks an operation while the directory is asked for its home.
func (c *Caller) resolve(op *Operation, known bool) {
	waiting, asked := c.resolving[op.Home]
	if !asked && len(c.resolving) >= maxResolving {
		c.fail(op, "this node is looking up too many homes")
		return
	}
	c.resolving[op.Home] = append(waiting, op)
	c.wake(op.Deadline, time.Now())
	if asked {
		return
	}
	home := op.Home
	c.lookups.Go(func() {
		ctx, cancel := context.WithTimeout(c.ctx, resolveTimeout)
		defer cancel()
		err := c.resolveHome(ctx, home, known)
		c.mu.Lock()
		defer c.unlock()
		waiting := c.resolving[home]
		delete(c.resolving, home)
		for _, op := range waiting {
			op.search.lost = false
			if err != nil && op.uncertain() {
				c.fail(op, "its home cannot be found")
			} else if err != nil {
				c.complete(op, nil, err)
			}
		}
		if err == nil {
			c.route(waiting, time.Now())
		}
	})
}

func (c *Caller) sweepOperations(now time.Time) {
	expired := func(op *Operation) bool {
		c.wake(op.Deadline, now)
		return c.expire(op, now)
	}
	for home, waiting := range c.resolving {
		c.resolving[home] = slices.DeleteFunc(waiting, expired)
	}
	for _, g := range c.groups {
		g.queue = slices.DeleteFunc(g.queue, expired)
		c.flush(g, now)
	}
	c.releaseDelayed(now)
	c.forgetGaps(now)
}

// expire fails an operation whose time is up.
func (c *Caller) expire(op *Operation, now time.Time) bool {
	switch {
	case c.closed:
		c.fail(op, "the node is stopping")
	case now.Before(op.Deadline):
		return false
	case op.cell == 0:
		c.fail(op, "the operation could not be sent in time")
	case op.search.misses > 0:
		c.fail(op, "the home is moving between cells")
	default:
		c.fail(op, op.cell.String()+" has no reachable majority, or did not answer in time")
	}
	c.leaveGap(op, now)
	return true
}

func (c *Caller) fail(op *Operation, reason string) {
	c.complete(op, nil, failure(op.uncertain(), "%s", reason))
}

func (c *Caller) complete(op *Operation, result *wire.Result, err error) {
	c.count--
	c.bytes -= op.size
	c.unblock(op)
	op.result, op.err = result, err
	if c.lastEnded == nil {
		c.ended = op
	} else {
		c.lastEnded.next = op
	}
	c.lastEnded = op
}

// uncertain reports whether any attempt, here or elsewhere, may apply.
func (op *Operation) uncertain() bool { return op.ambiguous || op.Body.Retry }

// abandonAttempts frees an operation to go on without the receipts of its earlier attempts, if it
// does no harm when it applies again.
func (op *Operation) abandonAttempts() bool {
	unsequenced := slices.ContainsFunc(op.Body.GetWrite().GetMutations(), func(m *wire.Mutation) bool { return m.Sequence == 0 })
	if unsequenced || op.Body.GetAcquire() != nil || op.Body.GetRevoke() != nil {
		return false
	}
	op.ambiguous, op.Body.Retry = false, true
	return true
}
