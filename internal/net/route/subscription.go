package route

import (
	"sync/atomic"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/stream"
	"example.com/kestrel/internal/wire"
)

// Subscription is a session's grants, pushed by the nearest replica of a cell. Its methods never block.
type Subscription struct {
	caller *Caller
	// core and cancelled belong to the caller's lock.
	core      *stream.Subscription
	cancelled bool
	// unreported is how many consumed bytes the core has yet to hear of.
	unreported atomic.Int64
}

// reportBytes is how many consumed bytes are worth waking the core for.
const reportBytes = 256 << 10

// NewSubscription returns a subscription that has not started.
func (c *Caller) NewSubscription() *Subscription { return &Subscription{caller: c} }

// Start has push called with each page of news, until Cancel or a page without a Next. Pages from
// two replicas can, rarely, be handed over out of order.
func (s *Subscription) Start(cell group.ID, from *wire.StreamQuery, push func(Response)) {
	query := wire.Encode(&wire.Query{Kind: &wire.Query_Stream{Stream: from}})
	s.caller.soon(func() {
		if !s.cancelled {
			s.core = s.caller.core.Subscribe(cell, query, push)
		}
	})
}

func (s *Subscription) change(change func(*stream.Subscription)) {
	s.caller.soon(func() {
		if s.core != nil {
			change(s.core)
		}
	})
}

// Cancel ends the subscription, even before it has started.
func (s *Subscription) Cancel() {
	s.caller.soon(func() { s.cancelled = true })
	s.change(s.caller.core.Unsubscribe)
}

// Nudge says that there is news, so that another replica is asked if none comes soon.
func (s *Subscription) Nudge() { s.change(s.caller.core.Nudge) }

// Consumed says that a page with a body of some size has been passed on, so that more may come.
func (s *Subscription) Consumed(bytes int) {
	if s.unreported.Add(int64(bytes)) >= reportBytes {
		s.change(func(u *stream.Subscription) { s.caller.core.Consumed(u, int(s.unreported.Swap(0))) })
	}
}
