package store

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// opening keeps the first damage that Pebble reports before Open returns. Nothing relies on the store
// yet, so the node need not stop. A store that fails to open stays in this state.
type opening struct {
	mu     sync.Mutex
	active bool
	damage error
}

// keep reports whether the damage is Open's to return.
func (o *opening) keep(err error) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.active {
		o.damage = cmp.Or(o.damage, err)
	}
	return o.active
}

// end returns the damage that was kept. If there is none, the store is open.
func (o *opening) end() error {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.active = o.damage != nil
	return o.damage
}

func classify(err error) error {
	if pebble.IsCorruptionError(err) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}

// report takes a failure from Pebble, on any goroutine. It may return, and Pebble then fails the call or tries it again.
func (s *Store) report(err error) {
	err = classify(err)
	if errors.Is(err, ErrCorrupt) && s.opening.keep(err) {
		return
	}
	if !s.abandoned.Load() {
		s.Failed(err)
	}
}

// check does not return from a failure, so it is only for a store that is open.
func (s *Store) check(err error) {
	if err == nil {
		return
	}
	// Only the store's own goroutines are left by then.
	if s.abandoned.Load() {
		runtime.Goexit()
	}
	s.Failed(classify(err))
}
