package stream

import (
	"slices"

	"example.com/kestrel/internal/wire"
)

// A failover's first writes may wait at their node for many seconds, since the cell takes only so many at once. The writes of
// other leases pass them, and have credit of their own. So no owner's write is late because its node or its session inherits.

// backlogOfFirsts is the part of a queue that is of class first.
type backlogOfFirsts struct {
	firstWeight int
	// unsent counts its writes by their leases.
	unsent map[lease]int
}

func (b *backlogOfFirsts) countFirst(op *Operation, sign int) {
	if b.firstWeight += sign * op.weight; b.unsent == nil {
		b.unsent = map[lease]int{}
	}
	for _, m := range op.mutations() {
		if written := (lease{m.Key, m.Fence}); b.unsent[written]+sign == 0 {
			delete(b.unsent, written)
		} else {
			b.unsent[written] += sign
		}
	}
}

// followsFirsts reports whether an operation must wait for its session's first writes. A write waits only for those of its own leases.
func (q *queue) followsFirsts(op *Operation, f *flow) bool {
	if f.queued[first] == 0 {
		return false
	}
	mutations := op.mutations()
	return mutations == nil || slices.ContainsFunc(mutations, func(m *wire.Mutation) bool { return q.unsent[lease{m.Key, m.Fence}] > 0 })
}

// mayJoinFirsts reports whether an operation that waits for first writes has nothing else to wait for.
func (f *flow) mayJoinFirsts(op *Operation) bool {
	return f.queued[modest]+f.queued[ordinary] == 0 || len(op.mutations()) == 1 || op.Body.GetAttach() != nil
}

// pastFirsts returns the operation that goes next while first writes have no credit, or nil.
func (q *queue) pastFirsts() *Operation {
	if q.urgent[modest].Len() > 0 {
		return q.urgent[modest].Front()
	}
	if q.turns.Len() == 0 {
		return nil
	}
	op := q.turns.Front().turns.Front().waiting.Front()
	if f := op.flow; f.queued[control]+f.queued[modest] > 0 || q.followsFirsts(op, f) {
		return nil
	}
	return op
}
