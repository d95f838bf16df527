package lease

import (
	"cmp"
	"slices"

	"example.com/kestrel/internal/wire"
)

// A feed names a dead owner until its record is passed on, so a checkpoint has the names of such sessions.

func compareClaims(a, b *wire.Claim) int {
	return cmp.Or(cmp.Compare(a.Attachment, b.Attachment), cmp.Compare(a.Session, b.Session))
}

// keepName takes a session that ends with records.
func (s *State) keepName(c *session) {
	if !s.has(toldLabels) {
		return
	}
	owner := claim{session: c}.save()
	owner.Controller = &wire.Controller{Name: c.Controller.GetName(), Site: c.Controller.GetSite(), Address: c.Controller.GetAddress()}
	i, _ := slices.BinarySearchFunc(s.saved.EndedOwners, owner, compareClaims)
	s.saved.EndedOwners = slices.Insert(s.saved.EndedOwners, i, owner)
}

// keptName gives a name and an address. Both are empty for a session that ended in an earlier format.
func (s *State) keptName(owner *wire.Claim) (name, address string) {
	i, found := slices.BinarySearchFunc(s.saved.EndedOwners, owner, compareClaims)
	if !found {
		return "", ""
	}
	kept := s.saved.EndedOwners[i].Controller
	return fullName(kept), kept.GetAddress()
}

// forgetNames drops those of sessions that have no record left.
func (s *State) forgetNames() {
	s.saved.EndedOwners = slices.DeleteFunc(s.saved.EndedOwners, func(owner *wire.Claim) bool {
		c := s.findEnded(owner)
		return c == nil || c.records.Len() == 0
	})
}

func (s *State) findEnded(owner *wire.Claim) *session {
	sought := &session{id: SessionID(owner.Session), SavedSession: &wire.SavedSession{Attachment: owner.Attachment}}
	if i, found := slices.BinarySearchFunc(s.ended, sought, compareAttachments); found {
		return s.ended[i]
	}
	return nil
}
