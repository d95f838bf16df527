package clock

import "golang.org/x/sys/unix"

// Now reads the clock that keeps counting while the machine is suspended, as Go's does not.
func Now() Time {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &now); err != nil {
		panic(err)
	}
	return Time(now.Nano())
}
