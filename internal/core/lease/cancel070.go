package lease

import (
	"cmp"
	"slices"

	"example.com/kestrel/internal/wire"
)

// This file and pushed070.go undo grants as the entries of formats up to 7 did, which must keep their meaning.
// Nothing here runs for a later entry, and none of it may change. provisional.go has today's rule.

// grantLabelled starts a lease, and gives the record a label unless that is empty. If an acquire has
// asked for it, the record keeps what a cancel would have to put back.
func (s *State) grantLabelled(r *record, to claim, how way, label string) {
	before := &wire.Before{Pool: r.pool, Bundle: r.bundle, LastOwner: uint64(r.lastOwner)}
	// A caller that is told of a failure must not get the record by failback either.
	if r.origin != "" && r.origin != to.origin {
		before.Origin, before.Acquired = r.origin, r.originAcquire()
	}
	if r.owner.session != nil && r.bundle != "" {
		before.LastOwner = uint64(r.owner.id)
	}
	if label != "" && label != r.bundle {
		s.setBundle(r, label)
	}
	if s.grant(r, to, how); to.acquire != 0 && s.has(fullCancels) {
		r.provisional, r.edit().before = true, compact(before)
		s.join(r)
	}
}

// keepPool follows the grants of a lot. If some of it has come with no acquire, as in a handoff, the lot does not
// owe its pool to one, and a cancel must not take part of it back to the old.
func (s *State) keepPool(lot []*record) {
	i := slices.IndexFunc(lot, func(r *record) bool { return r.held() && r.owner.acquire == 0 })
	if i < 0 || !s.has(fullCancels) {
		return
	}
	for _, r := range lot {
		if r.owner.session == lot[i].owner.session && r.owner.acquire != 0 {
			s.outlastCancel(r)
		}
	}
}

// outlastCancel has a record keep its present pool if its last acquire is cancelled.
func (s *State) outlastCancel(r *record) {
	if r.provisional && r.before.GetPool() != r.pool {
		r.edit().before = detached(cmp.Or(r.before, &wire.Before{}))
		r.before.Pool = r.pool
		s.unsaved.record(r)
	}
}

// sharePool gives one pool to a lot that came in answer to several acquires, of which one has been undone: the old
// pool, unless some of the lot has been used.
func (s *State) sharePool(undone *record, lot []*record) {
	pool := undone.pool
	if pool == "" || !s.has(fullCancels) {
		return
	}
	if i := slices.IndexFunc(lot, func(r *record) bool { return r.pool != pool && (!r.provisional || r.before.GetPool() != pool) }); i >= 0 {
		pool = lot[i].pool
	}
	for _, r := range lot {
		if r.pool != pool {
			s.reindex(r, func() { r.edit().pool = pool })
		}
	}
}

// compact spares the records that were free the memory for what they were before.
func compact(before *wire.Before) *wire.Before {
	if before.SizeVT() == 0 {
		return nil
	}
	return before
}

// undoAcquire070 takes back what an acquire of a record, which may be nil, was granted. It reports whether that ended a lease.
func (s *State) undoAcquire070(h *home, r *record, id SessionID, acquire uint64) bool {
	if !s.has(undoneAcquires) {
		if r != nil && r.owner == (claim{s.sessions[id], acquire}) {
			s.vacate(r, true)
		}
		return true
	}
	granted := matching(s.touchedBy(acquire, h, r), func(mate *record) bool { return s.undo(mate, id, acquire) })
	if len(granted) == 0 {
		return false
	}
	leaving := granted
	if granted[0].together {
		s.sharePool(granted[0], matching(s.leavingLot(granted[0]), func(r *record) bool { return r.pool != "" && (r.together || r.gathering) }))
		leaving = slices.Concat(granted, granted[0].gathered(id))
		// The rest of the lot may have come without an acquire, or in answer to another.
		for _, mate := range s.heldLot(granted[0]) {
			if !slices.Contains(granted, mate) {
				s.recallOne(mate, succession{})
			}
		}
	}
	lastOwner := SessionID(granted[0].before.GetLastOwner())
	for _, r := range granted {
		r.commit()
	}
	s.giveUp(granted)
	for _, r := range leaving {
		if lastOwner != 0 && r.owner.session == nil && !r.gathering {
			// It rejoins the lot that the acquire took it from, with all that has waited for it.
			s.reindex(r, func() { r.edit().lastOwner = lastOwner })
		}
	}
	return true
}

// forgetOrigin keeps the undoing of a later grant from putting a cancelled acquire's origin back.
func (s *State) forgetOrigin(r *record, acquire uint64) {
	for _, kept := range []**wire.Before{&r.edit().before, &r.edit().unheard} {
		if (*kept).GetAcquired() == acquire {
			*kept = detached(*kept)
			(*kept).Origin, (*kept).Acquired = "", 0
			s.unsaved.record(r)
		}
	}
}

// undo takes back what an acquire did to a record, even if its lease has ended since. Its caller
// was told that it failed, so neither failback nor the pool may bring the record to it. The result
// says that the acquire's own lease has yet to be ended.
func (s *State) undo(r *record, caller SessionID, acquire uint64) (granted bool) {
	s.forgetOrigin(r, acquire)
	if r.originAcquire() != acquire || r.owner.acquire == acquire && r.owner.id != caller {
		return false
	}
	if s.settle(r); s.has(unheardGrants) {
		// The record may just have passed to a waiter, whose grant has noted the origin anew.
		s.forgetOrigin(r, acquire)
	}
	if r.originAcquire() != acquire {
		return false
	}
	granted = r.owner.acquire == acquire
	returned, unused, before := r.held() && r.owner.id == caller, r.provisional, r.before
	// An heir of the caller's pool keeps a record that was in no other.
	strayed := unused && r.held() && !returned && before.GetPool() != "" && before.GetPool() != r.pool
	lot, pool := s.lotOf(r), r.pool
	s.reindex(r, func() {
		if r.edit().origin, r.acquired = "", 0; r.next.to == caller {
			r.edit().next = succession{}
		}
		if unused && (returned || strayed || !r.held() && s.has(fullCancels)) {
			r.edit().pool = before.GetPool()
		}
		if unused {
			r.edit().origin, r.acquired = before.GetOrigin(), before.GetAcquired()
		}
		if r.provisional = false; !granted {
			r.commit()
		} else if s.has(restoredOrigins) {
			// The end of the lease would note this acquire as the one to which the restored origin is owed.
			r.owner.acquire = 0
		}
	})
	// An owner knows its record's label, so that stays until the lease is over.
	if unused && s.has(fullCancels) && r.bundle != before.GetBundle() && (granted || !r.held() && !r.gathering) {
		s.regather(r, func() {
			s.setBundle(r, before.GetBundle())
			r.edit().lastOwner = SessionID(before.GetLastOwner())
		})
	}
	if !granted && r.pool != pool && s.has(lateCancelsKeepLots) {
		s.sharePool(r, matching(lot, func(mate *record) bool { return sameBundle(r, mate) }))
	}
	switch {
	case r.orphan && unused && before.GetPool() == "":
		s.vacate(r, false)
	case returned && !granted, strayed:
		// The grant may be on its way, and a client does not take up one that comes recalled.
		s.recall(r, succession{})
	}
	return granted
}
