package supervise

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	// garbageBytes is how much a guard allocates between two collections.
	garbageBytes = 2 << 20
	// At mostGuardBytes Go collects unasked. If the guard's steps are held up then, it dies with its program.
	mostGuardBytes = 64 << 20
)

// takeOverCollections leaves it to the returned function to start a collection of garbage when one is due.
// A collection stops all threads until each has answered, so one that began while the guard's steps are held up would stop the lookouts.
func takeOverCollections() (collect func()) {
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(mostGuardBytes)
	allocated := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	var collected uint64
	return func() {
		metrics.Read(allocated)
		if total := allocated[0].Value.Uint64(); total-collected >= garbageBytes {
			collected = total
			go runtime.GC()
		}
	}
}
