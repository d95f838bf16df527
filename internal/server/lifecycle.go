package server

import (
	"context"
	"fmt"
	"slices"
)

// lifecycle stops what was started, last first. Parts call OnStop and Go only while they start.
type lifecycle struct {
	hooks  []func()
	failed chan error
}

// OnStop runs hook at shutdown, before the hooks of everything that started earlier.
func (l *lifecycle) OnStop(hook func()) { l.hooks = append(l.hooks, hook) }

// Go runs a task until its turn in the shutdown, which ends its context and waits for it. An error
// before that stops the node.
func (l *lifecycle) Go(name string, task func(context.Context) error) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		if err := task(ctx); err != nil && ctx.Err() == nil {
			l.Fail(fmt.Errorf("%s: %w", name, err))
		}
	}()
	l.OnStop(func() {
		cancel()
		<-done
	})
}

// Fail stops the node with an error. It may be called at any time.
func (l *lifecycle) Fail(err error) {
	select {
	case l.failed <- err:
	default:
	}
}

func (l *lifecycle) stop() {
	for _, hook := range slices.Backward(l.hooks) {
		hook()
	}
}
