package clock

import (
	"sync"
	"sync/atomic"
	"time"
)

// Instant is a moment by Go's monotonic clock, plus the time that it has left out: in a suspend, or while a correction of
// the date slowed it. So it may run fast, but never slow. It costs little more than [time.Now], and follows a test's fake clock.
// The zero Instant precedes all others.
type Instant struct{ shifted time.Time }

// Present returns the current Instant.
func Present() Instant {
	now, slept := suspends().read()
	return Instant{now.Add(slept)}
}

// InstantOf undoes [Instant.Time] for a function that calls it. The zero time gives the zero Instant.
func InstantOf(read func() time.Time) Instant {
	for {
		slept := suspends().last.Load().slept
		moment := read()
		if moment.IsZero() {
			return Instant{}
		}
		if suspends().last.Load().slept == slept {
			return Instant{moment.Add(slept)}
		}
	}
}

// Left is the time until the instant.
func (i Instant) Left() time.Duration { return i.Sub(Present()) }

// Add returns the instant after d.
func (i Instant) Add(d time.Duration) Instant { return Instant{i.shifted.Add(d)} }

// Sub returns the time from earlier to i.
func (i Instant) Sub(earlier Instant) time.Duration { return i.shifted.Sub(earlier.shifted) }

// Before reports whether i comes before another instant.
func (i Instant) Before(other Instant) bool { return i.shifted.Before(other.shifted) }

// IsZero reports whether i is the zero Instant.
func (i Instant) IsZero() bool { return i.shifted.IsZero() }

// Time is the instant as a [time.Time], which is right only for now.
func (i Instant) Time() time.Time {
	_, slept := suspends().read()
	return i.shifted.Add(-slept)
}

const (
	// A count is believed for countLasts, and only while the date keeps step with Go's clock to within
	// countGrain. A suspend moves the date alone, so it shows at once. If the date is also set back by
	// just as much, it still shows within countLasts, which is less than the shortest lease's margin.
	countLasts = 5 * time.Millisecond
	countGrain = time.Millisecond
)

// suspends begins with the first Instant, so a program that executes itself again reads no clock before that.
var suspends = sync.OnceValue(func() *suspendCounter { return newSuspendCounter(uncounted) })

// suspendCounter spares most readings the system calls that tell how long the machine has been suspended.
type suspendCounter struct {
	// uncounted is a lower bound on the time that Go's clock has left out, and origin what it was at first.
	uncounted func() time.Duration
	origin    time.Duration

	counting sync.Mutex
	last     atomic.Pointer[suspendCount]
}

type suspendCount struct {
	at    time.Time
	slept time.Duration
}

func newSuspendCounter(uncounted func() time.Duration) *suspendCounter {
	// A reading that is held up comes out too low.
	c := &suspendCounter{uncounted: uncounted, origin: max(uncounted(), uncounted(), uncounted())}
	c.last.Store(&suspendCount{})
	return c
}

// read returns the time, and for how long the machine has been suspended since the counter began.
func (c *suspendCounter) read() (now time.Time, slept time.Duration) {
	last := c.last.Load()
	now = time.Now()
	if stillCounts(now.Sub(last.at), time.Duration(now.UnixNano()-last.at.UnixNano())) {
		return now, last.slept
	}
	c.counting.Lock()
	defer c.counting.Unlock()
	// A suspend during the count then leaves its date behind, so that the next reading counts again.
	next := &suspendCount{at: time.Now(), slept: c.last.Load().slept}
	if counted := c.uncounted() - c.origin; counted > next.slept+countGrain {
		next.slept = counted
	}
	c.last.Store(next)
	return time.Now(), next.slept
}

// stillCounts is given a count's age by Go's monotonic clock, and by the date.
func stillCounts(age, ageByDate time.Duration) bool {
	return age >= 0 && age < countLasts && (ageByDate-age).Abs() < countGrain
}
