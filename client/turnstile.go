package client

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/status"
)

// turnstile keeps a backlog of reads at the client while their node is short of processor time. A read that
// runs out of time at the node costs it far more than a write does, and one that does so here costs it nothing.
//
// It shuts once such a node has answered no read within connectPatience for that long. One at a time then
// passes, until one is answered in time or the node has recovered.
type turnstile struct {
	// passing is full while that one is under way and not yet late.
	passing chan struct{}

	mu sync.Mutex
	// swampedAt is when the node last told a session that it is only slow.
	swampedAt time.Time
	// askedAt is when the first read since the last timely answer came, or zero.
	askedAt time.Time
	// opened is nil unless the turnstile is shut.
	opened chan struct{}
}

func newTurnstile() *turnstile { return &turnstile{passing: make(chan struct{}, 1)} }

func (t *turnstile) noteSwamped() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.swampedAt = time.Now()
}

// pass makes a read when its turn has come. The context has a deadline.
func (t *turnstile) pass(ctx context.Context, read func() error) error {
	if opened := t.arrive(); opened != nil {
		deadline, _ := ctx.Deadline()
		select {
		case t.passing <- struct{}{}:
			// A read of a cell that is down must not keep the turn from those of others.
			giveBack := sync.OnceFunc(func() { <-t.passing })
			defer time.AfterFunc(connectPatience, giveBack).Stop()
			defer giveBack()
		case <-opened:
		case <-ctx.Done():
		case <-time.After(time.Until(deadline) / 2):
			// It leaves the turn to a later one. Otherwise each would leave just too late to be answered.
			select {
			case <-opened:
			case <-ctx.Done():
			}
		}
		if err := ctx.Err(); err != nil {
			return status.Error(status.FromContextError(err).Code(), "the node is short of CPU, and the read's turn has not come")
		}
	}
	defer t.leave(time.Now())
	return read()
}

// arrive returns nil if the turnstile is open.
func (t *turnstile) arrive() (opened <-chan struct{}) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.askedAt.IsZero() {
		t.askedAt = time.Now()
	}
	if t.opened == nil && time.Since(t.askedAt) > connectPatience && time.Since(t.swampedAt) < moveTime {
		t.opened = make(chan struct{})
		go t.openOnRecovery(t.opened)
	}
	return t.opened
}

func (t *turnstile) leave(began time.Time) {
	if time.Since(began) <= connectPatience {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.open()
	}
}

func (t *turnstile) openOnRecovery(opened <-chan struct{}) {
	for {
		t.mu.Lock()
		left := moveTime - time.Since(t.swampedAt)
		if left <= 0 {
			t.open()
		}
		t.mu.Unlock()
		select {
		case <-opened:
			return
		case <-time.After(left):
		}
	}
}

// open needs the lock.
func (t *turnstile) open() {
	t.askedAt = time.Time{}
	if t.opened != nil {
		close(t.opened)
		t.opened = nil
	}
}
