package revert

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/shared/sleep"
)

const (
	// DefaultRate is how many records a revert takes up in a second, unless it is told otherwise.
	DefaultRate = 25000

	// A page is the units that go in the same steps. It ends after this many records, or bytes of values.
	pageRecords, pageBytes = 256, 256 << 10
	// So many pages are under way at once: in one home, and in all. Only their records are kept from their owners.
	homePages, allPages = 16, 48
	yieldPause          = 100 * time.Millisecond
)

// runner carries a plan out.
type runner struct {
	*Plan
	pace  *rate.Limiter
	slots *semaphore.Weighted

	doneMu sync.Mutex
	done   Counts
}

// Run carries the plan out, at so many records a second at most, and returns what it has done. It tells progress of
// that each second. What it has not done is in [Plan.Left], unless the context has ended.
func (p *Plan) Run(ctx context.Context, recordsPerSecond int, progress func(Counts)) Counts {
	r := &runner{
		Plan: p,
		pace: rate.NewLimiter(rate.Limit(recordsPerSecond), limits.RevertRecords), slots: semaphore.NewWeighted(allPages),
	}
	r.pace.AllowN(time.Now(), limits.RevertRecords-min(recordsPerSecond, pageRecords))
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		var homes sync.WaitGroup
		for _, home := range p.homes {
			homes.Go(func() { r.runHome(ctx, home, min(recordsPerSecond, pageRecords)) })
		}
		homes.Wait()
	}()
	for ticks := time.Tick(time.Second); ; {
		select {
		case <-finished:
			return r.done
		case <-ticks:
			r.doneMu.Lock()
			done := r.done
			r.doneMu.Unlock()
			progress(done)
		}
	}
}

// homeRun is the run of one home.
type homeRun struct {
	*runner
	name string
	// giveUp ends the run with the error that makes the home unreachable.
	giveUp context.CancelCauseFunc
	// yields is the cell's last word on whether it has more urgent work, and turn is held by the page that begins next.
	yields atomic.Bool
	turn   sync.Mutex

	mu sync.Mutex
	// refused holds the units that had no room, unless this is their last try.
	refused []unit
	lastTry bool
}

// runHome tries again what had no room, since the other units may have made some.
func (r *runner) runHome(outer context.Context, plan *homePlan, mostRecords int) {
	ctx, giveUp := context.WithCancelCause(outer)
	defer giveUp(nil)
	h := &homeRun{runner: r, name: plan.name, giveUp: giveUp}
	h.step(ctx, kestrelv1.RevertStep_BORROW, nil)
	h.runUnits(ctx, plan.units, mostRecords)
	h.lastTry = true
	h.runUnits(ctx, h.refused, mostRecords)
	if ctx.Err() != nil && outer.Err() == nil {
		r.leave(Left{Home: h.name, Reason: Unreachable, Detail: "some of it may have been reverted: " + context.Cause(ctx).Error()})
	}
}

func (h *homeRun) runUnits(ctx context.Context, units []unit, mostRecords int) {
	var pages errgroup.Group
	pages.SetLimit(homePages)
	for len(units) > 0 && ctx.Err() == nil {
		count, records := pageLength(units, mostRecords)
		page := units[:count]
		units = units[count:]
		pages.Go(func() error {
			if !h.awaitTurn(ctx, records) {
				return nil
			}
			defer h.slots.Release(1)
			if parts := page[0].parts(); len(parts) > 1 {
				h.runParts(ctx, page[0], parts)
			} else {
				h.runPage(ctx, page)
			}
			return nil
		})
	}
	_ = pages.Wait() // No page returns an error.
}

// awaitTurn takes a slot for a page of so many records, unless the run ends first. One page at a time asks a busy cell whether it may begin.
func (h *homeRun) awaitTurn(ctx context.Context, records int) bool {
	h.turn.Lock()
	defer h.turn.Unlock()
	for ; records > 0; records -= limits.RevertRecords {
		if h.pace.WaitN(ctx, min(records, limits.RevertRecords)) != nil {
			return false
		}
	}
	for h.slots.Acquire(ctx, 1) == nil {
		if !h.yields.Load() {
			return true
		}
		h.slots.Release(1)
		sleep.For(ctx, yieldPause)
		h.step(ctx, kestrelv1.RevertStep_BORROW, nil)
	}
	return false
}

// pageLength counts the first units that make a page, and their records. A larger unit is a page by itself.
func pageLength(units []unit, mostRecords int) (count, records int) {
	bytes := 0
	for _, u := range units {
		for _, r := range u {
			bytes += r.value.bytes
		}
		if count > 0 && (records+len(u) > mostRecords || bytes > pageBytes) {
			break
		}
		count, records = count+1, records+len(u)
	}
	return count, records
}

// conclude takes a unit's last outcome. One that is still waiting has run out of time.
func (h *homeRun) conclude(u unit, outcome *kestrelv1.Reverted) {
	switch outcome.Outcome {
	case kestrelv1.Reverted_DONE:
		h.doneMu.Lock()
		defer h.doneMu.Unlock()
		for _, r := range u {
			h.done.add(r.action)
		}
	case kestrelv1.Reverted_CHANGED:
		h.leave(u.left(Changed, outcome.Detail+" has changed since the plan was made")...)
	case kestrelv1.Reverted_NO_ROOM:
		h.mu.Lock()
		defer h.mu.Unlock()
		if h.lastTry {
			h.leave(u.left(NoRoom, outcome.Detail)...)
		} else {
			h.refused = append(h.refused, u)
		}
	default:
		h.leave(u.left(Held, "it, or a record that must change with it, was not released in time")...)
	}
}
