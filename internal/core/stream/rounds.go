package stream

import "cmp"

// Urgent work goes before all else, so one identity's flood of it would starve the others. It is
// therefore sent in rounds. What an identity asks beyond its part of a round is put off, and between
// rounds the others' ordinary work has a turn.

// roundWeight is an identity's part of a round in each class, and the turn of ordinary work.
const roundWeight = 256 << 10

// join queues an urgent operation. It is put off behind its identity's others of that class, and behind its control.
func (q *queue) join(op *Operation) {
	p := op.flow.party
	if q.late.Len() == 0 && q.nextUrgent() == nil {
		q.round++
	}
	if p.putOffUpTo(control) || p.putOff[op.class].Len() > 0 || !q.admit(op) {
		if !p.putOffUpTo(modest) {
			q.late.PushBack(p)
		}
		p.putOff[op.class].PushBack(op)
	}
}

// admit adds an operation to the round, unless its identity has had its part.
func (q *queue) admit(op *Operation) bool {
	p := op.flow.party
	if p.round != q.round {
		p.round, p.admitted = q.round, [ordinary]int{}
	}
	if p.admitted[op.class] >= roundWeight {
		return false
	}
	p.admitted[op.class] += op.weight
	q.urgent[op.class].PushBack(op)
	return true
}

func (p *party) putOffUpTo(last class) bool {
	for work := range last + 1 {
		if p.putOff[work].Len() > 0 {
			return true
		}
	}
	return false
}

// nextRound admits what has been put off, up to a class.
func (q *queue) nextRound(last class) {
	q.round, q.between = q.round+1, 0
	filter(&q.late, func(p *party) bool {
		for work := control; work <= last; work++ {
			waiting := &p.putOff[work]
			for waiting.Len() > 0 && q.admit(waiting.Front()) {
				waiting.PopFront()
			}
			if work == control && waiting.Len() > 0 {
				break
			}
		}
		return p.putOffUpTo(modest)
	})
}

// next is peek for a stream that is about to send. It begins a round if one is due.
func (q *queue) next(s *stream) *Operation {
	if q.late.Len() > 0 {
		switch op := q.nextUrgent(); {
		case op != nil && op.class == first && s.window == 0:
			// Leases are given up even while the cell takes no writes.
			q.nextRound(control)
		case op == nil && (q.between >= roundWeight || !s.allows(ordinary) || !q.passLate()):
			q.nextRound(modest)
		}
	}
	op := q.peek()
	if op != nil && op.class == first && s.window > 0 && !s.allows(first) {
		return cmp.Or(q.pastFirsts(), op)
	}
	return op
}

// passLate gives the turn to an identity that has nothing put off, and reports whether there is one.
func (q *queue) passLate() bool {
	for range q.turns.Len() {
		if !q.turns.Front().putOffUpTo(modest) {
			return true
		}
		q.turns.PushBack(q.turns.PopFront())
	}
	return false
}
