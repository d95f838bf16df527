package budget

import (
	"slices"
	"sync/atomic"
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

// A burst takes about burstFactor times its values' bytes, and a page's first use costs as much as filling it 50 times.
// So a heap that may see one gets that much room. The calm's garbage goes through it, and keeps its pages in use.
const (
	burstFactor = 4
	// The room is at most mostReserved, one part in reservedShare of the node's memory, and what the node allocates in reservedFor.
	mostReserved, reservedShare = 192 * mib, 16
	reservedFor                 = time.Minute
	// ReservePeriod is how often Reserve must be called.
	ReservePeriod = headroomPeriod
)

var reserveAsked atomic.Int64

// Reserve says that a failover could move values of so many bytes through this node.
func Reserve(valueBytes int) {
	if bytes := burstFactor * int64(valueBytes); bytes > reserveAsked.Load() {
		reserveAsked.Store(bytes)
	}
}

// headroom follows how fast the heap is filled.
type headroom struct {
	allocated int64
	// grown has what was allocated in each of the last periods.
	grown [headroomReadings]int64
	// asked has the largest reserve that was asked for in each.
	asked [headroomReadings]int64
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

// reserve takes what was asked for in the period that percent has just ended, and returns the bytes to keep.
func (h *headroom) reserve(asked, memory int64) int64 {
	h.asked[h.next] = asked
	return min(slices.Max(h.asked[:]), mostReserved, memory/reservedShare, slices.Max(h.grown[:])*int64(reservedFor/headroomPeriod))
}

// percentFor is the one of 200, 400 and so on that gives a heap about so much room, or zero if it has that anyway.
func percentFor(room, live int64) (percent int) {
	for next := 200; live > 0 && live*int64(next)/100 <= room*3/2; next *= 2 {
		percent = next
	}
	return percent
}
