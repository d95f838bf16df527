package lease

import "example.com/kestrel/internal/wire"

// A token may be used again, and its next session may come to share an attachment whose close is still on its way.
// No number of theirs says which came first. So the cell counts how often the attachment has passed to another
// opening, and a close names the count that its session had heard of while it was open.
//
// A process attaches, and the count is 1. It crashes, and starts again and acquires, which makes it 2. The close
// that its node sent for the crash names 1, and ends nothing. In a cell that a home has since moved to, it names 0.

// noteUse comes before noteOpening, for an attach or acquire.
func (s *State) noteUse(c *session, opening uint64) {
	if !s.has(closesNameTheirLife) || opening == 0 || opening == c.UsedBy {
		return
	}
	if c.UsedBy == 0 && c.Opening != 0 && c.Opening != opening {
		// That one is from before the format.
		c.Openings++
	}
	c.Openings++
	c.UsedBy = opening
	s.unsaved.session(c.id)
}

// mayClose reports whether no later session can believe in the attachment. The closing one need not have had its own last answer.
func (s *State) mayClose(c *session, opening uint64, detach *wire.Detach) bool {
	if !s.has(closesNameTheirLife) || detach.Openings == nil {
		return true
	}
	return c.Openings <= *detach.Openings || c.Openings == *detach.Openings+1 && c.UsedBy == opening
}
