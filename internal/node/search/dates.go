package search

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/handover"
	"example.com/kestrel/internal/shared/sleep"
)

const (
	// harmlessLead fits in the margin that the last cut leaves.
	harmlessLead = (handover.Window - handover.Oldest) / 2
	// bearableLead can be added to an answer's ages without costing it a live host. It is also by how
	// much a slow call may understate its caller's date.
	bearableLead = time.Second
	// maxDates bounds the callers' clocks that are remembered. One that is dropped is new again.
	maxDates = 1024
)

// dates takes callers as witnesses. A machine that was frozen with all its clocks, and reaches none that was not, has no sign of that
// but that a caller's date is ahead of its own. So is the date of a caller whose clock is only wrong. But
// a lead that was already there five seconds ago hides no freeze in the life of any report.
type dates struct {
	mu    sync.Mutex
	known []*callerClock
}

type callerClock struct {
	caller string
	// zero is the caller's date when the machine's clock read zero. Only a freeze moves it.
	zero time.Time
	// proven is when every report from before zero was first seen has expired.
	proven, used clock.Time
}

// settle returns the time to add to the ages of an answer. If that is too much, it waits until none is.
func (d *dates) settle(ctx context.Context, caller string, dateUs int64) (time.Duration, error) {
	own, now := time.Now(), clock.Now()
	lost, proven := d.observe(caller, time.UnixMicro(dateUs), own, now)
	if lost <= bearableLead {
		return lost, nil
	}
	sleep.For(ctx, proven.Sub(now))
	return 0, ctx.Err()
}

// observe returns how long a freeze the caller's date may show, and when that will no longer matter.
func (d *dates) observe(caller string, date, own time.Time, now clock.Time) (lost time.Duration, proven clock.Time) {
	if lost = date.Sub(own); lost <= harmlessLead {
		return 0, now
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	zero := date.Add(-now.Sub(0))
	proven = clock.Forever
	for _, c := range d.known {
		gain := zero.Sub(c.zero)
		if c.caller != caller || gain.Abs() > bearableLead {
			continue
		}
		if c.used = now; c.proven <= now {
			lost = min(lost, gain)
		} else if gain <= harmlessLead {
			proven = min(proven, c.proven)
		}
	}
	if lost <= harmlessLead {
		return 0, now
	}
	if proven == clock.Forever {
		proven = now.Add(handover.Window)
		if len(d.known) == maxDates {
			slices.SortFunc(d.known, func(a, b *callerClock) int { return cmp.Compare(b.used, a.used) })
			d.known = d.known[:maxDates*3/4]
		}
		d.known = append(d.known, &callerClock{caller, zero, proven, now})
	}
	return lost, proven
}
