package lease

import (
	"cmp"
	"iter"
	"slices"

	"example.com/kestrel/internal/wire"
)

// This file rejects provisional grants. The pool and the origin go back at once. An owner knows its record's label and
// moves its lot as one, so a record that is still held rejoins its old lot only as it leaves: see rejoin.go.

// rejectAcquire rejects what an acquire of a record, which may be nil, was granted. Its caller was told that it failed, so
// neither failback nor the pool may bring it those records. The result says that a lease of that acquire has ended.
func (s *State) rejectAcquire(h *home, named *record, caller SessionID, acquire uint64) bool {
	records := matching(s.touchedBy(acquire, h, named), func(r *record) bool {
		another := r.owner.acquire == acquire && r.owner.id != caller
		return !another && slices.Contains(slices.Collect(r.acquires()), acquire)
	})
	for _, r := range records {
		s.settle(r)
	}
	granted := matching(records, func(r *record) bool { return r.owner.acquire == acquire })
	var rest []*record
	if len(granted) > 0 {
		rest = matching(s.grantedWith(granted[0]), func(r *record) bool { return !slices.Contains(granted, r) })
	}
	for _, r := range records {
		s.rejectFor(r, caller, acquire)
	}
	// The rest of the lot has come without an acquire, or in answer to another.
	for _, r := range rest {
		s.recallOne(r, succession{})
	}
	for leaving := granted; len(leaving) > 0; {
		first := leaving[0]
		alike := func(r *record) bool { return r == first || sameBundle(r, first) }
		lot := matching(leaving, alike)
		leaving = slices.DeleteFunc(slices.Clone(leaving), alike)
		s.giveUp(lot)
	}
	return len(granted) > 0
}

// acquires yields those whose cancels would change a record.
func (r *record) acquires() iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		goesOn := func(acquire uint64) bool { return acquire == 0 || yield(acquire) }
		if !goesOn(r.originAcquire()) {
			return
		}
		for _, g := range r.pending.GetGrants() {
			if !goesOn(g.Acquire) || !goesOn(g.Acquired) {
				return
			}
		}
	}
}

// grantedWith lists what a record's owner has of the lot that it came in. Once that is accepted, it is all that came with any mate.
func (s *State) grantedWith(r *record) []*record {
	g := currentOf(r.pending)
	return matching(s.heldLot(r), func(mate *record) bool {
		if g != nil {
			return mate.cameIn(g)
		}
		return r.together && mate.together
	})
}

// rejectFor is rejectAcquire for one record. It ends no lease.
func (s *State) rejectFor(r *record, caller SessionID, acquire uint64) {
	owed := r.originAcquire() == acquire
	callers := func(c *session) bool { return c != nil && (c.id == caller || r.origin != "" && c.origin == r.origin) }
	returned := owed && r.held() && r.owner.acquire == 0 && callers(r.owner.session)
	if owed && !r.next.handed && callers(s.sessions[r.next.to]) || r.next.to == caller {
		s.reindex(r, func() { r.edit().next = succession{} })
	}
	// A request that stays in the queue behind its session's acquire can be granted its lot twice.
	for i := len(r.copyPending().Grants) - 1; i >= 0; i-- {
		if grants := r.copyPending().Grants; i < len(grants) && grants[i].Acquire == acquire {
			s.rejectCancelled(r, i)
		}
	}
	s.strikeOrigin(r, acquire)
	if returned {
		// The grant may be on its way, and a client does not take up one that comes recalled.
		s.recall(r, succession{})
	}
}

// rejectCancelled rejects the grant at a place in a record's list, whose caller has cancelled it.
func (s *State) rejectCancelled(r *record, i int) {
	p := r.copyPending()
	g, which, ofMates := p.Grants[i], allParts, sharedParts
	if g.Origin != nil && *g.Origin == g.Caller {
		g.Origin, g.Acquired = new(""), 0
		s.setPending(r, p)
	}
	switch {
	case g.Handed:
		which, ofMates = ownParts, 0
	case g.GetPool() == "":
		// The mates would be left without an heir, though their own acquires may have succeeded.
		ofMates = lotPart
	}
	s.rejectStep(r, i, which, ofMates, anyRecord)
}

// strikeOrigin ends the failback that is owed to an acquire, even if its grant was accepted.
func (s *State) strikeOrigin(r *record, acquire uint64) {
	p := r.copyPending()
	if r.originAcquire() == acquire {
		s.reindex(r, func() { r.edit().origin, r.acquired, r.owner.acquire = "", 0, 0 })
	}
	for _, g := range p.Grants {
		if g.Acquired == acquire {
			g.Origin, g.Acquired = new(""), 0
		}
	}
	s.setPending(r, p)
}

// rejectUnheardOf comes before a session ends.
func (s *State) rejectUnheardOf(c *session) {
	for _, r := range inKeyOrder(c.unheard) {
		s.rejectUnheard(r, anyRecord)
	}
}

// rejectUnheard comes before a lease ends that may be unheard. The mates that match share its fate. The controller may yet have
// had the grant, so a record that was in no pool stays in that one's, whose heirs may want it.
func (s *State) rejectUnheard(r *record, mates func(*record) bool) {
	if !s.has(provisionalGrants) {
		s.putBack(r)
		return
	}
	g := currentOf(r.pending)
	if !g.GetUnheard() {
		return
	}
	which := allParts
	if g.GetPool() == "" {
		which &^= poolPart
	}
	s.rejectStep(r, len(r.pending.Grants)-1, which, which, mates)
}

func anyRecord(*record) bool { return true }

// rejectStep is reject, also for the mates that match and were granted in the same step. Those that
// answer an acquire keep their own parts.
func (s *State) rejectStep(r *record, i int, which, ofMates parts, match func(*record) bool) {
	g := r.copyPending().Grants[i]
	var mates []*record
	// The first record of a lot takes the shared parts from all the others, which then have nothing to pass on.
	if g.FirstFence != 0 && partsOf(g)&ofMates&sharedParts != 0 {
		mates = slices.Clone(r.mates())
		if g.Bundle != nil && *g.Bundle != r.bundle {
			mates = append(mates, r.home.bundles[*g.Bundle]...)
		}
	}
	holder := r.lotName().holder
	s.reject(r, i, which)
	for _, mate := range mates {
		switch j := ofStep(mate.pending, g); {
		case mate == r || !match(mate):
		case j >= 0 && mate.pending.Grants[j].Acquire == 0:
			s.reject(mate, j, ofMates)
		case j >= 0:
			s.reject(mate, j, ofMates&sharedParts)
		case mate.cameIn(g) && mate.lotName().holder == holder && !mate.rejoins():
			// Its grant has changed nothing else.
			s.sendBack(mate, &wire.Provisional{LastOwner: g.LastOwner})
		}
	}
}

// reject puts back some parts of the grant at a place in a record's list. If that is the present lease's, the caller ends the lease.
func (s *State) reject(r *record, i int, which parts) {
	p := r.copyPending()
	g := p.Grants[i]
	if which&(partsOf(g)|originPart) == 0 {
		return
	}
	present, lastOwner := g.Current && r.owner.session != nil, g.LastOwner
	whole := present && which&originPart != 0
	g.Unheard = g.Unheard && !whole
	back := unwind(p.Grants, i, which)
	// Whoever else holds the record may do so only as one of the pool that it is leaving.
	leavesPool := back.Pool != nil && *back.Pool != r.pool
	strayed := leavesPool && !present && r.held() && r.owner.Controller.Pool == r.pool
	astray := strayed && !r.next.handed || present && which&lotPart != 0 && s.followsOthers(r, g)
	s.reindex(r, func() {
		if back.Pool != nil {
			r.edit().pool = *back.Pool
		}
		if back.Origin != nil {
			// The end of the lease would note its acquire as the one to which the restored origin is owed.
			r.edit().origin, r.acquired, r.owner.acquire = *back.Origin, back.Acquired, 0
		}
		if whole {
			r.edit().takenFrom = cmp.Or(SessionID(g.TakenFrom), r.takenFrom)
		}
		if astray {
			r.edit().next = succession{}
		}
	})
	s.setPending(r, p)
	switch {
	case back.Bundle != nil && present:
		s.regather(r, func() { s.setBundle(r, *back.Bundle) })
		s.sendBack(r, &wire.Provisional{LastOwner: back.LastOwner})
	case back.Bundle != nil, strayed:
		s.sendBack(r, &wire.Provisional{Bundle: back.Bundle, LastOwner: lastOwner})
	case g.Current || r.owner.session == nil || r.rejoins():
		s.sendBack(r, &wire.Provisional{LastOwner: back.LastOwner})
	}
	if strayed {
		s.recallOne(r, succession{})
	} else if r.orphan && r.pool == "" {
		s.vacate(r, true)
	}
}

// followsOthers reports whether a held record has its successor only because of a grant: it would return to the
// same owner, or go wherever a lot does that it has joined.
func (s *State) followsOthers(r *record, g *wire.Provisional) bool {
	joined := func(mate *record) bool { return mate != r && !mate.cameIn(g) }
	return r.recalled && (r.next.to == r.owner.id || slices.ContainsFunc(s.leavingLot(r), joined))
}
