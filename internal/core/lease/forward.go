package lease

import (
	"iter"
	"slices"
	"strings"
)

// A handoff may go to a session that is dead and has yet to expire. As that ends, the record goes on to the
// controller's next session, or else to whomever the handoff would have meant without the dead one.
//
// Say that upf@nyc has just died, and upf@bos runs. Handoff("upf") from nyc goes to upf@nyc, which is nearer.
// It never hears of the grant, so its expiry gives the record to upf@bos.

// Namesake is the newest session that has another's name, attached after it and is ready, or zero.
func (s *State) Namesake(id SessionID, ready func(SessionID) bool) (newest SessionID) {
	c := s.sessions[id]
	if c == nil || c.held == 0 {
		return 0
	}
	after := c.Attachment
	for _, other := range s.attached {
		if c.sameController(other) && other.Attachment > after && ready(other.id) {
			newest, after = other.id, other.Attachment
		}
	}
	return newest
}

// forward sends on what was handed to an expiring session and never written. The cell could not know that it
// was dead, and that its controller had started again. A queue may come first, and no record is sent on twice.
func (s *State) forward(c, to *session) {
	if to == nil {
		return
	}
	c.records.Ascend(func(r *record) bool {
		if r.addressed && r.next.to == 0 {
			s.sendOn(s.heldLot(r), to)
		}
		return true
	})
}

// ambiguous reports whether a handoff would mean another session if its target were gone.
func (s *State) ambiguous(name string, target *session, lot []*record) bool {
	if strings.Contains(name, "@") || !s.has(nearNamesakes) {
		return false
	}
	return s.runnerUp(target, lot[0].owner.id, lot, anyone) != nil
}

// runnerUp is the addressee of a handoff by bare name, were it not for the first. It is never the giver, or drained.
func (s *State) runnerUp(first *session, giver SessionID, lot []*record, ready func(SessionID) bool) *session {
	return s.nearest(first.Controller.Name, giver, lot, elsewhere, func(id SessionID) bool { return id != first.id && ready(id) })
}

// misaddressed yields the lots of ambiguous handoffs of which a session has not heard, each with its runner-up.
func (s *State) misaddressed(c *session, ready func(SessionID) bool) iter.Seq2[[]*record, *session] {
	return func(yield func([]*record, *session) bool) {
		seen := map[lotName]bool{}
		for _, r := range inKeyOrder(c.unheard) {
			giver := r.handedBy()
			if giver == 0 || !r.addressed || r.next.to != 0 || seen[r.lotName()] {
				continue
			}
			seen[r.lotName()] = true
			lot := s.heldLot(r)
			if to := s.runnerUp(c, giver, lot, ready); to != nil && !yield(lot, to) {
				return
			}
		}
	}
}

// OtherNamesakes lists the ready sessions that are to get what a session was handed, should it end now.
func (s *State) OtherNamesakes(id SessionID, ready func(SessionID) bool) (others []uint64) {
	c := s.sessions[id]
	if c == nil {
		return nil
	}
	for _, to := range s.misaddressed(c, ready) {
		others = append(others, uint64(to.id))
	}
	slices.Sort(others)
	return slices.Compact(others)
}

// readdress comes after forward, before a session ends.
func (s *State) readdress(c *session, ready func(SessionID) bool) {
	for lot, to := range s.misaddressed(c, ready) {
		s.sendOn(lot, to)
	}
}

func (s *State) sendOn(lot []*record, to *session) {
	used := slices.ContainsFunc(lot, func(r *record) bool { return r.sequence > 0 || r.recalled })
	if used || !s.mayHold(to, lot...) || s.queueComesFirst(lot) {
		return
	}
	for _, r := range lot {
		r.edit().next = succession{to: to.id}
		s.unsaved.record(r)
	}
}
