package revert

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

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
	pageRecords, pageBytes = 128, 128 << 10
	// yieldPause is how often a cell that has more urgent work is asked again.
	yieldPause = 100 * time.Millisecond
)

// runner carries a plan out.
type runner struct {
	*Plan
	pace   *rate.Limiter
	window *window
	// cells holds a *cellState for each number.
	cells sync.Map
	// greetings bounds the homes that are taking their first step, which is empty.
	greetings *semaphore.Weighted

	doneMu  sync.Mutex
	done    Counts
	blocked []blockedUnit
}

// Run carries the plan out, at so many records a second at most, and returns what it has done. It tells progress of
// that each second. What it has not done is in [Plan.Left], unless the context has ended.
func (p *Plan) Run(ctx context.Context, recordsPerSecond int, progress func(Counts)) Counts {
	r := &runner{
		Plan: p,
		pace: rate.NewLimiter(rate.Limit(recordsPerSecond), limits.RevertRecords), window: newWindow(), greetings: semaphore.NewWeighted(mostPages),
	}
	r.pace.AllowN(time.Now(), limits.RevertRecords-min(recordsPerSecond, pageRecords))
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		run := func(plans []*homePlan) {
			var homes sync.WaitGroup
			for _, home := range plans {
				homes.Go(func() { r.runHome(ctx, home, min(recordsPerSecond, pageRecords)) })
			}
			homes.Wait()
		}
		run(p.homes)
		r.runBlocked(ctx, run)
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

// cellState is what the homes of one cell share.
type cellState struct {
	// yields is the cell's last word on whether it has more urgent work. asking is held by the home that asks again.
	yields atomic.Bool
	asking sync.Mutex
	// quickest belongs to the window.
	quickest time.Duration
}

// homeRun is the run of one home.
type homeRun struct {
	*runner
	name string
	// giveUp ends the run with the error that makes the home unreachable.
	giveUp context.CancelCauseFunc
	// cell is the one that last answered.
	cell atomic.Pointer[cellState]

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
	// A home whose cell is down so takes no room in the window.
	if r.greetings.Acquire(ctx, 1) == nil {
		h.step(ctx, kestrelv1.RevertStep_BORROW, nil)
		r.greetings.Release(1)
	}
	h.runUnits(ctx, plan.units, mostRecords)
	h.lastTry = true
	h.runUnits(ctx, h.refused, mostRecords)
	if ctx.Err() != nil && outer.Err() == nil {
		r.leave(Left{Home: h.name, Reason: Unreachable, Detail: "some of it may have been reverted: " + context.Cause(ctx).Error()})
	}
}

func (h *homeRun) runUnits(ctx context.Context, units []unit, mostRecords int) {
	var pages sync.WaitGroup
	defer pages.Wait()
	for len(units) > 0 {
		count, records := pageLength(units, mostRecords)
		if !h.awaitTurn(ctx, records) {
			return
		}
		page := units[:count]
		units = units[count:]
		pages.Go(func() {
			defer h.window.leave()
			if parts := page[0].parts(); len(parts) > 1 {
				h.runParts(ctx, page[0], parts)
			} else {
				h.runPage(ctx, page)
			}
		})
	}
}

// awaitTurn enters the window for a page of so many records, unless the run ends first.
func (h *homeRun) awaitTurn(ctx context.Context, records int) bool {
	for ; records > 0; records -= limits.RevertRecords {
		if h.pace.WaitN(ctx, min(records, limits.RevertRecords)) != nil {
			return false
		}
	}
	for h.window.enter(ctx) {
		if !h.cell.Load().yields.Load() {
			return true
		}
		h.window.leave()
		h.awaitCell(ctx)
	}
	return false
}

// awaitCell waits while the home's cell has more urgent work. One of the cell's homes asks for all.
func (h *homeRun) awaitCell(ctx context.Context) {
	cell := h.cell.Load()
	cell.asking.Lock()
	defer cell.asking.Unlock()
	for h.cell.Load() == cell && cell.yields.Load() && sleep.For(ctx, yieldPause) {
		h.step(ctx, kestrelv1.RevertStep_BORROW, nil)
	}
}

// noteAnswer takes the answer to a step, and how long that took.
func (h *homeRun) noteAnswer(response *kestrelv1.RevertResponse, took time.Duration) {
	known, _ := h.cells.LoadOrStore(response.Cell, &cellState{})
	cell := known.(*cellState)
	cell.yields.Store(response.Wait)
	h.cell.Store(cell)
	h.window.observe(took, &cell.quickest)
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
			r.done = true
		}
	case kestrelv1.Reverted_ALIAS_TAKEN:
		h.doneMu.Lock()
		defer h.doneMu.Unlock()
		h.blocked = append(h.blocked, blockedUnit{u, outcome})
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
