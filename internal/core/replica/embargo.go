package replica

import (
	"slices"
	"time"

	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// embargo lets an entry commit and its answers travel before anyone may learn of it. Once a replica has
// applied such an entry its replies say how much longer that is, and their receivers keep them so long.
// Each replica counts from when it first had the entry, which is no sooner than its proposer did.
// Entries, checkpoints and replies have it in the fields hold_us and hold_id.
type embargo struct {
	from  uint64
	until time.Duration
	// announced is the last end that the subscribers were told of.
	announced time.Duration
}

func (h *embargo) add(now time.Duration, index uint64, wait time.Duration) {
	if now >= h.until || index < h.from {
		h.from = index
	}
	h.until = max(h.until, now+wait)
}

// embargoCheckpoint covers the entries that a checkpoint stands for, and that the replica may never have seen.
func (r *Replica) embargoCheckpoint() {
	if _, leased := r.machine.(Leased); leased && r.applied > 1 {
		r.embargo.add(r.now, 0, limits.MostEmbargo+time.Duration(r.table.saved.GetHoldUs())*time.Microsecond)
	}
}

func (r *Replica) noteEmbargo(reply *wire.Reply) {
	if r.applied >= r.embargo.from && r.now < r.embargo.until {
		r.describeEmbargo(reply)
	}
}

func (r *Replica) describeEmbargo(reply *wire.Reply) {
	reply.HoldUs = Microseconds(r.embargo.until - r.now)
	reply.HoldId = r.origin + uint64(r.embargo.until)
}

// AnnounceEmbargo tells the subscribers' nodes when the embargo will end, while their connections are still empty. Pages of
// values queue for tenths of a second, and a node that counted from each page's arrival would add that time to the embargo.
func (r *Replica) AnnounceEmbargo() {
	h := &r.embargo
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
		r.describeEmbargo(notice)
		r.Network.Reply(site, PathRequest, notice)
	}
}

// Microseconds rounds a wait up, for a message.
func Microseconds(wait time.Duration) uint64 {
	return uint64(max(wait+time.Microsecond-1, 0) / time.Microsecond)
}
