package lease

import (
	"cmp"
	"slices"

	"example.com/kestrel/internal/wire"
)

// Only entries of formats up to 7 reach this file, and the first of format 8: see cancel070.go.
//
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

// decline070 puts a pushed record back in the pool that it came from, with all that came or leaves with it,
// unless some of that has been written. The rest of a lot in another pool would be another lot.
func (s *State) decline070(r *record, fences []uint64) {
	lot := matching(s.leavingLot(r), func(mate *record) bool {
		return mate == r || slices.Contains(fences, uint64(mate.fence)) || r.together && (mate.together || mate.gathering)
	})
	if slices.ContainsFunc(lot, func(mate *record) bool { return mate.formerPool == nil }) {
		return
	}
	for _, mate := range lot {
		s.reindex(mate, func() { mate.edit().pool, mate.edit().formerPool = *mate.formerPool, nil })
		s.outlastCancel(mate)
	}
}

func (s *State) offerLease070(r *record, to claim, how way, label string) {
	switch how {
	case acquired:
		s.grantLabelled(r, to, how, label)
	case passed:
		s.push(r, func() { s.grantLabelled(r, to, how, label) })
	default:
		s.push(r, func() { s.grant(r, to, how) })
	}
}

func (s *State) offerAgain070(r *record, how way) {
	formerPool := r.formerPool
	s.push(r, func() { s.grant(r, r.owner, how) })
	r.edit().formerPool = formerPool
}

func (s *State) hear070(r *record) { s.reindex(r, func() { r.edit().unheard = nil }) }

// adoptGrants070 makes the first entry of format 8 give the served records their lists of provisional grants.
func (s *State) adoptGrants070() {
	due := s.grants070 && s.has(provisionalGrants)
	if s.grants070 = !s.has(provisionalGrants); !due {
		return
	}
	var old []*record
	s.ascend("", "", func(r *record) bool {
		if r.parked == nil && r.keepsGrant070() {
			old = append(old, r)
		}
		return true
	})
	s.adoptGrantsOf(old)
}

// keepsGrant070 reports whether a record has more to put back than the one bit says, which means the same in all formats.
func (r *record) keepsGrant070() bool {
	return r.before != nil || r.unheard != nil || r.formerPool != nil
}

// adoptGrantsOf gives their lists to those of some served records that keep a grant in the old form.
func (s *State) adoptGrantsOf(records []*record) {
	if !s.has(provisionalGrants) {
		return
	}
	for _, r := range matching(records, (*record).keepsGrant070) {
		p := r.pending070()
		if g := currentOf(p); g != nil && r.together && r.held() {
			step := describeStep(matching(s.heldLot(r), func(mate *record) bool { return mate.together }))
			g.FirstFence, g.LastFence, g.Handed = step.FirstFence, step.LastFence, step.Handed
		}
		s.reindex(r, func() { r.edit().before, r.edit().unheard, r.edit().formerPool = nil, nil, nil })
		s.setPending(r, p)
	}
}

// pending070 is the list that stands for the old form.
func (r *record) pending070() *wire.Pending {
	overwrote := func(was *wire.Before) *wire.Provisional {
		return &wire.Provisional{
			Pool: new(was.GetPool()), LastOwner: new(was.GetLastOwner()), Bundle: new(was.GetBundle()), Origin: new(was.GetOrigin()),
			Acquired: was.GetAcquired(), TakenFrom: was.GetTakenFrom(), HandedBy: was.GetHandedBy(),
		}
	}
	p := &wire.Pending{}
	asked := r.owner.acquire != 0
	if r.provisional && (r.unheard == nil || !asked) {
		g := overwrote(r.before)
		g.Acquire, g.Current = r.originAcquire(), asked
		p.Grants = append(p.Grants, g)
	}
	switch {
	case r.unheard != nil:
		g := overwrote(r.unheard)
		if g.Acquire, g.Current, g.Unheard = r.owner.acquire, true, true; asked {
			g.Caller = r.owner.origin
		} else if *g.Pool == r.pool {
			dropParts(g, poolPart)
		}
		p.Grants = append(p.Grants, g)
	case r.formerPool != nil && !asked:
		p.Grants = append(p.Grants, &wire.Provisional{Current: true, Pool: r.formerPool})
	case r.formerPool != nil && r.provisional:
		p.Grants[0].Pool = r.formerPool
	}
	for _, g := range p.Grants {
		if g.GetBundle() == r.bundle {
			dropParts(g, labelPart)
		}
	}
	return p
}

func (s *State) accept070(r *record) {
	if r.provisional || r.keepsGrant070() {
		r.commit()
		r.edit().formerPool = nil
		s.hear(r)
	}
}

func (s *State) passedToWaiter070(r *record, toPool bool) {
	if !s.has(fullCancels) {
		r.provisional = !toPool && s.has(undoneAcquires)
	} else if !toPool {
		// Without this waiter the record would be free.
		r.edit().before = compact(&wire.Before{Bundle: r.before.GetBundle()})
		if r.unheard != nil {
			r.edit().unheard = &wire.Before{Bundle: r.unheard.Bundle}
		}
	}
}
