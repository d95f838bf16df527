package sidecar

import (
	"context"
	"sync"
	"time"
)

// A sidecar that dies cannot cancel the acquires that it has under way, and their records could come to the
// program's next session by its pool or by failback. So the program keeps a receipt of each, for the next sidecar.

// cancelPatience is how long a session waits to open for those cancels. A cell that is down must not keep it from the others.
const cancelPatience = 3 * time.Second

// callKey is that of a call's ID in its context.
type callKey struct{}

// giveReceipt returns once the receipt is in the socket, where it outlasts the sidecar.
func (c *connection) giveReceipt(ctx context.Context, receipt string) {
	c.out.send(object{"event": "asking", "call": ctx.Value(callKey{}), "receipt": receipt})
	c.out.flush()
}

// cancelUnanswered returns a channel that is closed when the cancels are over.
func (c *connection) cancelUnanswered(receipts []string) <-chan struct{} {
	over := make(chan struct{})
	c.calls.Go(func() {
		defer close(over)
		var cancels sync.WaitGroup
		defer cancels.Wait()
		for _, receipt := range receipts {
			// It fails only if no later attempt could do better, or with the connection.
			cancels.Go(func() { _ = c.Client.Cancel(c.life, receipt) })
		}
	})
	select {
	case <-over:
	case <-time.After(cancelPatience):
	}
	return over
}

// confirmCancels lets the program forget its receipts.
func (c *connection) confirmCancels(over <-chan struct{}) {
	if <-over; c.life.Err() == nil {
		c.out.send(object{"event": "cancelled"})
	}
}
