// Package demand is what all load generators share: when requests are due, how they are spread over
// keys, and how many run at once. So the drills, the benchmarks and the comparison with etcd ask alike.
package demand

import (
	"cmp"
	"context"
	"iter"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/internal/shared/sleep"
)

// longestGap keeps the gaps of a tiny rate from overflowing.
const longestGap = 1e6 * time.Second

// Gap draws the time between two arrivals of a Poisson process with a rate for each second.
func Gap(random *rand.Rand, rate float64) time.Duration {
	return time.Duration(min(random.ExpFloat64()/rate*float64(time.Second), float64(longestGap)))
}

// Arrivals yields the times of a Poisson process, each once it has come, until ctx ends. It is open
// loop: a caller that falls behind still gets every time that it missed.
func Arrivals(ctx context.Context, rate float64) iter.Seq[time.Time] {
	return VaryingArrivals(ctx, func() float64 { return rate }, math.MaxInt64)
}

// VaryingArrivals is Arrivals at a rate that may change. A caller that is further behind than
// catchUp, as after a freeze, skips to the present.
func VaryingArrivals(ctx context.Context, rate func() float64, catchUp time.Duration) iter.Seq[time.Time] {
	return func(yield func(time.Time) bool) {
		random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
		for due := time.Now(); ; {
			if due = due.Add(Gap(random, rate())); !sleep.Until(ctx, due) {
				return
			}
			if time.Since(due) > catchUp {
				due = time.Now()
			}
			if !yield(due) {
				return
			}
		}
	}
}

// Each calls do for every number below count, so many at once. It stops at the first error.
func Each(ctx context.Context, count, atOnce int, do func(int) error) error {
	var next atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for range min(count, atOnce) {
		group.Go(func() error {
			for i := int(next.Add(1)) - 1; i < count; i = int(next.Add(1)) - 1 {
				if err := cmp.Or(context.Cause(ctx), do(i)); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}
