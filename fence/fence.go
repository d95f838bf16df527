// Package fence lets a device or database outside Kestrel reject commands from a deposed owner.
//
// A lease cannot stop a controller that was paused, or a command that was delayed on its way. So
// the controller sends its lease's fence with each command, and the receiver passes the command
// through a [Guard]: once it has seen a fence for a key, it never again acts on a lower one. The
// guard does not talk to Kestrel, so it trusts that a fence was really granted.
package fence

import (
	"errors"
	"fmt"
	"sync"
)

// ErrStale says that a higher fence has been seen, so the command came from a deposed owner.
var ErrStale = errors.New("stale fence")

// Store keeps the highest fence of each key across restarts. Only one guard may use it at a time.
type Store interface {
	// Load returns zero for a key that was never saved.
	Load(key string) (uint64, error)
	// Save returns only once the fence would survive a power cut.
	Save(key string, fence uint64) error
}

// Guard orders the commands for each key by their fences. It is safe for concurrent use.
type Guard struct {
	store Store
	mu    sync.Mutex
	keys  map[string]*gate
}

type gate struct {
	sync.Mutex
	// highest is zero while the store must be asked.
	highest uint64
}

// NewGuard returns a guard that remembers fences in store.
func NewGuard(store Store) *Guard { return &Guard{store: store, keys: map[string]*gate{}} }

// Do runs command and returns its error, unless a higher fence has been seen for the key. Commands
// for one key run one at a time, so an old owner's ends before a new owner's starts. The store is
// written only when the fence rises, and before the command runs.
func (g *Guard) Do(key string, fence uint64, command func() error) error {
	if fence == 0 {
		return fmt.Errorf("%w: %q was given no fence", ErrStale, key)
	}
	g.mu.Lock()
	k := g.keys[key]
	if k == nil {
		k = &gate{}
		g.keys[key] = k
	}
	g.mu.Unlock()

	k.Lock()
	defer k.Unlock()
	highest := k.highest
	if highest == 0 {
		var err error
		if highest, err = g.store.Load(key); err != nil {
			return fmt.Errorf("loading the fence of %q: %w", key, err)
		}
	}
	if fence < highest {
		return fmt.Errorf("%w: %q is at %d, not %d", ErrStale, key, highest, fence)
	}
	if fence != k.highest {
		// A save that fails may still have been made, though perhaps not durably.
		k.highest = 0
		if err := g.store.Save(key, fence); err != nil {
			return fmt.Errorf("saving the fence of %q: %w", key, err)
		}
		k.highest = fence
	}
	return command()
}
