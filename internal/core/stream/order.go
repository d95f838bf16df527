package stream

import (
	"slices"
	"strings"
	"time"

	"example.com/kestrel/internal/shared/limits"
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

// gap is a lease's write that has failed at this node for good.
type gap struct {
	lease
	sequence uint64
}

// ordering keeps each lease's writes in order where one stream cannot: across a move of their home
// or their session, and past one that is never sent.
type ordering struct {
	// stragglers holds, for each lease, its first write that has to be sent again. Later writes
	// wait until that one has ended and then go in order, or each could overtake the one before it
	// and come back EARLY for ever.
	stragglers map[lease]straggler
	// unblocked says that a straggler has ended since the last call of Finish.
	unblocked bool
	// gaps says what each missing write came after, so that the next can take its place. That one
	// would otherwise come back EARLY and hold up the rest. The older map goes at gapsAgeAt.
	gaps      [2]map[gap]uint64
	gapsAgeAt time.Time
}

func (op *Operation) mutations() []*wire.Mutation { return op.Body.GetWrite().GetMutations() }

func (op *Operation) routineWrite() bool { return op.class != first && op.mutations() != nil }

func (op *Operation) unhurried() bool {
	return op.Unhurried && (op.routineWrite() || op.Body.GetTouch() != nil)
}

func (c *Caller) held(op *Operation) bool {
	return len(c.stragglers) > 0 && slices.ContainsFunc(op.mutations(), func(m *wire.Mutation) bool {
		first, found := c.stragglers[lease{m.Key, m.Fence}]
		return found && first.sequence <= m.After
	})
}

// straggle notes that a write has to be sent again.
func (c *Caller) straggle(op *Operation) {
	for _, m := range op.mutations() {
		if first, found := c.stragglers[lease{m.Key, m.Fence}]; m.Sequence != 0 && (!found || m.Sequence < first.sequence) {
			c.stragglers[lease{m.Key, m.Fence}] = straggler{op, m.Sequence}
		}
	}
}

// unblock frees the writes that wait for one that has ended.
func (c *Caller) unblock(op *Operation) {
	if len(c.stragglers) == 0 {
		return
	}
	for _, m := range op.mutations() {
		if c.stragglers[lease{m.Key, m.Fence}].op == op {
			delete(c.stragglers, lease{m.Key, m.Fence})
			c.unblocked = true
		}
	}
}

func (c *Caller) leaveGap(op *Operation) {
	if !op.LastAttempt {
		return
	}
	c.bridge(op)
	if c.gaps[0] == nil {
		c.gaps[0], c.gapsAgeAt = map[gap]uint64{}, c.now.Add(limits.RequestTimeout)
		c.reached(c.gapsAgeAt)
	}
	for _, m := range op.mutations() {
		if m.Sequence != 0 && len(c.gaps[0]) < maxGaps {
			c.gaps[0][gap{lease{strings.Clone(m.Key), m.Fence}, m.Sequence}] = m.After
		}
	}
}

// bridge makes a write come after what the gaps before it came after.
func (c *Caller) bridge(op *Operation) {
	for _, m := range op.mutations() {
		for i := 0; i < len(c.gaps) && m.After != 0; i++ {
			missing := gap{lease{m.Key, m.Fence}, m.After}
			if after, found := c.gaps[i][missing]; found {
				delete(c.gaps[i], missing)
				m.After, i = after, -1
			}
		}
	}
}

func (c *Caller) ageGaps() {
	if len(c.gaps[0])+len(c.gaps[1]) == 0 {
		c.gaps = [2]map[gap]uint64{}
	} else if c.reached(c.gapsAgeAt) {
		c.gaps, c.gapsAgeAt = [2]map[gap]uint64{{}, c.gaps[0]}, c.now.Add(limits.RequestTimeout)
		c.reached(c.gapsAgeAt)
	}
}
