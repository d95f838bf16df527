package route

import (
	"errors"
	"slices"
	"time"

	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/shared/buffers"
	"example.com/kestrel/internal/wire"
)

const (
	// An operation is sent at once unless this much is in flight to its cell. Otherwise it shares
	// the next command with whatever else has come by then.
	windowCommands = 64
	windowBytes    = 8 << 20
	// A command holds no more than this, unless it is a single operation.
	commandBytes      = 512 << 10
	commandOperations = 1024
	commandAcquires   = 12
	// maxCommandGap is the longest that a command waits because earlier ones are overdue.
	maxCommandGap = 4 * time.Second
	// earlyFor is how long a write waits for an earlier one that has not reached the cell.
	earlyFor = 3 * time.Second
)

// outbox is the operations that are queued for one cell, and the size of those in flight to it.
type outbox struct {
	queue []*Operation // In order of submission.
	bytes int
	// sentAt lists when the commands in flight left, oldest first, and quickest is the least time
	// that one has taken under this leader.
	sentAt   []time.Time
	quickest time.Duration
	// answered is when the newest command that has been answered left.
	answered time.Time
}

// nextCommandAt spaces commands out by two thirds of how overdue the oldest is. A message costs far more
// than an operation, so a cell that falls behind gets fewer, fuller commands and can catch up.
// A cell answers in order, so a command that a later one has overtaken was lost, and shows no lag.
func (o *outbox) nextCommandAt(now time.Time) time.Time {
	oldest, _ := slices.BinarySearchFunc(o.sentAt, o.answered, time.Time.Compare)
	if oldest == len(o.sentAt) || o.quickest == 0 {
		return now
	}
	overdue := now.Sub(o.sentAt[oldest]) - o.quickest*3/2 - sweepGrain
	return o.sentAt[len(o.sentAt)-1].Add(min(overdue*2/3, maxCommandGap))
}

func (o *outbox) enqueue(op *Operation) {
	at, _ := slices.BinarySearchFunc(o.queue, op, bySubmission)
	o.queue = slices.Insert(o.queue, at, op)
}

// take moves the next command's worth of operations to the end of batch.
func (o *outbox) take(batch []*Operation) (_ []*Operation, size int) {
	count, acquires := 0, 0
	for _, op := range o.queue {
		if op.Body.GetAcquire() != nil {
			acquires++
		}
		if count == commandOperations || acquires > commandAcquires || count > 0 && size+op.size > commandBytes {
			break
		}
		count++
		size += op.size
	}
	batch = append(batch, o.queue[:count]...)
	if count == len(o.queue) {
		o.queue = buffers.Emptied(o.queue)
	} else {
		clear(o.queue[:count])
		o.queue = o.queue[count:]
	}
	return batch, size
}

// flush sends as much of a cell's queue as the window allows.
func (c *Caller) flush(g *groupState, now time.Time) {
	if due := g.nextCommandAt(now); len(g.queue) > 0 && now.Before(due) {
		c.wake(due, now)
		return
	}
	for len(g.queue) > 0 && !c.closed {
		if !g.fresh(now) {
			// Operations need a recent log index. The ping that brings one also finds the leader,
			// so that nothing ambiguous is sent to a cell that has none.
			c.hail(g, now)
			return
		}
		if len(g.sentAt) >= windowCommands || g.bytes >= windowBytes {
			c.wake(now.Add(lateAfter), now)
			return
		}
		c.sendCommand(g, now)
	}
}

// command is a call that carries operations, with room for all that a single one needs.
type command struct {
	call
	body wire.Request
	// batch has nil in place of an operation whose time is up.
	batch []*Operation
	one   [1]*Operation
}

// lapse ends the operations whose time is up while an attempt is open, and lets the call go on for the rest.
func (c *Caller) lapse(k *command, now time.Time) {
	for i, op := range k.batch {
		switch {
		case op == nil:
		case !now.Before(op.Deadline):
			op.ambiguous, k.batch[i] = true, nil
			c.expire(op, now)
		case !now.Before(k.deadline), op.Deadline.Before(k.deadline):
			k.deadline = op.Deadline
		}
	}
}

func (c *Caller) sendCommand(g *groupState, now time.Time) {
	k := &command{}
	batch, size := g.take(k.one[:0])
	operations := wire.Command{Operations: make([]*wire.Operation, len(batch))}
	deadline := batch[0].Deadline
	for i, op := range batch {
		if !op.ambiguous {
			op.Body.Since = g.applied
		}
		c.bridge(op)
		operations.Operations[i] = op.Body
		if op.Deadline.Before(deadline) {
			deadline = op.Deadline
		}
	}
	g.sentAt, g.bytes = append(g.sentAt, now), g.bytes+size
	k.group, k.request, k.lane, k.deadline = g, &k.body, transport.LaneRequest, deadline
	k.batch, k.command = batch, k
	k.body.Command, k.room = encodeCommand(&operations)
	k.finish = func(k *call, _ string, reply *wire.Reply, err error) {
		i := slices.Index(g.sentAt, now)
		g.sentAt, g.bytes = slices.Delete(g.sentAt, i, i+1), g.bytes-size
		if took := time.Since(now); err == nil && (g.quickest == 0 || took < g.quickest) {
			g.quickest = took
		}
		if err == nil && now.After(g.answered) {
			g.answered = now
		}
		c.settle(k, batch, reply, err)
	}
	c.start(&k.call, now)
}

// settle ends each operation of a command, or arranges its next attempt.
func (c *Caller) settle(k *call, batch []*Operation, reply *wire.Reply, err error) {
	now := time.Now()
	results, ambiguous := &wire.Results{}, k.ambiguous()
	if err == nil && (results.UnmarshalVT(reply.Body) != nil || len(results.Results) != len(batch)) {
		ambiguous, err = true, failure(true, "%s sent malformed results", k.group.id)
	}
	var again []*Operation
	for i, op := range batch {
		if op == nil {
			continue
		}
		op.ambiguous = op.ambiguous || ambiguous
		switch {
		case err == nil:
			if !c.conclude(op, results.Results[i], now) {
				again = append(again, op)
			}
		case !now.Before(k.deadline):
			// With no attempt open, a command ends at the earliest deadline of its operations.
			again = append(again, op)
		case op.uncertain() && !errors.Is(err, ErrUnknown):
			c.fail(op, "an earlier attempt was not answered, and the last was "+err.Error())
		default:
			c.complete(op, nil, err)
		}
	}
	c.route(again, now)
}

// conclude acts on a cell's result, and reports whether the operation has ended.
func (c *Caller) conclude(op *Operation, result *wire.Result, now time.Time) bool {
	switch {
	case result.Code == wire.Code_TOO_OLD:
		if op.ambiguous && !op.abandonAttempts() {
			c.fail(op, "the cell no longer remembers whether an earlier attempt applied")
			return true
		}
	case result.Code == wire.Code_EARLY:
		if op.earlySince.IsZero() {
			op.earlySince = now
		}
		if now.Sub(op.earlySince) > earlyFor {
			c.fail(op, "the write that must come first has not applied")
			return true
		}
		op.notBefore = now.Add(sweepGrain + now.Sub(op.earlySince)/8)
	case result.Code == wire.Code_WRONG_CELL && op.Home != "":
		if phase := result.Home.GetPhase(); phase == wire.HomeState_MOVED || phase == wire.HomeState_REFUSED {
			// The cell had no receipt, and will turn away any attempt that is still on its way.
			op.ambiguous = false
		}
		op.notBefore = now.Add(op.search.miss(c.config.Table, result.Home))
	default:
		if lead := op.search.lead; lead != nil && lead.Target == uint64(op.cell) {
			op.search.found(c.config.Table)
		}
		c.complete(op, result, nil)
		return true
	}
	c.straggle(op)
	return false
}
