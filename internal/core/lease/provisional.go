package lease

import (
	"cmp"
	"slices"

	"example.com/kestrel/internal/wire"
)

// A grant is provisional until it is accepted, and one that is rejected leaves no trace.
//
// A grant may change a record's pool, label, origin and lot. It takes effect at once, and the record keeps what it overwrote.
//
//   - A write accepts it, and so does keeping the lease. So acceptance has no message, entry or round trip of its own.
//   - A cancel rejects it, and so does a decline, or the end of a lease of which the controller never heard. See rejection.go.
//   - If an acquire's lease just ends, the cell cannot know whether its caller had it. The record fails over as if so,
//     and the grant stays provisional beneath any later ones, for a cancel that may yet come.
//     If it took the record from another pool, an heir's writes do not accept it either.
//
// Say that a record of the pool "radios" is granted to a of "tools", who expires, and then to b of "probes". It keeps
// (a: radios), (b: tools). The cancel of a leaves (b: radios). If b then writes the record is in "probes", and if it cancels in "radios".
//
// An heir of the record's own pool overwrites nothing, so a failover keeps nothing.

// offerLease starts a lease that may change where the record belongs, and gives it a label unless that is empty.
func (s *State) offerLease(r *record, to claim, how way, label string) {
	if !s.has(provisionalGrants) {
		s.offerLease070(r, to, how, label)
		return
	}
	if r.gathering {
		s.rejoin(r)
	}
	p := r.copyPending()
	closeLast(p)
	g := &wire.Provisional{
		Acquire: to.acquire, Current: true, TakenFrom: uint64(r.takenFrom), HandedBy: uint64(r.next.by),
		Pool: new(r.pool), LastOwner: new(uint64(0)), Origin: new(r.origin), Acquired: r.originAcquire(),
	}
	if r.bundle != "" {
		*g.LastOwner = uint64(cmp.Or(r.lastOwner, r.lotName().holder))
	}
	if label != "" && label != r.bundle {
		g.Bundle = new(r.bundle)
		s.setBundle(r, label)
	}
	s.grant(r, to, how)

	asked, newPool := to.acquire != 0, *g.Pool != r.pool
	moved := newPool && *g.Pool != "" || g.Bundle != nil || *g.Origin != r.origin
	g.Unheard = how != acquired && (moved || g.TakenFrom != 0 || g.HandedBy != 0 || r.leftMates(SessionID(*g.LastOwner)))
	// What a controller has asked for is its own, even if it was the same before. What came unasked stays owed to earlier grants.
	if !newPool && (!asked || to.Controller.Pool == "") {
		dropParts(g, poolPart)
	}
	if !asked && (how == inherited || *g.Origin == to.origin) {
		dropParts(g, originPart)
	}
	if asked {
		g.Caller = to.origin
	}
	if asked || newPool || g.Unheard {
		p.Grants = append(p.Grants, g)
	}
	s.setPending(r, p)
	if asked {
		s.join(r)
	}
}

// leftMates reports whether a record has gone to a waiter without some of the lot that a session had.
func (r *record) leftMates(holder SessionID) bool {
	return holder != 0 && r.owner.acquire != 0 && slices.ContainsFunc(r.mates(), func(mate *record) bool {
		return mate != r && mate.lotName().holder == holder
	})
}

// nameStep follows the grants of a lot, and tells each of them which others were made with it.
func (s *State) nameStep(lot []*record) {
	if !s.has(provisionalGrants) {
		s.keepPool(lot)
		return
	}
	if len(lot) < 2 {
		return
	}
	steps := map[*session]*wire.Provisional{}
	for _, r := range lot {
		if !r.held() || r.owner.acquire == 0 && currentOf(r.pending) == nil {
			continue
		}
		step := steps[r.owner.session]
		if step == nil {
			step = describeStep(matching(lot, func(mate *record) bool { return mate.owner.session == r.owner.session }))
			steps[r.owner.session] = step
		}
		s.amendPending(r, func(p *wire.Pending) {
			if g := currentOf(p); g != nil {
				g.FirstFence, g.LastFence, g.Handed = step.FirstFence, step.LastFence, step.Handed
			}
		})
	}
}

// describeStep gives the fences of some records that were granted together, and whether any has changed pools unasked.
func describeStep(lot []*record) *wire.Provisional {
	step := &wire.Provisional{FirstFence: uint64(lot[0].fence)}
	for _, r := range lot {
		step.FirstFence, step.LastFence = min(step.FirstFence, uint64(r.fence)), max(step.LastFence, uint64(r.fence))
		step.Handed = step.Handed || r.owner.acquire == 0 && r.changedPoolUnasked()
	}
	return step
}

// accept makes a record's place final, as its owner uses it. The lots that it came in stay with it.
func (s *State) accept(r *record) {
	if !s.has(provisionalGrants) {
		s.accept070(r)
		return
	}
	if r.recalled && r.pool == "" {
		s.repool(r)
	}
	if !r.hasPending() {
		return
	}
	// An owner of no pool does not vouch for the one that an earlier grant has left.
	vouches := r.pool == r.owner.Controller.Pool
	if r.pending == nil && vouches {
		r.provisional = false
		return
	}
	if r.takenByStranger() {
		s.hear(r)
		return
	}
	final := allParts
	if !vouches {
		final &^= poolPart
	}
	open := func(g *wire.Provisional) bool { return g.Current || partsOf(g)&final != 0 }
	if r.pending != nil && r.pending.Rejoins == nil && !slices.ContainsFunc(r.pending.Grants, open) {
		return
	}
	s.hear(r)
	shared := func(g *wire.Provisional) bool { return g.FirstFence != 0 && partsOf(g)&final&sharedParts != 0 }
	if slices.ContainsFunc(r.pending.GetGrants(), shared) || r.rejoins() && !r.recalled {
		for _, mate := range s.leavingLot(r) {
			if mate != r && mate.pending != nil {
				s.amendPending(mate, func(p *wire.Pending) { acceptWith(mate, p, r.pending, final) })
			}
		}
	}
	s.amendPending(r, func(p *wire.Pending) {
		if currentOf(p) != nil {
			acceptParts(p.Grants, len(p.Grants)-1, allParts)
		}
		for _, g := range p.Grants {
			dropParts(g, final)
		}
		if !r.recalled {
			p.Rejoins = nil
		}
	})
}

// takenByStranger reports whether a record's owner has it only because another's acquire, which may yet be cancelled, took it
// from another pool. That owner cannot speak for the caller. A record that was in no pool has none to go back to,
// and must go on failing over once it has been written.
func (r *record) takenByStranger() bool {
	grants := r.pending.GetGrants()
	if len(grants) == 0 || r.owner.acquire != 0 || r.pool != r.owner.Controller.Pool {
		return false
	}
	if g := currentOf(r.pending); g != nil && g.Pool != nil {
		return false
	}
	callers := func(g *wire.Provisional) bool { return g.Caller != "" && g.Caller == r.owner.origin }
	moved := func(g *wire.Provisional) bool { return g.Acquire != 0 && g.GetPool() != "" && g.GetPool() != r.pool }
	free := func(g *wire.Provisional) bool { return g.Pool != nil && *g.Pool == "" }
	return slices.ContainsFunc(grants, moved) && !slices.ContainsFunc(grants, callers) && !slices.ContainsFunc(grants, free)
}

// repool is for a write that a cancel has overtaken. That took an heir's record out of every pool, as one that nobody had used.
// It now has a value that was acknowledged, and must go on failing over.
func (s *State) repool(r *record) {
	pool := r.owner.Controller.Pool
	for _, mate := range s.heldLot(r) {
		if mate.pool == "" && pool != "" {
			s.reindex(mate, func() { mate.edit().pool = pool })
		}
	}
}

// acceptWith changes a record's list as a mate with another list is accepted.
func acceptWith(r *record, p, mates *wire.Pending, final parts) {
	for _, g := range mates.GetGrants() {
		i := ofStep(p, g)
		switch {
		case i < 0:
		case p.Grants[i].Acquire == 0, p.Grants[i].Acquire == g.Acquire && g.Current:
			acceptParts(p.Grants, i, allParts)
		default:
			acceptParts(p.Grants, i, sharedParts&final)
		}
	}
	if mates.GetRejoins() != nil && !r.recalled && !r.gathering {
		p.Rejoins = nil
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

// hear notes that a record's owner knows of its grant, and so of the rest of its lot. Only its own word rejects those from now on.
func (s *State) hear(r *record) {
	if !r.isUnheard() {
		return
	}
	for _, mate := range matching(s.heldLot(r), (*record).isUnheard) {
		if !s.has(provisionalGrants) {
			s.hear070(mate)
			continue
		}
		s.amendPending(mate, func(p *wire.Pending) {
			g := currentOf(p)
			if g.Unheard = false; g.Acquire == 0 && g.Pool == nil {
				// A decline only keeps a record from changing pools.
				acceptParts(p.Grants, len(p.Grants)-1, allParts)
			}
		})
	}
}

// closeGrant comes before a record is granted again or left without an owner.
func (s *State) closeGrant(r *record) {
	if currentOf(r.pending) != nil || r.rejoins() {
		s.amendPending(r, closeLast)
	}
}

// closeLast leaves of a list's current grant only what a cancel may still reject.
func closeLast(p *wire.Pending) {
	g := currentOf(p)
	if p.Rejoins = nil; g == nil {
		return
	}
	g.Current, g.Unheard, g.TakenFrom, g.HandedBy = false, false, 0, 0
	if g.Acquire == 0 {
		acceptParts(p.Grants, len(p.Grants)-1, allParts)
	} else if g.Handed {
		acceptParts(p.Grants, len(p.Grants)-1, sharedParts)
	}
}

// wouldBeFree follows a grant to a waiter, without whom the record would have no pool and no origin.
// If its last owner has freed it, no earlier grant matters any more.
func (s *State) wouldBeFree(r *record, freed bool) {
	s.amendPending(r, func(p *wire.Pending) {
		g := currentOf(p)
		if freed {
			p.Grants = nil
		}
		if g == nil {
			return
		}
		if g.Pool, g.Origin, g.Acquired, g.LastOwner = new(""), new(""), 0, new(uint64(0)); freed {
			p.Grants = append(p.Grants, g)
		}
	})
}

// offerAgain gives a record's owner a new lease in place of one that it never saw. That changes nothing but the fence.
func (s *State) offerAgain(r *record) {
	how := passed
	if r.inherited {
		how = inherited
	}
	if !s.has(provisionalGrants) {
		s.offerAgain070(r, how)
		return
	}
	p, acquired := r.copyPending(), r.acquired
	s.grant(r, r.owner, how)
	s.reindex(r, func() { r.acquired = acquired })
	s.setPending(r, p)
}
