package clock

import (
	"time"

	"golang.org/x/sys/unix"
)

// Now reads the clock that keeps counting while the machine sleeps, as Go's does not. All processes share it.
func Now() Time { return read(unix.CLOCK_MONOTONIC_RAW) }

// Running is [Now] without the sleeps.
func Running() Time { return read(unix.CLOCK_UPTIME_RAW) }

// uncounted is at most the time that Go's clock has left out since the machine booted.
func uncounted() time.Duration { return Now().Sub(Running()) }

func read(clock int32) Time {
	var now unix.Timespec
	if err := unix.ClockGettime(clock, &now); err != nil {
		panic(err)
	}
	return Time(now.Nano())
}
