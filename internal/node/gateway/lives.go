package gateway

import "example.com/kestrel/internal/shared/presence"

// A token may be used again, and a node cannot tell its next session from the last one opened again. So nothing that
// belongs to one opening may act on a later one: neither its renewals' confirmations, nor its close.

// beginLife drops the confirmations of earlier lives.
func (s *session) beginLife(life uint64) {
	if life <= s.life {
		return
	}
	s.life = life
	for _, l := range s.links {
		l.sequence, l.barrier, l.withheld = 0, 0, confirmed{}
	}
}

// noteOpenings takes a cell's count. Once the controller's process has ended, that may include its successor's opening.
func (s *session) noteOpenings(l *link, count uint64) {
	if count > l.openings && (s.presence == nil || s.presence.Look() == presence.Present) {
		l.openings = count
	}
}

// closeOpening closes the session, unless a later one may have taken it up since an opening.
func (s *session) closeOpening(opening uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.opening.Load() != opening && !s.singleUse.Load() {
		return false
	}
	s.closed = true
	return true
}
