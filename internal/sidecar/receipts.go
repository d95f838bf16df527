package sidecar

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/shared/sleep"
)

// A sidecar that dies cannot cancel the acquires that it has under way, and their records could come to the
// program's next session by its pool or by failback. So the program keeps a receipt of each, for the next sidecar.

// cancelPatience is the longest that a session waits to open for those cancels. A cell that is down must not keep it from the others.
const cancelPatience = 3 * time.Second

// receiptForm has the session, the key, the request and the renewal.
const receiptForm = "%s %q %d %d"

func receiptText(r client.Receipt) string {
	return fmt.Sprintf(receiptForm, r.Session, r.Key, r.Request, r.Renewal)
}

// callKey is that of a call's ID in its context.
type callKey struct{}

// giveReceipt returns once the receipt is in the socket, where it outlasts the sidecar. A call whose context has ended
// makes no request and needs none. It may have been answered, as when an attempt of a placement outlasts the call.
func (c *connection) giveReceipt(ctx context.Context, r client.Receipt) {
	c.mu.Lock()
	if ctx.Err() == nil {
		c.out.send(object{"event": "asking", "call": ctx.Value(callKey{}), "receipt": receiptText(r)})
	}
	c.mu.Unlock()
	c.out.flush()
}

// tellUndoing has the program keep a receipt while its cancel is under way. That comes ahead of the answer or the next
// receipt of its call, so the program always has one.
func (c *connection) tellUndoing(r client.Receipt, over bool) {
	event := "undoing"
	if over {
		event = "undone"
	}
	c.out.send(object{"event": event, "receipt": receiptText(r)})
}

// cancelUnanswered returns a channel that is closed when the cancels are over.
func (c *connection) cancelUnanswered(receipts []string) <-chan struct{} {
	over := make(chan struct{})
	c.calls.Go(func() {
		defer close(over)
		var cancels sync.WaitGroup
		defer cancels.Wait()
		for _, receipt := range receipts {
			cancels.Go(func() { c.insistOnCancel(receipt) })
		}
	})
	return over
}

// awaitCancels leaves at least half of the timeout for the opening, since a program waits no longer for both.
func (c *connection) awaitCancels(over <-chan struct{}) {
	select {
	case <-over:
	case <-time.After(min(cancelPatience, c.Timeout/2)):
	}
}

// insistOnCancel gives up only if no later attempt could do better, or with the connection.
func (c *connection) insistOnCancel(receipt string) {
	var r client.Receipt
	if _, err := fmt.Sscanf(receipt, receiptForm, &r.Session, &r.Key, &r.Request, &r.Renewal); err != nil {
		return
	}
	for {
		err := c.Client.Cancel(c.life, r)
		passing := errors.Is(err, client.ErrUnknown) || errors.Is(err, client.ErrRefused) && !errors.Is(err, client.ErrDenied)
		if !passing || !sleep.For(c.life, scanPeriod) {
			return
		}
	}
}

// confirmCancels lets the program forget its receipts.
func (c *connection) confirmCancels(over <-chan struct{}) {
	if <-over; c.life.Err() == nil {
		c.out.send(object{"event": "cancelled"})
	}
}
