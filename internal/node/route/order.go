package route

import (
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/wire"
)

// Past maxGaps, a write behind a gap goes to the cell and waits there for its client to send it again.
const maxGaps = 1 << 16

type lease struct {
	key   string
	fence uint64
}

type straggler struct {
	op       *Operation
	sequence uint64
}

// gap is a lease's write that ran out of time.
type gap struct {
	lease
	sequence uint64
}

type bridge struct {
	// after is what the missing write came after.
	after uint64
	since time.Time
}

// ordering keeps each lease's writes in order when some are sent again, or never.
type ordering struct {
	// stragglers holds, for each lease, its first write that has to be sent again. Later writes
	// wait until that one has ended and then go in order, or each could overtake the one before it
	// and come back EARLY for ever.
	stragglers map[lease]straggler
	// unblocked says that a straggler has ended since the lock was taken.
	unblocked bool
	// gaps lets the write behind one take its place. It would otherwise come back EARLY and hold up the
	// later ones, of which the most impatient would run out of time and leave the next gap.
	gaps map[gap]bridge
}

func (c *Caller) held(op *Operation) bool {
	return len(c.stragglers) > 0 && slices.ContainsFunc(op.Body.GetWrite().GetMutations(), func(m *wire.Mutation) bool {
		first, found := c.stragglers[lease{m.Key, m.Fence}]
		return found && first.sequence <= m.After
	})
}

// straggle notes that a write has to be sent again.
func (c *Caller) straggle(op *Operation) {
	for _, m := range op.Body.GetWrite().GetMutations() {
		if first, found := c.stragglers[lease{m.Key, m.Fence}]; m.Sequence != 0 && (!found || m.Sequence < first.sequence) {
			c.stragglers[lease{m.Key, m.Fence}] = straggler{op, m.Sequence}
		}
	}
}

// unblock frees the writes that wait for one that has ended.
func (c *Caller) unblock(op *Operation) {
	for _, m := range op.Body.GetWrite().GetMutations() {
		if c.stragglers[lease{m.Key, m.Fence}].op == op {
			delete(c.stragglers, lease{m.Key, m.Fence})
			c.unblocked = true
		}
	}
}

func (c *Caller) leaveGap(op *Operation, now time.Time) {
	for _, m := range op.Body.GetWrite().GetMutations() {
		if op.LastAttempt && m.Sequence != 0 && len(c.gaps) < maxGaps {
			c.gaps[gap{lease{m.Key, m.Fence}, m.Sequence}] = bridge{m.After, now}
			c.wake(now.Add(earlyFor), now)
		}
	}
}

// bridge makes a write come after what the gaps before it came after.
func (c *Caller) bridge(op *Operation) {
	for _, m := range op.Body.GetWrite().GetMutations() {
		for m.After != 0 {
			over, found := c.gaps[gap{lease{m.Key, m.Fence}, m.After}]
			if !found {
				break
			}
			m.After = over.after
		}
	}
}

func (c *Caller) forgetGaps(now time.Time) {
	maps.DeleteFunc(c.gaps, func(_ gap, over bridge) bool { return now.Sub(over.since) >= earlyFor })
	if len(c.gaps) > 0 {
		c.wake(now.Add(earlyFor), now)
	}
}
