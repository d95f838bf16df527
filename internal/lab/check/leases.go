package check

import (
	"cmp"
	"slices"

	"example.com/kestrel/internal/lab/history"
)

// lease is a grant that reached its controller, and what the controller did under it.
type lease struct {
	grant *history.Op
	// firstWrite is the first to be acknowledged.
	firstWrite *history.Op
	// lastBelief is the last operation at whose start the library said that the lease was held.
	lastBelief *history.Op
	// yield is a release or delete that did or may have ended the lease.
	yield *history.Op
	// loss is the first word that the lease had ended.
	loss *history.Op
}

func (r *record) findLeases() {
	r.leases = r.leases[:0]
	for _, op := range r.ops {
		if op.Kind != history.Grant || op.Outcome != history.OK {
			continue
		}
		if known := r.lease(op.Fence); known == nil {
			r.leases = append(r.leases, lease{grant: op})
		} else if known.grant.Controller != op.Controller || !op.Is(history.Pushed) {
			r.violate(FenceReused, known.grant, op)
		}
	}
	for _, op := range r.ops {
		if held := r.lease(op.Fence); held != nil && op.Kind != history.Read {
			held.add(op)
		}
	}
}

func (l *lease) add(op *history.Op) {
	if op.Is(history.Believed) && (l.lastBelief == nil || op.Start > l.lastBelief.Start) {
		l.lastBelief = op
	}
	switch {
	case op.Kind == history.Loss || op.Outcome == history.Fenced && !op.Is(history.Probe):
		l.loss = firstEnded(l.loss, op)
	case op.Kind == history.Write && op.Outcome == history.OK:
		l.firstWrite = firstEnded(l.firstWrite, op)
	case op.Kind == history.Delete || op.Kind == history.Release:
		if op.Outcome != history.Refused {
			l.yield = op
		}
	}
}

// firstEnded chooses between two operations, either of which may be nil.
func firstEnded(a, b *history.Op) *history.Op {
	if a == nil || b != nil && b.End < a.End {
		return b
	}
	return a
}

func (r *record) lease(fence uint64) *lease {
	i, found := slices.BinarySearchFunc(r.leases, fence, func(l lease, fence uint64) int {
		return cmp.Compare(l.grant.Fence, fence)
	})
	if !found {
		return nil
	}
	return &r.leases[i]
}

// checkBeliefs requires that no library still vouched for a lease once a later one was delivered.
func (r *record) checkBeliefs() {
	var next *history.Op
	for _, held := range slices.Backward(r.leases) {
		if next != nil && held.lastBelief != nil && r.before(next.End, held.lastBelief.Start) {
			r.violate(TwoOwners, next, held.lastBelief)
		}
		next = firstEnded(next, held.grant)
	}
}

// checkFinalOwner requires that the record was read back, and that in the end it has an owner who
// knows it. A lease left by an acquire that failed shows here.
func (r *record) checkFinalOwner() {
	i := slices.IndexFunc(r.ops, func(op *history.Op) bool { return op.Is(history.Final) && op.Outcome == history.OK })
	if i < 0 {
		r.violate(NotReadBack, r.ops[len(r.ops)-1])
		return
	}
	final := r.ops[i]
	held := r.lease(final.Fence)
	switch {
	case final.Controller == history.Nobody:
		if final.Value != 0 {
			r.violate(Orphaned, final)
		}
	case held == nil || held.grant.Controller != final.Controller:
		r.violate(UnknownLease, final)
	case held.loss != nil && r.before(held.loss.End, final.Start):
		r.violate(UnknownLease, held.loss, final)
	}
}

// checkRefusals checks the second half of promise 3.
func (r *record) checkRefusals() {
	for _, op := range r.ops {
		if op.Is(history.Pushed) || op.Kind == history.Doubt || op.Kind == history.Loss {
			continue
		}
		for _, fault := range r.faults {
			if !fault.NoMajority || !r.before(fault.At, op.Start) {
				continue
			}
			if op.Outcome == history.OK && r.before(op.End, fault.Healed) {
				r.violate(NoMajority, op)
			}
			if op.Kind == history.Grant && op.Start.Add(Deadline) < min(op.End, fault.Healed) {
				r.violate(SlowRefusal, op)
			}
			if op.Kind == history.Grant && op.Outcome != history.OK && op.End < fault.Healed {
				r.summary.AcquiresRefused.Add(op.End.Sub(op.Start))
			}
		}
	}
}
