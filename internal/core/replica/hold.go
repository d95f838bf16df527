package replica

import (
	"time"

	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// hold lets an entry commit and its answers travel before anyone may learn of it. Once a replica has
// applied such an entry its replies say how much longer that is, and their receivers keep them so long.
// Each replica counts from when it first had the entry, which is no sooner than its proposer did.
type hold struct {
	from  uint64
	until time.Duration
}

func (h *hold) add(now time.Duration, index uint64, wait time.Duration) {
	if now >= h.until || index < h.from {
		h.from = index
	}
	h.until = max(h.until, now+wait)
}

// holdCheckpoint covers the entries that a checkpoint stands for, and that the replica may never have seen.
func (r *Replica) holdCheckpoint() {
	if _, leased := r.machine.(Leased); leased && r.applied > 1 {
		r.hold.add(r.now, 0, limits.MostHold)
	}
}

func (r *Replica) noteHold(reply *wire.Reply) {
	if r.applied >= r.hold.from && r.now < r.hold.until {
		reply.HoldUs = Microseconds(r.hold.until - r.now)
	}
}

// Microseconds rounds a wait up, for a message.
func Microseconds(wait time.Duration) uint64 {
	return uint64(max(wait+time.Microsecond-1, 0) / time.Microsecond)
}
