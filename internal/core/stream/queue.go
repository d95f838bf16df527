package stream

import (
	"maps"
	"slices"
	"time"

	"github.com/gammazero/deque"

	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

const (
	// A session with no more than modestWeight in progress is modest, as long as its identity has no
	// more than modestPartyWeight of such work.
	modestWeight      = 64 << 10
	modestPartyWeight = 512 << 10
	// turnWeight is how much one session sends before the next has its turn.
	turnWeight = 32 << 10
)

// Weight is what an operation counts for against credit.
func Weight(operation *wire.Operation) int {
	weight := limits.OperationWeight + operation.SizeVT()
	switch acquire := operation.GetAcquire(); {
	case acquire == nil:
	case len(acquire.Create) > 0:
		// No value comes back but its own.
		weight += limits.OperationWeight
	default:
		weight += limits.AcquireWeight
	}
	return weight
}

// class is an operation's priority. The lowest goes first.
type class uint8

const (
	// control gives leases up, attaches sessions and runs the fleet.
	control class = iota
	// first is a lease's first write, with which a failover ends, and whatever must wait for one.
	first
	// modest is the work of a session that asks for little, which need not wait behind a greedy one's.
	modest
	// ordinary is the rest. Only it counts against the window.
	ordinary
)

// flow is one session's operations for one cell, or those that an identity makes without a session.
type flow struct {
	party *party
	// waiting is its ordinary operations, and spent how much it has sent in this turn.
	waiting deque.Deque[*Operation]
	spent   int
	// queued counts its operations of each class in the queue, and weight those in flight too. firstWeight is the part of class first.
	queued              [ordinary + 1]int
	weight, firstWeight int
	// asked counts its acquires, up to askedAt, that no first write has followed.
	asked   int
	askedAt time.Time
	// waitingSince is when the last one that is done was submitted, or else when it last had none in progress.
	// Its answer shows no later work, since its owner may have given it up.
	waitingSince time.Time
}

// party is the flows of one identity.
type party struct {
	flows map[uint64]*flow
	// turns holds those that have ordinary operations waiting.
	turns  deque.Deque[*flow]
	modest int
	// admitted is the weight of its urgent operations in a round, and putOff those that wait for a later one.
	round    uint64
	admitted [ordinary]int
	putOff   [ordinary]deque.Deque[*Operation]
}

// queue holds the operations that wait for one cell. Within a class they are in order, except that
// identities take turns with their ordinary ones, and each identity's sessions within its turns. No
// operation overtakes an earlier one of its session, except that first writes and the writes of other leases pass each other.
type queue struct {
	urgent  [ordinary]deque.Deque[*Operation]
	parties map[string]*party
	turns   deque.Deque[*party]
	weight  int
	backlogOfFirsts
	// flowsWaiting counts the flows that have ordinary operations waiting.
	flowsWaiting int
	// late holds the identities that have work put off, and between is the ordinary work since the round began.
	round   uint64
	late    deque.Deque[*party]
	between int
}

func (q *queue) flowOf(body *wire.Operation) *flow {
	p := q.parties[body.Identity]
	if p == nil {
		if p = (&party{flows: map[uint64]*flow{}}); q.parties == nil {
			q.parties = map[string]*party{}
		}
		q.parties[body.Identity] = p
	}
	f := p.flows[body.Session]
	if f == nil {
		f = &flow{party: p}
		p.flows[body.Session] = f
	}
	return f
}

func (q *queue) classOf(op *Operation, f *flow) class {
	mutations := op.mutations()
	heavy := len(mutations) > 0 || op.Body.GetAcquire() != nil || op.Body.GetRevert() != nil || op.weight > modestWeight
	follows := q.followsFirsts(op, f)
	switch {
	case op.first, follows && op.weight <= modestWeight && f.mayJoinFirsts(op):
		return first
	case follows, f.queued[ordinary] > 0:
		return ordinary
	case !heavy && f.queued[modest] == 0:
		return control
	case !heavy, f.weight-f.firstWeight+op.weight <= modestWeight && f.party.modest < modestPartyWeight:
		return modest
	}
	return ordinary
}

// meet decides, once for each operation, whether it goes as a first write. A large one under a lease that its
// session has asked for ends no failover, and would let a program that makes records pass all credit.
func (f *flow) meet(op *Operation) {
	switch mutations := op.mutations(); {
	case op.Body.GetAcquire() != nil:
		f.asked, f.askedAt = f.asked+1, op.submittedAt
	case len(mutations) > 0 && !slices.ContainsFunc(mutations, func(m *wire.Mutation) bool { return m.Sequence != 1 }):
		if op.submittedAt.Sub(f.askedAt) > freshFor {
			f.asked = 0
		}
		op.first, f.asked = f.asked == 0 || op.weight <= limits.AcquireWeight, max(f.asked-1, 0)
	}
}

func (q *queue) push(op *Operation) {
	f := q.flowOf(op.Body)
	if op.flow == nil {
		f.meet(op)
	}
	if f.weight == 0 && op.flow != f {
		f.waitingSince = op.submittedAt
	}
	op.flow, op.class = f, q.classOf(op, f)
	q.count(op, +1)
	weigh(op, +1)
	if op.class != ordinary {
		q.join(op)
		return
	}
	if f.waiting.Len() == 0 {
		if f.party.turns.Len() == 0 {
			q.turns.PushBack(f.party)
		}
		f.party.turns.PushBack(f)
		q.flowsWaiting++
	}
	f.waiting.PushBack(op)
}

// count adds an operation to those that wait, or with a sign of -1 takes it away.
func (q *queue) count(op *Operation, sign int) {
	op.flow.queued[op.class] += sign
	q.weight += sign * op.weight
	if op.class == first {
		q.countFirst(op, sign)
	}
}

// weigh is count for those that wait or are in flight.
func weigh(op *Operation, sign int) {
	op.flow.weight += sign * op.weight
	switch op.class {
	case first:
		op.flow.firstWeight += sign * op.weight
	case modest:
		op.flow.party.modest += sign * op.weight
	default:
	}
}

func (q *queue) nextUrgent() *Operation {
	for i := range q.urgent {
		if q.urgent[i].Len() > 0 {
			return q.urgent[i].Front()
		}
	}
	return nil
}

// peek returns the operation that goes next, or nil, leaving aside what has been put off.
func (q *queue) peek() *Operation {
	if op := q.nextUrgent(); op != nil || q.turns.Len() == 0 {
		return op
	}
	return q.turns.Front().turns.Front().waiting.Front()
}

// pop takes out the operation that peek returned. It weighs on its flow until it is released.
func (q *queue) pop(op *Operation) {
	f, p := op.flow, op.flow.party
	q.count(op, -1)
	if op.class != ordinary {
		q.urgent[op.class].PopFront()
		return
	}
	f.waiting.PopFront()
	q.between += op.weight
	if f.spent += op.weight; f.spent < turnWeight && f.waiting.Len() > 0 {
		return
	}
	f.spent = 0
	if p.turns.PopFront(); f.waiting.Len() > 0 {
		p.turns.PushBack(f)
	} else {
		q.flowsWaiting--
	}
	if q.turns.PopFront(); p.turns.Len() > 0 {
		q.turns.PushBack(p)
	}
}

func release(op *Operation) { weigh(op, -1) }

// restore puts operations that were sent back in their places.
func (q *queue) restore(all []*Operation) {
	for q.late.Len() > 0 {
		q.nextRound(modest)
	}
	for op := q.peek(); op != nil; op = q.peek() {
		q.pop(op)
		release(op)
		all = append(all, op)
	}
	slices.SortFunc(all, bySubmission)
	for _, op := range all {
		q.push(op)
	}
}

// drop takes out the operations that end.
func (q *queue) drop(ends func(*Operation) bool) {
	stays := func(op *Operation) bool {
		if !ends(op) {
			return true
		}
		q.count(op, -1)
		release(op)
		return false
	}
	for i := range q.urgent {
		filter(&q.urgent[i], stays)
	}
	filter(&q.late, func(p *party) bool {
		for i := range p.putOff {
			filter(&p.putOff[i], stays)
		}
		return p.putOffUpTo(modest)
	})
	q.flowsWaiting = 0
	filter(&q.turns, func(p *party) bool {
		left := filter(&p.turns, func(f *flow) bool { return filter(&f.waiting, stays) })
		q.flowsWaiting += p.turns.Len()
		return left
	})
}

// filter keeps some items, in order, and reports whether there are any.
func filter[T any](items *deque.Deque[T], keep func(T) bool) bool {
	for range items.Len() {
		if item := items.PopFront(); keep(item) {
			items.PushBack(item)
		}
	}
	return items.Len() > 0
}

// tidy forgets the flows that have nothing in progress.
func (q *queue) tidy(now time.Time) {
	maps.DeleteFunc(q.parties, func(_ string, p *party) bool {
		maps.DeleteFunc(p.flows, func(_ uint64, f *flow) bool { return f.weight == 0 && now.Sub(f.askedAt) > freshFor })
		return len(p.flows) == 0
	})
}
