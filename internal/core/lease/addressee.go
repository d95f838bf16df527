package lease

import (
	"cmp"
	"strings"

	"example.com/kestrel/internal/wire"
)

// nearness is how well a session fits the site that a handoff names or implies.
type nearness int

const (
	// itself is the session that hands the records over.
	itself nearness = iota
	// drained is one that would give the records away again.
	drained
	elsewhere
	// atSite is at the named site, or else at the owner's or the home's. A controller may have moved from one of those to the other.
	atSite
)

// addressee finds the session that a handoff of some records of one owner means.
func (s *State) addressee(handoff *wire.Release, lot []*record) *session {
	least := itself
	if handoff.NearOnly && s.has(nearNamesakes) {
		least = atSite
	}
	return s.nearest(handoff.To, lot[0].owner.id, lot, least, anyone)
}

// nearest finds the ready session that fits a name best. Of those that are as near, it is
// the newest: an older one is likely a dead predecessor that has not expired yet.
func (s *State) nearest(name string, giver SessionID, lot []*record, least nearness, ready func(SessionID) bool) (target *session) {
	best := itself
	for _, c := range s.attached {
		named := c.named(name) || c.origin == name && s.has(nearNamesakes)
		if !named || !ready(c.id) || !s.mayHold(c, lot...) {
			continue
		}
		near := s.nearness(c, name, s.sessions[giver], lot[0].home)
		if near < least {
			continue
		}
		if target == nil || cmp.Or(cmp.Compare(near, best), cmp.Compare(c.Attachment, target.Attachment)) > 0 {
			target, best = c, near
		}
	}
	return target
}

// nearness takes nil for a giver that has gone.
func (s *State) nearness(c *session, name string, giver *session, h *home) nearness {
	site := c.Controller.BaseSite()
	switch {
	case c == giver && s.has(handoffsToNamesakes):
		return itself
	case !s.has(nearNamesakes):
	case strings.Contains(name, "@"):
		// Another site's controller that had to open there is listed under the same name.
		if name == c.origin {
			return atSite
		}
	case c.Draining:
		return drained
	case giver != nil && site == giver.Controller.BaseSite(), site == h.Name:
		return atSite
	}
	return elsewhere
}
