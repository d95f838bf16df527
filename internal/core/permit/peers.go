package permit

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/wire"
)

// A replica that starts, or takes a snapshot, dates every permit from that moment. So it asks the other voters for their dates.
//
// An owner with a permit until 11 s dies at 0 s. A voter restarts at 6 s and would wait until 17.3 s. Another tells it that 5 s
// are left, and restarts at 8 s. It then learns from the first that 3 s are.

const (
	// AskEvery is how often a replica asks while it is [Register.Unsure].
	AskEvery = 2 * period
	// An answer has the sessions with the least time left, up to mostDates. The rest have their turn as those end.
	datesPerDatagram, mostDates = 64, 8 * 64
)

// Doubt says that the replica has missed the moments at which permits were given.
func (r *Register) Doubt() { r.unsureUntil = r.now + Longest }

// Unsure reports whether that may still matter.
func (r *Register) Unsure() bool { return r.now < r.unsureUntil && len(r.entries)+len(r.departed) > 0 }

// Dates answers another voter, as of the log index that this one has applied. It leaves withdrawals out, since they may be retracted.
func (r *Register) Dates(applied uint64) (answers []*wire.Dates) {
	type date struct {
		id           lease.SessionID
		ends, served time.Duration
	}
	dates := make([]date, 0, len(r.entries))
	for id, e := range r.entries {
		d := date{id: id, ends: max(e.permitsEnd(), r.formerBeliefEnds(id))}
		if r.serving {
			d.served = min(r.servedSinceDue(e), settleTime)
		}
		dates = append(dates, d)
	}
	slices.SortFunc(dates, func(a, b date) int { return cmp.Or(cmp.Compare(a.ends, b.ends), cmp.Compare(a.id, b.id)) })
	for _, id := range slices.Sorted(maps.Keys(r.departed)) {
		if r.entries[id] == nil {
			dates = append(dates, date{id: id, ends: r.departed[id].ends})
		}
	}
	for some := range slices.Chunk(dates[:min(len(dates), mostDates)], datesPerDatagram) {
		answer := &wire.Dates{Applied: applied}
		for _, d := range some {
			answer.Sessions = append(answer.Sessions, uint64(d.id))
			answer.LeftMs = append(answer.LeftMs, uint32(max(d.ends-r.now+time.Millisecond, 0).Milliseconds()))
			answer.ServedMs = append(answer.ServedMs, uint32(d.served.Milliseconds()))
		}
		answers = append(answers, answer)
	}
	return answers
}

// Learn takes another voter's answer. It counts for a session only if that voter had applied every permit that this one knows of.
func (r *Register) Learn(dates *wire.Dates) {
	if count := len(dates.Sessions); len(dates.LeftMs) != count || len(dates.ServedMs) != count {
		return
	}
	for i, session := range dates.Sessions {
		id, ends := lease.SessionID(session), r.now+withDrift(milliseconds(dates.LeftMs[i]))
		if d := r.departed[id]; d != nil && d.through <= dates.Applied {
			d.ends = min(d.ends, ends)
		}
		if e := r.entries[id]; e != nil && e.through <= dates.Applied {
			e.endBy(ends)
			r.expectAsTold(e, ends, milliseconds(dates.ServedMs[i]))
		}
	}
}

func (e *entry) endBy(ends time.Duration) {
	e.assumedUntil = min(e.assumedUntil, ends)
	for i := range e.permits {
		e.permits[i].ends = min(e.permits[i].ends, ends)
	}
	for i := range e.brought {
		e.brought[i].ends = min(e.brought[i].ends, ends)
	}
}

// expectAsTold counts the chance that a session has had before another voter's eyes.
func (r *Register) expectAsTold(e *entry, ends, served time.Duration) {
	e.dueAt = min(e.dueAt, ends-settleTime)
	if served > 0 {
		e.dueAt = min(e.dueAt, r.now-served)
		e.servedWhenDue = min(e.servedWhenDue, r.served-served)
	}
}
