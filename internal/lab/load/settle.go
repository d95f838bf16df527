package load

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/client"
)

// QuietPeriod is how long no lease must have come or gone before the moves under way count as ended.
const QuietPeriod = time.Second

// Settle returns once no lease is in doubt.
func (l *Load) Settle(ctx context.Context) error {
	return await(ctx, "leases in doubt", func() bool {
		sure := l.doubted.Load() == 0
		// Asking makes a library that has just been woken look at the clock.
		for _, c := range l.controllers {
			if c.session == nil {
				continue // Its set-up failed.
			}
			sure = sure && !slices.ContainsFunc(c.session.Leases(), func(held *client.Lease) bool { return errors.Is(held.Err(), client.ErrDoubt) })
		}
		return sure
	})
}

// LeastReturned is how many of some lost records must fail back, after traffic that may have handed
// off or deleted the rest. If it took a tenth of all records, twice that is allowed for: 800 of 1,000 must return.
func (w Workload) LeastReturned(lost int64, traffic time.Duration) int64 {
	taken := (w.Handoffs + w.Deletes) * traffic.Seconds()
	return lost - int64(float64(lost)*min(1, 2*taken/float64(w.Records)))
}

// AwaitMoves returns once what was lost here has failed back, if it is to, and no lease comes or goes.
// A record that is read back between two owners would count as left without one.
func (l *Load) AwaitMoves(ctx context.Context) error {
	if l.Workload.Failback {
		least := l.Workload.LeastReturned(l.lost.Load(), time.Since(l.trafficBegan))
		if err := await(ctx, "records to fail back", func() bool { return l.returned.Load() >= least }); err != nil {
			return fmt.Errorf("%w: %d of %d did", err, l.returned.Load(), l.lost.Load())
		}
	}
	last, changed := l.Status(), time.Now()
	return await(ctx, "moves to end", func() bool {
		if now := l.Status(); now != last {
			last, changed = now, time.Now()
		}
		return time.Since(changed) > QuietPeriod
	})
}
