package threads

import (
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// timerSlack is how late the kernel may end a sleep.
	timerSlack = time.Millisecond
	// In a build with cgo the store's blocks come from the C library, whose memory Go's limit does not count. Unless
	// this threshold is fixed, glibc raises it, and each thread's arena then keeps the large blocks that were freed.
	mmapThreshold, mmapThresholdBytes = "MALLOC_MMAP_THRESHOLD_", "131072"
)

// Relax lets the kernel end the process's sleeps up to a millisecond late. While any goroutine runs,
// the runtime's monitor thread sleeps 20 µs at a time, and on a busy machine each of its wake-ups
// takes a core from real work. It also has the C library give large blocks back.
//
// A thread inherits its slack, and both the monitor and the C library start before any Go code, so Relax starts the
// program again. Call it from an init function, which runs on the thread that the parent's settings
// belong to. If it fails, the program goes on as it is.
func Relax() {
	slack := func() time.Duration {
		nanoseconds, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
		return time.Duration(nanoseconds)
	}
	changed := false
	if slack() < timerSlack {
		_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0)
		// The kernel ignores the request of a real-time process, which must not start again for ever.
		changed = slack() == timerSlack
	}
	if _, set := os.LookupEnv(mmapThreshold); !set {
		changed = os.Setenv(mmapThreshold, mmapThresholdBytes) == nil || changed
	}
	if program, err := os.Executable(); err == nil && changed {
		_ = syscall.Exec(program, os.Args, os.Environ())
	}
}
