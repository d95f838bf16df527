package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

// A known issue: the turn is the node's, not the cell's. Once that is fixed, the last read must be made.
func TestAReadOfAStoppedCellStillHoldsTheTurnOfOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := newTurnstile()
		swamped, recovered := context.WithCancel(t.Context())
		go func() {
			for ; swamped.Err() == nil; time.Sleep(time.Second) {
				gate.noteSwamped()
			}
		}()
		read := func(limit time.Duration, answers bool) error {
			ctx, cancel := context.WithTimeout(t.Context(), limit)
			defer cancel()
			return gate.pass(ctx, func() error {
				if !answers {
					<-ctx.Done()
				}
				return ctx.Err()
			})
		}
		for range 2 {
			go func() { _ = read(14*time.Second, false) }()
			time.Sleep(2 * time.Second)
		}
		if read(10*time.Second, true) == nil {
			t.Error("the issue is gone: turn this test round, and remove its row from the known issues")
		}
		recovered()
		time.Sleep(time.Minute)
	})
}
