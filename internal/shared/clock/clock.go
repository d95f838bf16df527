// Package clock carries upper bounds on ages between machines whose clocks are unrelated.
//
// A moment in the past is held as a lower bound on what the local monotonic clock read then. To
// pass one on, the receiver issues a reading and the sender counts from it. The reading was issued
// before the sender saw it, so time in transit, in a queue or in a paused process can only make a
// report look older. The one assumption is that each clock runs within 0.5% of true time.
package clock

import (
	"math"
	"time"
)

// Time is a reading of one process's monotonic clock, in nanoseconds.
type Time int64

// Never precedes every reading, and Forever follows every one. Both are safe to subtract.
const (
	Never   Time = math.MinInt64 / 4
	Forever Time = math.MaxInt64 / 4
)

// Epoch names one run of a process. Readings of different epochs cannot be compared.
type Epoch uint32

// driftDivisor allows two clocks to differ in rate by a little over 1%.
const driftDivisor = 96

// Add returns the reading after d.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Sub returns the time from earlier to t.
func (t Time) Sub(earlier Time) time.Duration { return time.Duration(t - earlier) }

// Shift moves a lower bound by an interval that another clock measured, and keeps it one.
func (t Time) Shift(foreign time.Duration) Time {
	return t.Add(foreign - foreign.Abs()/driftDivisor)
}

// Back is the lower bound of a moment that another clock puts ageMs before t.
func (t Time) Back(ageMs uint32) Time { return t.Shift(-time.Duration(ageMs) * time.Millisecond) }

// AgeMs is the time from born to t, rounded up.
func (t Time) AgeMs(born Time) uint32 {
	return uint32(min(max(t.Sub(born)+time.Millisecond-1, 0)/time.Millisecond, math.MaxUint32))
}

// TrueAge is an upper bound on the true time from born to t.
func (t Time) TrueAge(born Time) time.Duration {
	age := max(t.Sub(born), 0)
	return age + age/(2*driftDivisor)
}

// Microseconds is the reading as it travels, rounded down.
func (t Time) Microseconds() int64 { return int64(t-999) / 1000 }

// FromMicroseconds undoes [Time.Microseconds].
func FromMicroseconds(microseconds int64) Time {
	return Time(min(max(microseconds, int64(Never)/1000), int64(Forever)/1000) * 1000)
}

// Peer is what one process knows of another's clock. The zero value knows nothing.
type Peer struct {
	Epoch         Epoch
	reading, seen Time
	// The peer's clock was found leap ahead of its expected reading at leapt. This process may have
	// been frozen for so long, with its clock, at any time before.
	leapt Time
	leap  time.Duration
}

const (
	// leastLeap is more than a reading's usual delay.
	leastLeap = time.Second
	// leapMemory is longer than any report lives.
	leapMemory = 10 * time.Second
)

// Observe notes a reading of the peer that was in hand at the local time now. A reading that was
// delayed on its way does not replace a tighter one.
func (p *Peer) Observe(epoch Epoch, reading, now Time) {
	if epoch != p.Epoch {
		*p = Peer{Epoch: epoch, reading: reading, seen: now, leapt: Never}
		return
	}
	if p.noteLeap(reading, now) > 0 {
		p.reading, p.seen = reading, now
	}
}

// Follow is [Peer.Observe] for peers that keep one time among them. A leap then counts across epochs too.
func (p *Peer) Follow(epoch Epoch, reading, now Time) {
	if p.Epoch == 0 || epoch == p.Epoch {
		p.Observe(epoch, reading, now)
		return
	}
	p.noteLeap(reading, now)
	p.Epoch, p.reading, p.seen = epoch, reading, now
}

// noteLeap returns how far a reading is ahead of the expected one.
func (p *Peer) noteLeap(reading, now Time) time.Duration {
	gain := reading.Sub(p.At(now))
	if gain > leastLeap+2*now.Sub(p.seen)/driftDivisor {
		if now.Sub(p.leapt) > leapMemory {
			p.leap = 0
		}
		p.leapt, p.leap = now, p.leap+gain
	}
	return gain
}

// At is a lower bound on what the peer's clock read at a local time.
func (p *Peer) At(local Time) Time {
	bound := p.reading.Shift(local.Sub(p.seen))
	if local < p.leapt {
		return bound.Add(-p.leap)
	}
	return bound
}
