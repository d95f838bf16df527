package permit

import "math"

// A token may be used again, and its next session numbers its renewals from 1. A node cannot tell that from a session
// that is opened again. So each opening begins a life, and no life is told of another's renewals.

// life is one run of a session's renewals at this node.
type life struct {
	number uint64
	// The renewals up to earlier came before it, and lowest is the least of its own.
	earlier, lowest uint64
}

// Reopen begins a life, and returns the number that its confirmations have at least.
func (h *Holder) Reopen(id uint64) uint64 {
	if s := h.session(id); s != nil {
		h.beginLife(s)
	}
	return h.lives
}

func (h *Holder) beginLife(s *session) {
	h.lives++
	s.life = life{number: h.lives, earlier: s.newest().sequence, lowest: math.MaxUint64}
}

// startsOver reports whether a renewal cannot follow those that the session remembers. Within a life, one may only be late.
func (s *session) startsOver(next renewal) bool {
	newest := s.newest()
	if next.sequence <= newest.sequence {
		return next.sequence < s.life.lowest
	}
	return next.counted == newest.counted && next.shows < newest.shows
}

// startOver forgets all that is kept by sequence, or by the controller's clock. Permits and supports belong to the token.
func (h *Holder) startOver(s *session) {
	s.renewals = nil
	s.afterRound = h.round
	h.beginLife(s)
	for _, b := range s.backings {
		b.sequence = 0
		b.echoed = 0
	}
	for _, p := range s.panels {
		p.echoed = 0
	}
	for _, l := range s.links {
		l.confirmed = renewal{}
		l.anchors = nil
		for _, p := range l.permits {
			p.start.sequence = 0
			if timedBySponsors := p.start.counted && p.panel != nil; !timedBySponsors {
				p.ends = min(p.ends, p.sentAt)
			}
		}
	}
	s.outdate()
}

// answers reports whether a sponsor's answer is to the session's present renewals. Those of 0.6.0 name no round.
func (h *Holder) answers(s *session, round uint64) bool {
	return round == 0 || round-s.afterRound-1 < h.round-s.afterRound
}
