package threads

import (
	"context"
	"sync"
	"time"

	"example.com/kestrel/internal/core/order"
	"example.com/kestrel/internal/shared/sleep"
)

const (
	// A failover counts as under way for this long after the last sign of it.
	failoverLingers = time.Second
	// A chore that waits asks again this often.
	askAgainAfter = 50 * time.Millisecond
)

// NoteFailover says that records are about to move through this process, or are moving. It never blocks.
func NoteFailover() {
	p := own()
	p.failoverUntil.Store(int64(p.now() + failoverLingers))
}

// Load is how much of the process its higher classes of work need.
func Load() order.Load { return order.LoadOf(Strain()) }

// Chore is an [order.Chore] that goes by the process's own clock and load. It is safe for concurrent use.
type Chore struct {
	mu    sync.Mutex
	chore order.Chore
}

// May reports whether the job may take a step now.
func (c *Chore) May() bool { return c.under(Load()) }

// MayBesideOwners is May for a job that owners' work cannot do without for long, and that so yields only to a failover.
func (c *Chore) MayBesideOwners() bool {
	if Load() == order.FailingOver {
		return c.under(order.FailingOver)
	}
	return c.under(order.Spare)
}

func (c *Chore) under(load order.Load) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.chore.May(own().now(), load)
}

// Await waits until the job may take a step or ctx ends, and reports whether ctx is still live.
func (c *Chore) Await(ctx context.Context) bool {
	for !c.May() {
		if !sleep.For(ctx, askAgainAfter) {
			return false
		}
	}
	return ctx.Err() == nil
}
