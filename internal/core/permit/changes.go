package permit

import (
	"cmp"
	"slices"

	"example.com/kestrel/internal/core/lease"
)

// Copy brings the register up to date with all the cell's sessions, in the order of their IDs.
func (r *Register) Copy(sessions func(visit func(lease.Session) bool)) {
	for _, e := range r.entries {
		e.dropped = true
	}
	r.order = r.order[:0]
	for session := range sessions {
		e := r.update(session)
		e.dropped = false
		r.order = append(r.order, e)
	}
	for id, e := range r.entries {
		if e.dropped {
			r.depart(id)
		}
	}
}

// CopyOne is Copy for one session, at a cost that does not grow with the rest.
func (r *Register) CopyOne(id lease.SessionID, find func(lease.SessionID) (lease.Session, bool)) {
	place, listed := slices.BinarySearchFunc(r.order, id, func(e *entry, id lease.SessionID) int { return cmp.Compare(e.id, id) })
	session, attached := find(id)
	switch {
	case attached && listed:
		r.order[place] = r.update(session)
	case attached:
		r.order = slices.Insert(r.order, place, r.update(session))
	case listed:
		r.order = slices.Delete(r.order, place, place+1)
	}
	if !attached {
		r.depart(id)
	}
}

// Suspects appends, in order, the sessions of which a sponsor has given notice or whose touches are late.
// Only those can be missing, blocked or due to end.
func (r *Register) Suspects(suspects []lease.SessionID) []lease.SessionID {
	assert(len(r.order) == len(r.entries), "every session is judged")
	for _, e := range r.order {
		if len(e.notices) > 0 || r.now >= e.provenUntil {
			suspects = append(suspects, e.id)
		}
	}
	return suspects
}
