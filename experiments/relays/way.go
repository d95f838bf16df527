package relays

import "time"

// Way is how a session's writes to a cell fare. A later one is worse.
type Way uint8

const (
	// WayWell gets them through.
	WayWell Way = iota
	// WayDoubtful has lately shown no sign of life.
	WayDoubtful
	// WaySlow is answered, and yet the writes that were sent over it stay unsaved.
	WaySlow
	// WayCut gets no write through.
	WayCut
)

// For settles a doubt. Only a long TTL leaves no time to wait and see.
func (w Way) For(ttl time.Duration) Way {
	switch {
	case w != WayDoubtful:
		return w
	case ttl > LongTTL:
		return WaySlow
	}
	return WayWell
}
