package lease

import "slices"

// A record may be handed to a controller that has no use for it. The client declines that grant in its release. For a
// session that has said beforehand that it declines, the cell does so when the lease ends without one.

// decline rejects the grants that have brought a record, and those with some fences, into their owner's pool unasked.
func (s *State) decline(r *record, fences []uint64) {
	if !s.has(provisionalGrants) {
		s.decline070(r, fences)
		return
	}
	for _, mate := range s.heldLot(r) {
		if (mate == r || slices.Contains(fences, uint64(mate.fence))) && mate.changedPoolUnasked() {
			s.rejectStep(mate, len(mate.pending.Grants)-1, allParts, allParts, anyRecord)
		}
	}
}

// changedPoolUnasked reports whether a decline would take a record back to another pool.
func (r *record) changedPoolUnasked() bool {
	g := currentOf(r.pending)
	return r.formerPool != nil || g != nil && g.Acquire == 0 && g.Pool != nil
}

// stray reports whether a record's owner declines it: nothing of its lot was asked for, or has been taken up.
func (s *State) stray(r *record) bool {
	if !r.changedPoolUnasked() || !r.owner.Controller.Declines {
		return false
	}
	return !slices.ContainsFunc(s.heldLot(r), func(mate *record) bool { return mate.owner.acquire != 0 || !mate.changedPoolUnasked() })
}

// declineStray comes before a lease ends that its owner has not released.
func (s *State) declineStray(r *record) {
	if !s.stray(r) {
		return
	}
	var fences []uint64
	for _, mate := range s.heldLot(r) {
		fences = append(fences, uint64(mate.fence))
	}
	s.decline(r, fences)
}

// declineStrays comes before a session ends. Deals choose heirs by the pool, so it cannot be left to them.
func (s *State) declineStrays(c *session) {
	if !c.Controller.Declines {
		return
	}
	var pushed []*record
	c.records.Ascend(func(r *record) bool {
		if r.changedPoolUnasked() {
			pushed = append(pushed, r)
		}
		return true
	})
	for _, r := range pushed {
		s.declineStray(r)
	}
}
