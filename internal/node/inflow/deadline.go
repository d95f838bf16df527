package inflow

import (
	"context"
	"time"

	"example.com/kestrel/internal/shared/limits"
)

// answerMargin is how long before its deadline a call is answered, so that a refusal arrives as one.
const answerMargin = 300 * time.Millisecond

// AnswerBy is when a call that may take up to the timeout must be answered. Zero is the default.
func AnswerBy(now time.Time, timeout time.Duration) time.Time {
	if timeout <= 0 || timeout > limits.RequestTimeout {
		timeout = limits.RequestTimeout
	}
	return now.Add(timeout)
}

// Bound ends a call's context early enough for the answer to arrive in time.
func Bound(ctx context.Context) (context.Context, context.CancelFunc) {
	var timeout time.Duration
	if deadline, set := ctx.Deadline(); set {
		left := time.Until(deadline)
		timeout = max(left-min(answerMargin, left/4), 1)
	}
	return context.WithDeadline(ctx, AnswerBy(time.Now(), timeout))
}
