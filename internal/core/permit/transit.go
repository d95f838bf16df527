package permit

import (
	"cmp"
	"slices"
	"time"

	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/shared/limits"
)

// brought is the permits of another cell, for the leases of a home that came at a log index.
type brought struct {
	home  string
	index uint64
	// All end by saved.ends, and by bareUntil once saved has lost its supports.
	saved
	bareUntil time.Duration
}

// Pack says what a home that leaves must take along of a session's permits.
func (r *Register) Pack(session lease.Session, attached bool) (packed lease.Permits) {
	former := r.formerBeliefEnds(session.ID)
	spent := func(ends time.Duration) time.Duration { return min(max(r.now+Longest-max(ends, former), 0), Longest) }
	if !attached {
		return lease.Permits{Spent: spent(r.now + limits.MostEmbargo)}
	}
	e := r.update(session)
	ends, withdrawn := e.beliefEnds(nil)
	if !withdrawn {
		ends = max(ends, r.now+settleTime-r.servedSinceDue(e))
	}
	packed.Spent = spent(ends)
	packed.Supports = e.newest().names
	bareUntil, _ := e.beliefEnds(packed.Supports)
	packed.Bare = max(bareUntil, former, r.now) - r.now
	return packed
}

func (r *Register) servedSinceDue(e *entry) time.Duration { return max(r.served-e.servedWhenDue, 0) }

// Arrived takes a home's arrival as it is applied. Until [Register.Brought] says otherwise, it brings the longest permit.
func (r *Register) Arrived(session lease.Session, home string, index uint64, attached bool) {
	e := r.entry(session)
	if n := len(e.brought); n > 0 && e.brought[n-1].home == home && e.brought[n-1].index == index {
		return
	}
	if attached {
		// Nobody gets an answer to believe in.
		e.byHomes = true
		e.permits = []saved{{ends: r.now}}
	}
	e.brought = slices.DeleteFunc(e.brought, func(b brought) bool { return b.ends <= r.now })
	e.brought = append(e.brought, brought{home, index, saved{ends: r.now + Longest}, Never})
	e.through = max(e.through, index)
	e.expectAsBrought()
}

// Brought takes what the old cell has packed.
func (r *Register) Brought(id lease.SessionID, arrival lease.Arrival) {
	e := r.entries[id]
	if e == nil {
		return
	}
	i := slices.IndexFunc(e.brought, func(b brought) bool { return b.index == arrival.Index && b.home == arrival.Home })
	if i < 0 {
		return
	}
	b := &e.brought[i]
	b.ends = min(b.ends, r.now+Longest-arrival.Spent)
	if b.names == nil && len(arrival.Supports) == sponsorCount {
		b.names = arrival.Supports
		b.bareUntil = r.now + arrival.Bare
	}
	e.expectAsBrought()
}

// expectAsBrought is for a session that only homes have attached. It has had its chance in their old cells, and has what they allow it.
func (e *entry) expectAsBrought() {
	if !e.byHomes {
		return
	}
	last := slices.MaxFunc(e.brought, func(a, b brought) int { return cmp.Compare(a.ends, b.ends) })
	if dueAt := last.ends - limits.MostEmbargo - settleTime; dueAt != e.dueAt {
		e.expect(dueAt)
	}
}
