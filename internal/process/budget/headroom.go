package budget

import (
	"slices"
	"time"
)

// Go lets a heap double between collections. A voter of a million records that takes few writes would so hold twice their
// memory, to put off a collection that is minutes away. A large heap therefore gets room for only so much time.
const (
	largeHeap    = 128 * mib
	headroomFor  = 30 * time.Second
	leastPercent = 12
	// What the heap then no longer needs is given back at once, but no more often than this.
	freeRest = 5 * time.Minute
	// The rate of allocation is read this often. A fall counts only once it has lasted for so many readings.
	headroomPeriod, headroomReadings = time.Second, 5
)

// headroom follows how fast the heap is filled.
type headroom struct {
	allocated int64
	// grown has what was allocated in each of the last periods.
	grown [headroomReadings]int64
	next  int
}

// percent takes the bytes that are live and that have ever been allocated, once in each period, and returns how much of
// the usual room the heap should have. It goes in steps, since each change stops the process for a moment.
//
// With 200 MB live, 1 MB a second gets 25%, and 4 MB or more get all.
func (h *headroom) percent(live, allocated int64) int {
	h.grown[h.next] = allocated - h.allocated
	h.allocated, h.next = allocated, (h.next+1)%headroomReadings
	wanted := slices.Max(h.grown[:]) * int64(headroomFor/headroomPeriod)
	percent := 100
	for live >= largeHeap && percent/2 >= leastPercent && live/100*int64(percent/2) >= wanted {
		percent /= 2
	}
	return percent
}
