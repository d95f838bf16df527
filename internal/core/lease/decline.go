package lease

import "slices"

// A grant puts a record in its owner's pool, though it may have been handed to a controller that has no use for it.
// So a pushed record keeps its former pool until it is taken up, and a decline puts it back there. The client declines
// in its release. For a session that has said beforehand that it declines, the cell does so when the lease ends without one.

// decline puts a pushed record back in the pool that it came from, with all that came or leaves with it,
// unless some of that has been written. The rest of a lot in another pool would be another lot.
func (s *State) decline(r *record, fences []uint64) {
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

// stray reports whether a record's owner declines it: nothing of its lot was asked for, or has been taken up.
func (s *State) stray(r *record) bool {
	if r.formerPool == nil || !r.owner.Controller.Declines {
		return false
	}
	return !slices.ContainsFunc(s.heldLot(r), func(mate *record) bool { return mate.owner.acquire != 0 || mate.formerPool == nil })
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
		if r.formerPool != nil {
			pushed = append(pushed, r)
		}
		return true
	})
	for _, r := range pushed {
		s.declineStray(r)
	}
}
