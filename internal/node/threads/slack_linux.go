package threads

import (
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is how late the kernel may end a sleep.
const timerSlack = time.Millisecond

// Relax lets the kernel end the process's sleeps up to a millisecond late. While any goroutine runs,
// the runtime's monitor thread sleeps 20 µs at a time, and on a busy machine each of its wake-ups
// takes a core from real work.
//
// A thread inherits its slack, and the monitor starts before any Go code, so Relax starts the
// program again. Call it from an init function, which runs on the thread that the parent's settings
// belong to. If it fails, the program goes on as it is.
func Relax() {
	slack := func() time.Duration {
		nanoseconds, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
		return time.Duration(nanoseconds)
	}
	if slack() >= timerSlack {
		return
	}
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0)
	// The kernel ignores the request of a real-time process, which must not start again for ever.
	if program, err := os.Executable(); err == nil && slack() == timerSlack {
		_ = syscall.Exec(program, os.Args, os.Environ())
	}
}
