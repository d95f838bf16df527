package relays

import (
	"time"

	"example.com/kestrel/internal/core/lease"
)

// Session is what a voter needs to know of one.
type Session struct {
	ID   lease.SessionID
	TTL  time.Duration
	Site string
	// Attachment, Round, AdoptedAt and ArrivedAt are log indexes; Newest and Barrier are stream positions.
	Attachment, Round, AdoptedAt, ArrivedAt, Newest, Barrier uint64
	Held, Room                                               int
	// Idle says that it holds and awaits nothing.
	Idle bool
	// Arrivals has, oldest first, all that has started its timer after the log index ListedSince.
	Arrivals    []lease.Arrival
	ListedSince uint64
}
