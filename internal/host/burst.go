package host

import (
	"os"
	"runtime"
	"time"

	"example.com/kestrel/internal/threads"
)

const (
	// A replica's heap grows by about this much for each lease that a failover moves.
	burstBytesPerLease = 4 << 10
	// Less than the first is not worth a collection. The second, and the pause, bound the cost of false alarms.
	minReserveBytes, maxReserveBytes = 8 << 20, 64 << 20
	reservePause                     = 30 * time.Second
)

// expectBurst readies the process for so many leases to move, while the replica only waits.
func (r *runner) expectBurst(now time.Duration, leases int) {
	threads.Widen()
	if bytes := min(leases*burstBytesPerLease, maxReserveBytes); bytes >= minReserveBytes && now >= r.reserveAt {
		r.reserveAt = now + reservePause
		go reserve(bytes)
	}
}

// reserve leaves the heap with free memory that the kernel has already backed.
func reserve(bytes int) {
	memory := make([]byte, bytes)
	for i := 0; i < len(memory); i += os.Getpagesize() {
		memory[i] = 1
	}
	runtime.GC()
}
