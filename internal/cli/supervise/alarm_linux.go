package supervise

import (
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

// newAlarm returns a function that has the kernel signal this process after a time, and again and again from then on.
// Zero calls that off. In a sandbox without such timers it does nothing.
func newAlarm(signal syscall.Signal) (set func(after time.Duration)) {
	event := signalEvent{signal: int32(signal)}
	var timer int32
	_, _, errno := unix.RawSyscall(unix.SYS_TIMER_CREATE, unix.CLOCK_MONOTONIC, uintptr(unsafe.Pointer(&event)), uintptr(unsafe.Pointer(&timer)))
	if errno != 0 {
		return func(time.Duration) {}
	}
	return func(after time.Duration) {
		times := unix.ItimerSpec{Value: unix.NsecToTimespec(after.Nanoseconds()), Interval: unix.NsecToTimespec(sweepInterval.Nanoseconds())}
		// It fails only for a timer that does not exist.
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMER_SETTIME, uintptr(timer), 0, uintptr(unsafe.Pointer(&times)), 0, 0, 0)
	}
}
