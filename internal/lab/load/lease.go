package load

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/history"
)

// lease is a granted record and the numbering of what is done to it.
type lease struct {
	*client.Lease
	controller *controller
	record     uint32
	state      atomic.Int32
	// acquired is set by the first call that returns the lease, and wanted by one that asked for it in its failover.
	acquired, wanted atomic.Bool
	// waiter is closed when the state is no longer unwritten.
	waiter atomic.Pointer[chan struct{}]

	// mutex makes the sequence the order in which the library gets the calls.
	mutex    sync.Mutex
	sequence uint32
	// yielding is set from the start of a release, handoff or delete: no write follows it.
	yielding bool
	// recalled is the release that the library makes after a recall.
	recalled *history.Op

	// parted says that the last event was Released. If that was refused in doubt, no event tells of a loss.
	parted atomic.Bool
	lost   sync.Once

	// doubted belongs to the goroutine that handles events.
	doubted bool
	// tried is set once the ended lease's fence has been tried, under the controller's mutex.
	tried bool
}

// scratchValues holds the memory for values, which the library copies.
var scratchValues = sync.Pool{New: func() any { return new([]byte) }}

// The states of a lease, in order.
const (
	unwritten = iota
	written
	ended
)

// begin records the grant, writes at once, and takes on the record's traffic.
func (l *lease) begin(grant history.Op) {
	load := l.controller.load
	value, version := l.Value()
	grant.Fence, grant.Value, grant.Version = uint64(l.Fence()), hash(value), version
	load.end(grant, nil)
	l.write(0)
	if load.keys.rate(l.record) > 0 {
		load.schedule.add(l, load.keys.nextDue(l.record, history.Now()))
	}
}

// next starts the lease's next operation. The caller holds the mutex.
func (l *lease) next(kind history.Kind, due history.Time, value uint64) history.Op {
	l.sequence++
	op := l.controller.load.begin(history.Op{
		Kind: kind, Record: l.record, Controller: l.controller.id, Fence: uint64(l.Fence()),
		Sequence: l.sequence, Value: value, Due: due, Flags: steadyIf(due),
	})
	// The clock is read first, so the library vouched for the lease at Start or later.
	if l.Err() == nil {
		op.Flags |= history.Believed
	}
	return op
}

// write writes even while the lease is in doubt, as a careless controller would. Without a due time
// it is the lease's first write, which is repeated until one is acknowledged.
func (l *lease) write(due history.Time) {
	l.put(due, func(err error) {
		if err != nil && due == 0 && !errors.Is(err, client.ErrFenced) {
			time.AfterFunc(retryPause, func() { l.write(0) })
		}
	})
}

// put tries one write, unless the lease is being given up, and reports whether it did.
func (l *lease) put(due history.Time, done func(error)) bool {
	load := l.controller.load
	if l.parted.Load() && errors.Is(l.Err(), client.ErrLost) {
		l.lose(time.Now())
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.yielding || l.state.Load() == ended {
		return false
	}
	scratch := scratchValues.Get().(*[]byte)
	defer scratchValues.Put(scratch)
	value := load.Workload.newValue(*scratch)
	*scratch = value
	op := l.next(history.Write, due, hash(value))
	l.PutAsync(value, func(version uint64, err error) {
		op.Version = version
		load.end(op, err)
		if err == nil {
			load.acked.Add(1)
			if l.state.CompareAndSwap(unwritten, written) && load.keys.initial(l.record) {
				load.written.Add(1)
			}
			l.wakeWaiter()
		} else {
			load.fails.Add(1)
		}
		done(err)
	})
	return true
}

// awaitFirstWrite must not poll: hundreds wait at once, in a process that outranks the nodes on its machine.
func (l *lease) awaitFirstWrite(ctx context.Context) error {
	done := make(chan struct{})
	if l.waiter.Store(&done); l.state.Load() != unwritten {
		return nil
	}
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("waiting for a first write: %w", context.Cause(ctx))
	}
}

func (l *lease) wakeWaiter() {
	if done := l.waiter.Swap(nil); done != nil {
		close(*done)
	}
}

// yield ends the lease by a call such as a handoff or delete, and reports whether it may have.
func (l *lease) yield(kind history.Kind, due history.Time, call func() error) bool {
	return l.state.Load() == written && l.giveUp(kind, due, call)
}

// giveUp is yield for a lease that need not have been written.
func (l *lease) giveUp(kind history.Kind, due history.Time, call func() error) bool {
	l.mutex.Lock()
	if l.yielding || l.state.Load() == ended {
		l.mutex.Unlock()
		return false
	}
	l.yielding = true
	op := l.next(kind, due, 0)
	l.mutex.Unlock()

	err := call()
	l.controller.load.end(op, err)
	kept := errors.Is(err, client.ErrRefused) || errors.Is(err, client.ErrInvalid)
	if !kept {
		l.finish()
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.yielding = !kept || l.recalled != nil
	return !kept
}

func (l *lease) recall() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.recalled == nil {
		op := l.next(history.Release, 0, 0)
		l.yielding, l.recalled = true, &op
	}
}

// endRecall records the release that followed a recall, if there was one.
func (l *lease) endRecall(err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.recalled != nil {
		l.controller.load.end(*l.recalled, err)
		l.recalled = nil
		l.finish()
	}
}

func (l *lease) setDoubt(doubted bool) {
	switch {
	case doubted && !l.doubted:
		l.controller.load.doubted.Add(1)
	case !doubted && l.doubted:
		l.controller.load.doubted.Add(-1)
	}
	l.doubted = doubted
}

// recordNews records a doubt or loss, and until when the library had vouched for the lease: a
// process that wakes from a pause gets the news late, but its deadline had passed.
func (l *lease) recordNews(kind history.Kind, at time.Time) {
	op := history.Op{Kind: kind, Record: l.record, Controller: l.controller.id, Fence: uint64(l.Fence()), End: history.At(at)}
	op.Start = op.End
	l.mutex.Lock()
	if deadline := l.Deadline(); !l.yielding && deadline.Unix() > 0 {
		op.Start, op.Flags = min(op.End, history.At(deadline)), history.Believed
	}
	l.mutex.Unlock()
	op.Due = op.Start
	l.controller.load.history.Add(op)
}

func (l *lease) lose(at time.Time) {
	l.lost.Do(func() {
		l.recordNews(history.Loss, at)
		if l.controller.startedWith(l.record) {
			l.controller.load.lost.Add(1)
		}
		l.finish()
		l.endRecall(client.ErrUnknown)
	})
}

func (l *lease) finish() {
	if load := l.controller.load; l.state.Swap(ended) == written && load.keys.initial(l.record) {
		load.written.Add(-1)
	}
	l.wakeWaiter()
}
