package balance

import "time"

const (
	// A member has between leastOpen and mostOpen records on their way at once, but for the rest of a bundle.
	leastOpen, mostOpen = 128, 16384
	// Up to smallOpen, a window that has emptied altogether doubles twice.
	smallOpen = 512
	// A window that has not half emptied in this time is too wide: its records wait too long for their next owner.
	clearsWithin = time.Second
)

// Window paces one member's moves. It doubles while they end promptly, and halves while they do not. The zero value is ready.
type Window struct {
	doublings int
	// filled says that a step has used all the room, at filledAt.
	filled   bool
	filledAt time.Duration
}

// Room is how many more records may set out, given how many are on their way.
func (w *Window) Room(now time.Duration, open int) int {
	late := now-w.filledAt > clearsWithin
	switch size := leastOpen << w.doublings; {
	case open > size/2 && w.filled && late:
		w.doublings, w.filled = max(w.doublings-1, 0), false
		return 0
	case open > size/2:
		return 0
	case w.filled && !late && open == 0 && size <= smallOpen:
		w.doublings += 2
	case w.filled && !late && size < mostOpen:
		w.doublings++
	}
	w.filled = false
	return leastOpen<<w.doublings - open
}

// Filled notes that a step has used all the room that it was given.
func (w *Window) Filled(now time.Duration) { w.filled, w.filledAt = true, now }
