// Package sleep waits in a way that a context can end.
package sleep

import (
	"context"
	"time"
)

// For waits until the duration has passed or ctx ends, and reports whether ctx is still live.
func For(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}

// Until is For up to a time. It sets no timer for one that has passed.
func Until(ctx context.Context, due time.Time) bool {
	if wait := time.Until(due); wait > 0 {
		return For(ctx, wait)
	}
	return ctx.Err() == nil
}

var origin = time.Now()

// ToBeat is the time until the process's age is next a multiple of period. Chores that wait for
// beats wake the process together, and a wake-up costs a quiet process more than a chore does.
func ToBeat(period time.Duration) time.Duration {
	return period - (time.Since(origin)%period+period)%period
}

// During waits for a call that no context can end, such as a read of a pipe or a hung mount. If ctx ends first, the call is left to itself.
func During[T any](ctx context.Context, call func() (T, error)) (none T, _ error) {
	var result T
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = call()
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}
