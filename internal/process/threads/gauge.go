package threads

import (
	"sync"
	"time"

	"example.com/kestrel/internal/core/strain"
)

// gauge is the process's only one.
var gauge = struct {
	sync.Mutex
	strain.Gauge
	origin time.Time
}{origin: time.Now()}

// Woke says that a timer has just woken its goroutine, so much later than it was due. Only loops that
// clients cannot keep busy should report: a long queue of searches is no want of processor time.
func Woke(late time.Duration) {
	gauge.Lock()
	defer gauge.Unlock()
	now := time.Since(gauge.origin)
	gauge.Woke(now-late, now)
}

func noteUse(share float64) {
	gauge.Lock()
	defer gauge.Unlock()
	gauge.Used(share, time.Since(gauge.origin))
}

// Strain says how short of processor time the process is.
func Strain() strain.Reading {
	gauge.Lock()
	defer gauge.Unlock()
	return gauge.Read(time.Since(gauge.origin))
}
