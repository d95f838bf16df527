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
// That cancels them before it opens the session. If a cell is away for too long, the session accepts none of those records until it has.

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

// canceller is a client or a session.
type canceller interface {
	Cancel(context.Context, client.Receipt) error
}

// parseReceipts leaves out those that no sidecar has written.
func parseReceipts(texts []string) (receipts []client.Receipt) {
	for _, text := range texts {
		var r client.Receipt
		if _, err := fmt.Sscanf(text, receiptForm, &r.Session, &r.Key, &r.Request, &r.Renewal); err == nil {
			receipts = append(receipts, r)
		}
	}
	return receipts
}

// cancelBeforeOpening returns the receipts that are left to the session. It leaves at least half of the timeout
// for the opening, since a program waits no longer for both.
func (c *connection) cancelBeforeOpening(by canceller, receipts []client.Receipt) []client.Receipt {
	ctx, cancel := context.WithTimeout(c.life, min(cancelPatience, c.Timeout/2))
	defer cancel()
	return cancelAll(ctx, by, receipts)
}

// cancelAfterOpening lets the program forget its receipts once all are cancelled.
func (c *connection) cancelAfterOpening(by canceller, receipts []client.Receipt) {
	if len(cancelAll(c.life, by, receipts)) == 0 {
		c.out.send(object{"event": "cancelled"})
	}
}

// cancelAll returns the receipts for which the context ended too soon.
func cancelAll(ctx context.Context, by canceller, receipts []client.Receipt) (left []client.Receipt) {
	over := make([]bool, len(receipts))
	var cancels sync.WaitGroup
	for i, receipt := range receipts {
		cancels.Go(func() { over[i] = insistOnCancel(ctx, by, receipt) })
	}
	cancels.Wait()
	for i, receipt := range receipts {
		if !over[i] {
			left = append(left, receipt)
		}
	}
	return left
}

// insistOnCancel reports whether the cancel has succeeded, or no later attempt could do better.
func insistOnCancel(ctx context.Context, by canceller, receipt client.Receipt) bool {
	for {
		err := by.Cancel(ctx, receipt)
		passing := errors.Is(err, client.ErrUnknown) || errors.Is(err, client.ErrRefused) && !errors.Is(err, client.ErrDenied)
		if err == nil || !passing && ctx.Err() == nil {
			return true
		}
		if !sleep.For(ctx, scanPeriod) {
			return false
		}
	}
}
