package sleep

import "time"

// Alarm is a timer for a timeout that is usually put off before it comes. One goroutine at a time uses it.
//
// The runtime remembers the earliest time to which any running timer has been reset, and wakes the process
// then, even if that timer has been put off again since. So an alarm takes a new timer each time.
type Alarm struct {
	// Ring runs on a goroutine of its own, and may do so once more after a Set or a Stop.
	Ring  func()
	timer *time.Timer
}

// Set replaces the time at which the alarm rings.
func (a *Alarm) Set(after time.Duration) {
	a.Stop()
	a.timer = time.AfterFunc(after, a.Ring)
}

// Stop lasts until the next Set.
func (a *Alarm) Stop() {
	if a.timer != nil {
		a.timer.Stop()
	}
}
