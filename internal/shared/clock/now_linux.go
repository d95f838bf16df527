package clock

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// Now reads the clock that keeps counting while the machine is suspended, as Go's does not.
func Now() Time {
	var now unix.Timespec
	// The call never blocks. Announcing it to the runtime would wake its monitor thread, which
	// costs several times the call.
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&now)), 0); errno != 0 {
		panic(errno)
	}
	return Time(now.Nano())
}
