package clock

import (
	"sync"
	"sync/atomic"
	"time"
)

// SlewShare bounds the error of a clock that follows corrections of the date: one part in so many.
// Linux lets a time service slew by a little over a tenth, and chrony's default is a twelfth.
const SlewShare = 8

// machine makes the clocks that leases need out of Linux's, none of which both counts a suspend and ignores a slew.
type machine struct {
	// raw does neither, slewed follows corrections of the date, and boot is slewed with the suspends added.
	raw, slewed, boot func() Time
	last              atomic.Pointer[sleepCount]

	mu sync.Mutex
	// lead is how far raw was last found ahead of slewed, and slowed the sum of all its gains.
	lead, slowed time.Duration
}

// sleepCount is for how long the machine had been suspended when boot was so far ahead of raw.
type sleepCount struct{ asleep, ahead time.Duration }

func newMachine(raw, slewed, boot func() Time) *machine {
	m := &machine{raw: raw, slewed: slewed, boot: boot, lead: Forever.Sub(0)}
	m.last.Store(&sleepCount{asleep: Never.Sub(0), ahead: Never.Sub(0)})
	return m
}

// now is the raw clock with the suspends added.
func (m *machine) now() Time {
	last, raw := m.last.Load(), m.raw()
	ahead := m.boot().Sub(raw)
	if (ahead - last.ahead).Abs() < countGrain {
		return raw.Add(last.asleep)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	asleep := m.aheadOfSlewed(m.boot, m.last.Load().asleep)
	m.last.Store(&sleepCount{asleep, ahead})
	return m.raw().Add(asleep)
}

// uncounted grows by all the time that the slewed clock leaves out, and does not shrink when that runs fast.
func (m *machine) uncounted() time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	lead := m.aheadOfSlewed(m.raw, m.lead)
	m.slowed += max(lead-m.lead, 0)
	m.lead = lead
	return m.boot().Sub(m.slewed()) + m.slowed
}

// aheadOfSlewed changes what is known of a clock's lead only as far as the readings prove. Say it is 7 s, and the process
// is paused for 3 s after the second reading. They then allow 4 to 7 s, and the answer stays 7 s.
func (m *machine) aheadOfSlewed(other func() Time, known time.Duration) time.Duration {
	before := m.slewed()
	reading := other()
	after := m.slewed()
	return min(max(known, reading.Sub(after)), reading.Sub(before))
}
