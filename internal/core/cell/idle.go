package cell

import (
	"time"

	"example.com/kestrel/internal/core/order"
	"example.com/kestrel/internal/wire"
)

// The leader looks at so many records in one step, and takes the next no sooner than this after that one has applied.
// A cell so deletes up to about 10,000 a second, and a failover finds at most one step before it in the log.
const idleRecords, idlePause = 256, 20 * time.Millisecond

// idleSweep is the leader's part in the expiry of records.
type idleSweep struct {
	sweepChore order.Chore
	sweepAt    time.Duration
	sweeping   bool
}

// sweepIdle proposes the deletes of some records that are due, and reports whether there were any.
func (c *Cell) sweepIdle() bool {
	if c.sweeping || c.now < c.nextSweep() {
		return false
	}
	if c.sweepAt = c.now + idlePause; c.deals > 0 || !c.May(&c.sweepChore) {
		return false
	}
	due := c.state.TakeIdle(c.now, idleRecords)
	if len(due) == 0 {
		return false
	}
	c.sweeping = true
	c.propose(&wire.Command{Idle: due}, 0, func(bool) { c.sweeping, c.sweepAt = false, c.now+idlePause })
	return true
}

func (c *Cell) nextSweep() time.Duration { return max(c.sweepAt, c.state.NextIdle()) }

// TakeExpired returns how many records have expired since the last call. Only a leader counts them.
func (c *Cell) TakeExpired() uint64 {
	if count := c.state.TakeExpired(); c.Leading() {
		return count
	}
	return 0
}
