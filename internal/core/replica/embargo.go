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
	// entries has those whose embargoes may not have ended. All have by until.
	entries []embargoed
	until   time.Duration
	// announced is the last end that the subscribers were told of.
	announced time.Duration
}

type embargoed struct {
	index uint64
	until time.Duration
}

func (h *embargo) add(now time.Duration, index uint64, wait time.Duration) {
	h.entries = slices.DeleteFunc(h.entries, func(e embargoed) bool { return e.until <= now })
	h.entries = append(h.entries, embargoed{index, now + wait})
	h.until = max(h.until, now+wait)
}

// upTo is when the embargoes of the entries up to an index end. On slow disks a grant may be applied at 7 s, while an
// expiry that was logged at 6 s with an embargo of 4 s has yet to be. The grant does not wait for that.
func (h *embargo) upTo(index uint64) (until time.Duration) {
	for _, e := range h.entries {
		if e.index <= index {
			until = max(until, e.until)
		}
	}
	return until
}

// embargoCheckpoint covers the entries that a checkpoint stands for, and that the replica may never have seen.
func (r *Replica) embargoCheckpoint() {
	if _, leased := r.machine.(Leased); leased && r.applied > 1 {
		r.embargo.add(r.now, 0, limits.MostEmbargo+time.Duration(r.table.saved.GetHoldUs())*time.Microsecond)
	}
}

func (r *Replica) noteEmbargo(reply *wire.Reply) {
	until := r.embargo.upTo(r.applied)
	if r.now >= until {
		return
	}
	// The end that has been announced is worth a short wait.
	if r.embargo.until-until <= limits.MostEmbargo {
		until = r.embargo.until
	}
	r.describeEmbargo(reply, until)
}

func (r *Replica) describeEmbargo(reply *wire.Reply, until time.Duration) {
	reply.HoldUs = Microseconds(until - r.now)
	reply.HoldId = r.origin + uint64(until)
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
		r.describeEmbargo(notice, h.until)
		r.Network.Reply(site, PathRequest, notice)
	}
}

// Microseconds rounds a wait up, for a message.
func Microseconds(wait time.Duration) uint64 {
	return uint64(max(wait+time.Microsecond-1, 0) / time.Microsecond)
}
