package sidecar

import (
	"time"

	"example.com/kestrel/internal/shared/clock"
)

// Any other clock of the machine may differ from the kernel's in rate by one part in driftShare.
const driftShare = 1000

// stopwatch times by the slowest of the clocks that a program may use: with or without slews of the date, and without suspends.
type stopwatch struct {
	slewed time.Time
	raw    clock.Time
}

func startStopwatch() stopwatch { return stopwatch{time.Now(), clock.Running()} }

func (s stopwatch) elapsed() time.Duration {
	least := min(time.Since(s.slewed), clock.Running().Sub(s.raw))
	return least - least/driftShare
}

// reading ties the program's clock to the sidecar's.
type reading struct {
	clockUs  int64
	received stopwatch
}

func (r *request) reading() reading { return reading{r.ClockUs, r.received} }

// at is a lower bound on the program's clock at a moment. That must have been worked out since the reading came, or a suspend could lie between them.
//
// Say the program reads 7.0 s, and is paused for 3 s before it sends that. A deadline 1.6 s after the arrival is at 11.6 s, and
// becomes 8.6 s: delay only shortens it. It then becomes 8.4 s, since a slew may slow the program's clock from now on.
func (r reading) at(moment time.Time) (clockUs int64) {
	past := r.received.elapsed()
	left := time.Until(moment)
	return r.clockUs + (past + left - left.Abs()/clock.SlewShare).Microseconds()
}
