package client

import (
	"context"
	"testing"
	"time"

	"example.com/kestrel/internal/lab/bubble"
)

func TestAReadOfAStoppedCellLeavesTheTurnToOthers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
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
		if err := read(10*time.Second, true); err != nil {
			t.Error(err)
		}
		recovered()
		time.Sleep(time.Minute)
	})
}
