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
