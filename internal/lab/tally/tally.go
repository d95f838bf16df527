// Package tally counts durations in a form that is small as JSON and merges across machines.
package tally

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"
)

// Never is the duration of something that did not happen.
const Never = time.Duration(math.MaxInt64)

// Durations counts microseconds, rounded up to three digits. The zero value is empty.
type Durations map[int64]int64

// Add counts one duration. A negative one, from clocks that disagree, counts as zero.
func (d *Durations) Add(duration time.Duration) { d.addTimes(duration, 1) }

func (d *Durations) addTimes(duration time.Duration, count int64) {
	micros, scale := max(duration.Microseconds(), 0), int64(1)
	for micros > 1000*scale {
		scale *= 10
	}
	d.add((micros+scale-1)/scale*scale, count)
}

func (d *Durations) add(micros, count int64) {
	if *d == nil {
		*d = Durations{}
	}
	(*d)[micros] += count
}

// Merge adds all of other's counts.
func (d *Durations) Merge(other Durations) {
	for micros, count := range other {
		d.add(micros, count)
	}
}

// Count is the number of durations added.
func (d Durations) Count() (total int64) {
	for _, count := range d {
		total += count
	}
	return total
}

// Quantile is the least duration that at least this share of all did not exceed.
func (d Durations) Quantile(share float64) Millis {
	left := int64(math.Ceil(share * float64(d.Count())))
	for _, micros := range slices.Sorted(maps.Keys(d)) {
		if left -= d[micros]; left <= 0 {
			return ToMillis(micros)
		}
	}
	return 0
}

// Spread gives the usual quantiles.
func (d Durations) Spread() Spread {
	return Spread{P50: d.Quantile(0.5), P99: d.Quantile(0.99), Max: d.Quantile(1), Count: d.Count()}
}

// Collector counts the durations of many goroutines.
type Collector struct {
	mu        sync.Mutex
	durations Durations
}

// Add counts a duration so many times.
func (c *Collector) Add(duration time.Duration, count int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.durations.addTimes(duration, int64(count))
}

// Take sums up the durations so far, and forgets them.
func (c *Collector) Take() Spread {
	c.mu.Lock()
	defer c.mu.Unlock()
	defer clear(c.durations)
	return c.durations.Spread()
}

// Millis is a duration in milliseconds. JSON has no infinity, so that is the string "inf".
type Millis float64

// ToMillis converts a key of Durations.
func ToMillis(micros int64) Millis {
	if micros >= Never.Microseconds() {
		return Millis(math.Inf(1))
	}
	return Millis(micros) / 1000
}

// Infinite reports whether the duration stands for Never.
func (m Millis) Infinite() bool { return math.IsInf(float64(m), 1) }

// MarshalJSON implements json.Marshaler.
func (m Millis) MarshalJSON() ([]byte, error) {
	if m.Infinite() {
		return json.Marshal("inf")
	}
	return json.Marshal(float64(m))
}

func (m Millis) String() string {
	switch {
	case m.Infinite():
		return "never"
	case m >= 1000:
		return fmt.Sprintf("%.2f s", float64(m)/1000)
	}
	return fmt.Sprintf("%.3g ms", float64(m))
}

// Spread sums up a distribution.
type Spread struct {
	P50   Millis `json:"p50"`
	P99   Millis `json:"p99"`
	Max   Millis `json:"max"`
	Count int64  `json:"count"`
}

func (s Spread) String() string { return fmt.Sprintf("p50 %v, p99 %v, max %v", s.P50, s.P99, s.Max) }
