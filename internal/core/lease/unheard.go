package lease

import (
	"cmp"
	"slices"

	"example.com/kestrel/internal/wire"
)

// A waiter or a successor may be dead already when a record is passed to it. The grant would take the record out of its
// pool and bundle and end its failback, for a controller that will never act on it. So such a grant is unheard until the
// owner's node says that it has delivered it, or the owner uses it. If the session ends first, all that is put back.
//
// Say that a holds a record for the pool "radios", b of "tools" queues, and their site dies. When a expires, b is granted
// the record. When b expires, the record is in "radios" again, for whose standbys it waits, and it fails back to a.

// standing is what a grant may overwrite of a record. An unheard grant that is made again counts for nothing.
func (r *record) standing() *wire.Before {
	if r.unheard != nil {
		return r.unheard
	}
	was := &wire.Before{Pool: r.pool, Bundle: r.bundle, Origin: r.origin, Acquired: r.originAcquire(), TakenFrom: uint64(r.takenFrom), HandedBy: uint64(r.next.by)}
	if r.bundle != "" {
		was.LastOwner = uint64(cmp.Or(r.lastOwner, r.lotName().holder))
	}
	return was
}

// leftMates reports whether a record has gone to a waiter without some of the lot that a session had.
func (r *record) leftMates(holder SessionID) bool {
	return holder != 0 && r.owner.acquire != 0 && slices.ContainsFunc(r.mates(), func(mate *record) bool {
		return mate != r && mate.lotName().holder == holder
	})
}

// push is called with the function that starts a pushed lease, which is unheard if there is anything to put back.
func (s *State) push(r *record, start func()) {
	was := r.standing()
	start()
	changed := cmp.Or(was.Pool, r.pool) != r.pool || was.Bundle != r.bundle || was.Origin != r.origin
	changed = changed || was.TakenFrom != 0 || was.HandedBy != 0 || r.leftMates(SessionID(was.LastOwner))
	if changed && s.has(unheardGrants) {
		s.reindex(r, func() { r.edit().unheard = was })
	}
}

// noteHeard takes a node's word for how far a session's stream has reached its controller.
func (s *State) noteHeard(c *session, position uint64) {
	for _, r := range inKeyOrder(c.unheard) {
		if r.position <= position {
			s.hear(r)
		}
	}
}

// hear makes a grant final, with the rest of its lot, which must stay in one pool.
func (s *State) hear(r *record) {
	if r.unheard == nil {
		return
	}
	for _, mate := range s.heldLot(r) {
		if mate.unheard != nil {
			s.reindex(mate, func() { mate.edit().unheard = nil })
		}
	}
}

// forgetUnheard comes before a session ends.
func (s *State) forgetUnheard(c *session) {
	for _, r := range inKeyOrder(c.unheard) {
		s.putBack(r)
	}
}

// putBack comes before a lease ends that may be unheard. A record that was in no pool stays in its owner's, whose heirs may want it.
func (s *State) putBack(r *record) {
	was := r.unheard
	if was == nil {
		return
	}
	pool := cmp.Or(was.Pool, r.pool)
	// What the owner's node has given back of the lot must not be left in another pool.
	for _, mate := range s.givenBack(r) {
		s.reindex(mate, func() { mate.edit().pool = pool })
		s.outlastCancel(mate)
	}
	s.reindex(r, func() {
		r.edit().pool, r.edit().origin, r.acquired, r.edit().unheard = pool, was.Origin, was.Acquired, nil
		r.edit().lastOwner = SessionID(was.LastOwner)
		r.edit().takenFrom = cmp.Or(SessionID(was.TakenFrom), r.takenFrom)
		if pool == was.Pool {
			// Nothing is left for a cancel or a decline to undo.
			r.edit().formerPool, r.owner.acquire = nil, 0
			r.commit()
		}
	})
	if r.bundle != was.Bundle {
		s.regather(r, func() { s.setBundle(r, was.Bundle) })
	}
}

// givenBack lists the gathered records that came with an unheard one. Its owner may also have released part of an earlier
// lot with that label. Such records came out of another pool or none, or else wait for a record like them that is not unheard.
func (s *State) givenBack(r *record) []*record {
	alike := func(mate *record) bool {
		if mate.formerPool == nil || r.formerPool == nil {
			return mate.pool == r.pool && mate.formerPool == r.formerPool
		}
		return mate.pool == r.pool && *mate.formerPool == *r.formerPool
	}
	gathered := matching(r.gathered(r.owner.id), alike)
	if !r.together || len(gathered) == 0 || slices.ContainsFunc(s.heldLot(r), func(mate *record) bool { return mate.unheard == nil && alike(mate) }) {
		return nil
	}
	return gathered
}

// giveUpEnded is giveUp for the lot of a session that has ended. What putBack has given a last owner rejoins that one's lot.
func (s *State) giveUpEnded(lot []*record) {
	rejoins := lot[0].lastOwner
	alike := !slices.ContainsFunc(lot, func(r *record) bool { return r.lastOwner != rejoins })
	leaving := slices.Concat(lot, lot[0].gathered(lot[0].owner.id))
	s.giveUp(lot)
	if rejoins == 0 || !alike || !s.has(unheardGrants) {
		return
	}
	for _, r := range leaving {
		if r.owner.session == nil && !r.gathering {
			s.reindex(r, func() { r.edit().lastOwner = rejoins })
		}
	}
}
