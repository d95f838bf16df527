package replica

import (
	"slices"
	"time"

	"example.com/kestrel/internal/core/replica/detector"
)

// After a region's loss, two jobs can be done by either voter beside
// the heirs: to push values, and to relay appends. The rule is that they go only to one that has run out of work.
//
// Say that each has 20 MB of values, and the follower's machine is full. At 1.9 s the leader has sent its share, and says that it
// is idle. The follower is still applying the deal, so it sends its subscribers there, and is given no appends to relay.

// A step belongs to a burst if it deals or first writes one record for so many bytes of a chunk.
const chunkBytesPerBurstRecord = 32 << 10

// burst is a replica's part in a failover, from the deal to the last of the first writes.
type burst struct {
	overAt time.Duration
	// caughtUpAt is when the replica last had nothing to apply or push, or sent its subscribers away.
	caughtUpAt time.Duration
	// idle says that its links to them are empty too, and that its node is punctual.
	idle bool
}

// Bursting reports whether a failover's burst is under way. That lasts as long as its work does, however slow the machine.
func (r *Replica) Bursting() bool { return r.now < r.burst.overAt }

// NoteInherited takes how many records a step has dealt to heirs, or written for the first time since.
func (r *Replica) NoteInherited(records int) {
	if records > r.ChunkBytes/chunkBytesPerBurstRecord {
		r.extendBurst()
	}
}

func (r *Replica) extendBurst() {
	if !r.Bursting() {
		r.burst.caughtUpAt = r.now
	}
	r.burst.overAt = r.now + burstLull
}

// shareBurst runs at the end of each cycle.
func (r *Replica) shareBurst() {
	b := &r.burst
	if !r.Bursting() {
		b.idle = false
		return
	}
	if r.server.PagesDue() || r.inbox.Waits() || r.awaitsCopiedFrames() {
		r.extendBurst()
	}
	caughtUp := len(r.applying.batches) == 0 && !r.server.PagesDue()
	if caughtUp {
		b.caughtUpAt = r.now
	}
	b.idle = caughtUp && !r.strained() && !r.standsAside() && !r.server.PagesQueued()
	for _, p := range r.peers {
		if p.toldIdle != b.idle && r.now-p.heartbeatAt >= idleNewsGap && r.sameRegion(p.Site, r.Site) {
			p.heartbeatDue = true
		}
	}
	// The peer must have said so while this replica was behind, or it may only have been yet to start.
	relieves := func(p *peer) bool { return p.HeardAt > b.caughtUpAt && r.isIdleNeighbour(p) }
	if r.now-b.caughtUpAt > relievedAfter && slices.ContainsFunc(r.peers, relieves) {
		b.caughtUpAt = r.now
		r.server.ShedSubscribers(func(site string) bool { return r.sameRegion(site, r.Site) }, len(r.applying.batches) > 0)
	}
}

// awaitsCopiedFrames reports whether a leader has first writes that are not applied yet.
func (r *Replica) awaitsCopiedFrames() bool {
	return slices.ContainsFunc(r.proposals.pending, func(p *proposal) bool { return p.copied != nil })
}

func (r *Replica) isIdleNeighbour(p *peer) bool {
	return p.Heartbeat.Idle && !p.passedOver && r.now-p.HeardAt < detector.LateAfter && r.sameRegion(p.Site, r.Site) && r.couldLead(p)
}

// Bequeathing is a Machine that knows how much of a burst is still to come.
type Bequeathing interface {
	// InheritanceBytes is about the size of the values that heirs have yet to write anew.
	InheritanceBytes() int
}

func (r *Replica) inheritanceBytes() int {
	if machine, knows := r.machine.(Bequeathing); knows {
		return machine.InheritanceBytes()
	}
	return 0
}
