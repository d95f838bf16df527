package permit

import (
	"maps"
	"time"

	"example.com/kestrel/internal/core/lease"
)

// This file has what a register must get right for there to be one believer. The rest of it only chooses how much longer to wait.

// beliefEnds is when the session's leases may end. Every expiry, every home that leaves and all that one voter tells
// another has its time from here.
//
// It leaves out the permits that end when some supports are lost, if any are given. It also reports whether
// the newest permit of any use has lost its own.
func (e *entry) beliefEnds(without []uint64) (ends time.Duration, withdrawn bool) {
	ends = e.lastEnd(func(permit saved) time.Duration {
		if without != nil && (saved{names: without}).covers(permit) {
			return longAgo
		}
		return min(permit.ends, e.disbelievedAt(permit))
	})
	lostAt := e.lostAt(e.newestNamed())
	return ends, lostAt != Never && (e.newest().names != nil || e.newest().ends <= lostAt)
}

// permitsEnd is when they would all run out, if no sponsor withdrew.
func (e *entry) permitsEnd() time.Duration {
	return e.lastEnd(func(permit saved) time.Duration { return permit.ends })
}

// lastEnd is that of all the permits which the replica has seen, has been brought, or may have missed.
func (e *entry) lastEnd(endOf func(saved) time.Duration) time.Duration {
	ends := e.assumedUntil
	for _, b := range e.brought {
		ends = max(ends, min(b.ends, b.bareUntil), endOf(b.saved))
	}
	for _, permit := range e.permits {
		ends = max(ends, endOf(permit))
	}
	return ends
}

// entry finds or makes that of a session's attachment.
func (r *Register) entry(session lease.Session) *entry {
	if e := r.entries[session.ID]; e != nil && e.attachment == session.Attachment {
		return e
	}
	r.depart(session.ID)
	e := &entry{
		id: session.ID, attachment: session.Attachment, through: session.Attachment, ttl: session.TTL, attachedAt: r.now,
		provenUntil: longAgo, heardAt: longAgo, servedWhenHeard: longAgo, excusedSince: Never,
	}
	r.entries[session.ID] = e
	// The answer to an attach is believed for a TTL.
	e.add(saved{ends: r.now + session.TTL})
	e.expect(r.now)
	return e
}

// Attached takes an attach as it is applied.
func (r *Register) Attached(session lease.Session) { r.entry(session) }

// update returns a session's entry. If the log has given it a permit that the entry lacks, that may be the longest.
func (r *Register) update(session lease.Session) *entry {
	e := r.entry(session)
	if given := max(session.AdoptedAt, session.Touched); given > e.through {
		e.through = given
		e.assumeLongest(r.now)
	}
	return e
}

func (e *entry) assumeLongest(now time.Duration) {
	e.assumedUntil = now + Longest
	e.byHomes = false
}

// Loaded takes a checkpoint, which hides all before a log index. A session that is new to the replica may have come with
// a home, and one whose claims are parked may believe on the permits of an attachment that has ended.
func (r *Register) Loaded(index uint64, sessions func(visit func(lease.Session) bool), parked []lease.SessionID) {
	for session := range sessions {
		if known := r.entries[session.ID]; r.update(session) != known {
			r.entries[session.ID].assumeLongest(r.now)
		}
	}
	for _, id := range parked {
		r.noteDeparture(id, index, r.now+Longest)
	}
	r.Copy(sessions)
	if len(r.entries)+len(r.departed) > 0 {
		r.Doubt()
	}
}

// departure is the end of belief on all that a session's ended attachments were given up to a log index.
type departure struct {
	through uint64
	ends    time.Duration
}

func (r *Register) depart(id lease.SessionID) {
	if e := r.entries[id]; e != nil {
		ends, _ := e.beliefEnds(nil)
		r.noteDeparture(id, e.through, ends)
		delete(r.entries, id)
	}
}

func (r *Register) noteDeparture(id lease.SessionID, through uint64, ends time.Duration) {
	if earlier := r.departed[id]; earlier != nil {
		through = max(through, earlier.through)
		ends = max(ends, earlier.ends)
	}
	r.departed[id] = &departure{through, ends}
}

// formerBeliefEnds is beliefEnds for a session's earlier attachments.
func (r *Register) formerBeliefEnds(id lease.SessionID) time.Duration {
	if d := r.departed[id]; d != nil {
		return d.ends
	}
	return longAgo
}

// dropDepartures keeps those that are over for a while, for the sake of voters that restart.
func (r *Register) dropDepartures() {
	maps.DeleteFunc(r.departed, func(_ lease.SessionID, d *departure) bool { return r.now-d.ends > Longest })
}
