package beat

import "time"

// Widest is the longest period of a cell's writes. Each narrower one is half of the next, so that
// senders with different periods still meet.
const Widest = 200 * time.Millisecond

// Writes says when routine writes should leave for a cell. A message costs every process on its way far more
// than a write does, so on busy machines all senders gather theirs for the same round of the cell's leader.
// Its zero value holds nothing back.
type Writes struct {
	// At is the time of any one beat.
	At     time.Time
	Period time.Duration
}

// Next is the first beat that is not before a time.
func (w Writes) Next(from time.Time) time.Time {
	return from.Add(Until(from.Sub(w.At), w.Period))
}

// Until is the time to the next beat, so long after or before another. With a period of 50 ms that is
// 20 ms at 130 ms after one, and also at 70 ms before one.
func Until(since, period time.Duration) time.Duration {
	if period <= 0 {
		return 0
	}
	return (period - since%period) % period
}

// SharedFor is how long writes keep to a beat after two of them last overlapped. A writer that awaits each
// answer before its next write has nothing to gather, and would only be slowed. One that makes a few
// writes a second overlaps only now and then, and each write that it sends off the beat costs its cell a round.
const SharedFor = 3 * time.Second
