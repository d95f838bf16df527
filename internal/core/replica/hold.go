package replica

import (
	"slices"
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
	// announced is the last end that the subscribers were told of.
	announced time.Duration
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
		r.hold.add(r.now, 0, limits.MostHold+time.Duration(r.table.saved.GetHoldUs())*time.Microsecond)
	}
}

func (r *Replica) noteHold(reply *wire.Reply) {
	if r.applied >= r.hold.from && r.now < r.hold.until {
		r.describeHold(reply)
	}
}

func (r *Replica) describeHold(reply *wire.Reply) {
	reply.HoldUs = Microseconds(r.hold.until - r.now)
	reply.HoldId = r.origin + uint64(r.hold.until)
}

// AnnounceHold tells the subscribers' nodes when the hold will end, while their connections are still empty. Pages of
// values queue for tenths of a second, and a node that counted from each page's arrival would add that time to the hold.
func (r *Replica) AnnounceHold() {
	h := &r.hold
	if r.now >= h.until || h.announced == h.until {
		return
	}
	h.announced = h.until
	var sites []string
	for u := range r.server.Subscribers {
		if u.Origin == "" && r.sameRegion(u.Site, r.Site) {
			sites = append(sites, u.Site)
		}
	}
	slices.Sort(sites)
	for _, site := range slices.Compact(sites) {
		notice := &wire.Reply{Group: uint64(r.Group)}
		r.describeHold(notice)
		r.Network.Reply(site, PathRequest, notice)
	}
}

// Microseconds rounds a wait up, for a message.
func Microseconds(wait time.Duration) uint64 {
	return uint64(max(wait+time.Microsecond-1, 0) / time.Microsecond)
}
