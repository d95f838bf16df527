package check

import (
	"cmp"
	"slices"
	"sort"

	"example.com/kestrel/internal/lab/history"
)

// changes are a record's writes and deletes in the only order in which they may apply.
type changes struct {
	ops []*history.Op
	// proof holds the first acknowledgement or sighting of each. Without one it may not have happened.
	proof   []*history.Op
	byValue map[uint64]int
}

func (c *changes) applied(i int) bool { return c.proof[i] != nil }

// checkOrder checks promises 1 and 2.
func (r *record) checkOrder() {
	c := r.findChanges()
	for _, op := range r.ops {
		if sees(op) && op.Value != 0 {
			r.checkSource(c, op)
		}
	}
	var steps []step
	for i, op := range c.ops {
		if !c.applied(i) {
			continue
		}
		steps = append(steps, step{op: op, fence: op.Fence, slot: slotOf(i)})
		if r.lease(op.Fence) == nil {
			r.violate(UngrantedFence, op)
		}
	}
	for _, op := range r.ops {
		if !sees(op) {
			continue
		}
		source, known := c.byValue[op.Value]
		switch {
		case op.Kind == history.Grant:
			steps = append(steps, step{op: op, fence: op.Fence})
			r.checkInherited(c, op)
		case op.Value == 0:
			steps = append(steps, r.placeEmptyRead(c, op))
		case known && c.ops[source].Fence == op.Fence:
			steps = append(steps, step{op: op, fence: op.Fence, slot: slotOf(source) + 1})
		case known:
			steps = append(steps, step{op: op, fence: op.Fence, slot: 1})
			r.checkInherited(c, op)
		}
	}
	r.checkRealTime(steps)
	r.checkVersions(c)
}

// sees reports whether the operation returned the record's value.
func sees(op *history.Op) bool {
	return op.Outcome == history.OK && (op.Kind == history.Grant || op.Kind == history.Read)
}

func (r *record) findChanges() *changes {
	c := &changes{byValue: map[uint64]int{}}
	for _, op := range r.ops {
		if op.Kind == history.Write {
			c.byValue[op.Value] = len(c.ops)
		}
		if op.Kind == history.Write || op.Kind == history.Delete {
			c.ops, c.proof = append(c.ops, op), append(c.proof, nil)
			if op.Outcome == history.OK {
				c.proof[len(c.proof)-1] = op
			}
		}
	}
	return c
}

// checkSource finds the write whose value an observer saw, which has therefore applied.
func (r *record) checkSource(c *changes, observer *history.Op) {
	source, known := c.byValue[observer.Value]
	if !known {
		r.violate(PhantomValue, observer)
		return
	}
	c.proof[source] = firstEnded(c.proof[source], observer)
	switch write := c.ops[source]; {
	case write.Outcome == history.Fenced || write.Outcome == history.Refused:
		r.violate(RefusedApplied, write, observer)
	case r.before(observer.End, write.Start):
		r.violate(PhantomValue, observer, write)
	case write.Outcome == history.OK && write.Version != observer.Version:
		r.violate(WrongVersion, write, observer)
	}
}

// checkInherited requires that a grant, or a read before its lease's first write, saw the last
// change under a lower fence.
func (r *record) checkInherited(c *changes, observer *history.Op) {
	source, known := c.byValue[observer.Value]
	if known && c.ops[source].Fence >= observer.Fence {
		r.violate(FenceFell, c.ops[source], observer)
		return
	}
	earlier := sort.Search(len(c.ops), func(i int) bool { return c.ops[i].Fence >= observer.Fence })
	for i := earlier - 1; i >= 0; i-- {
		if known && i == source || observer.Value == 0 && mayDelete(c.ops[i]) {
			return
		}
		if c.applied(i) {
			r.violate(LostWrite, c.ops[i], observer)
			return
		}
	}
}

// placeEmptyRead requires that no write was in place throughout a read that found nothing. An
// empty value does not say which delete made it, so the read gets the earliest place that fits.
func (r *record) placeEmptyRead(c *changes, read *history.Op) step {
	place := step{op: read, earliest: true}
	for i, op := range slices.Backward(c.ops) {
		if mayDelete(op) && !r.before(read.End, op.Start) {
			place.fence, place.slot = op.Fence, slotOf(i)+1
		}
		if c.applied(i) && r.before(c.proof[i].End, read.Start) {
			if place.slot == 0 {
				r.violate(LostWrite, c.proof[i], read)
			}
			return place
		}
	}
	return step{op: read, earliest: true}
}

func mayDelete(op *history.Op) bool {
	return op.Kind == history.Delete && (op.Outcome == history.OK || op.Outcome == history.Unknown)
}

// step is an operation's place in the record's order. Under one fence the grant has slot 0, changes
// have even slots, and reads have the odd slot after what they saw.
type step struct {
	op    *history.Op
	fence uint64
	slot  int
	// earliest says that the true place may be later.
	earliest bool
}

func slotOf(change int) int { return 2 * (change + 1) }

func compareSteps(a, b step) int {
	return cmp.Or(cmp.Compare(a.fence, b.fence), cmp.Compare(a.slot, b.slot))
}

// checkRealTime requires that nothing had ended before something earlier in the order began.
func (r *record) checkRealTime(steps []step) {
	slices.SortFunc(steps, compareSteps)
	// Walking backwards, first is the first to end of all that have a later place.
	var first, firstWithTies *history.Op
	for i, s := range slices.Backward(steps) {
		if i+1 < len(steps) && compareSteps(s, steps[i+1]) != 0 {
			first = firstWithTies
		}
		if first != nil && !s.earliest && !s.op.Is(history.Pushed) && r.before(first.End, s.op.Start) {
			r.violate(outOfOrder(s.op, first), first, s.op)
		}
		if s.op.Outcome == history.OK && (firstWithTies == nil || s.op.End < firstWithTies.End) {
			firstWithTies = s.op
		}
	}
}

// outOfOrder names what is wrong when late began after the end of an operation that follows it.
func outOfOrder(late, follower *history.Op) Rule {
	switch {
	case late.Kind == history.Grant:
		return FenceFell
	case late.Kind != history.Read:
		return StaleWrite
	case late.Is(history.Final) && follower.Kind == history.Write:
		return LostWrite
	}
	return StaleRead
}

// checkVersions requires that between deletes each write applied once and in order: the version
// rises by one for each write that did apply, and by at most one for each that may have.
func (r *record) checkVersions(c *changes) {
	var last *history.Op
	var least, most uint64
	for i, op := range c.ops {
		switch {
		case mayDelete(op):
			last = nil
		case op.Outcome == history.OK:
			if last != nil && (op.Version <= least || op.Version > most+1) {
				r.violate(WrongVersion, last, op)
			}
			last, least, most = op, op.Version, op.Version
		case c.applied(i):
			least, most = least+1, most+1
		case op.Outcome == history.Unknown:
			most++
		}
	}
}
