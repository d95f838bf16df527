// Package meters reads what a node's machine has and has used, for those who place replicas. It keeps
// nothing and does nothing until it is asked: whoever asks twice has the rates.
package meters

import (
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/process/threads"
	"example.com/kestrel/internal/shared/perprocess"
	"example.com/kestrel/internal/wire"
)

type process struct {
	origin       time.Time
	ownsItsUsage atomic.Bool
}

var own = perprocess.Value(func() *process { return &process{origin: time.Now()} })

// WatchMachine says that the node is a process of its own, so that the kernel's figures are about it.
func WatchMachine() { own().ownsItsUsage.Store(true) }

// Read returns the meters as they stand.
func Read() *wire.Meters {
	strain := threads.Strain()
	meters := &wire.Meters{At: time.Since(own().origin).Seconds(), HeldBack: strain.Starved && !strain.Full}
	if own().ownsItsUsage.Load() {
		readMachine(meters)
	}
	return meters
}
