package supervise

import (
	"os"
	"os/signal"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// signalEvent is the kernel's struct sigevent. With all else zero it asks for a signal to the process.
type signalEvent struct {
	_      uintptr
	signal int32
	_      [64 - 4 - unsafe.Sizeof(uintptr(0))]byte
}

// newAlarm returns a function that has the kernel continue this process from a reading of [now] on, however often
// someone pauses it. In a sandbox without such timers it does nothing.
func newAlarm() (set func(at time.Duration)) {
	// The kernel repeats no signal that is ignored.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGCONT)
	event := signalEvent{signal: int32(syscall.SIGCONT)}
	var timer int32
	_, _, errno := unix.RawSyscall(unix.SYS_TIMER_CREATE, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&event)), uintptr(unsafe.Pointer(&timer)))
	if errno != 0 {
		return func(time.Duration) {}
	}
	return func(at time.Duration) {
		times := unix.ItimerSpec{Value: unix.NsecToTimespec(at.Nanoseconds()), Interval: unix.NsecToTimespec(sweepInterval.Nanoseconds())}
		// It fails only for a timer that does not exist.
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMER_SETTIME, uintptr(timer), unix.TIMER_ABSTIME, uintptr(unsafe.Pointer(&times)), 0, 0, 0)
	}
}
