package gateway

import (
	"slices"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/node/failure"
)

// A client's cursors are only its word, until their cells confirm them.
const (
	// maxUnknownCells is how many cells that this node has not heard of one session may name. They may be
	// new, and are renewed once they are known. Further ones are ignored.
	maxUnknownCells = 16
	// maxUnverified is how many unconfirmed cursors all of an identity's sessions may have. Past it,
	// OpenSession is refused.
	maxUnverified = 2 * maxCarried
)

func (g *Server) knows(cell group.ID) bool {
	voters, _ := g.config.Caller.Table().Voters(cell)
	return len(voters) > 0 || g.config.Caller.Table().Retired(cell)
}

func (g *Server) checkUnverified(who caller, cursors int) error {
	if cursors == 0 {
		return nil
	}
	for _, s := range g.allSessions() {
		if s.who.name == who.name && s.who.session != who.session {
			cursors += int(s.unverified.Load())
		}
	}
	if cursors > maxUnverified {
		return failure.New(kestrelv1.Failure_REFUSED, "this identity's sessions have over %d cursors that no cell has confirmed", maxUnverified)
	}
	return nil
}

// credible returns the cursors that the session takes up, and forgets those of unknown cells that it
// took up before.
func (s *session) credible(cursors []*kestrelv1.Cursor) (taken []*kestrelv1.Cursor) {
	for cell, l := range s.links {
		if l.carried && !l.followed && l.attached() {
			s.stopReading(l)
			delete(s.links, cell)
			s.news = slices.DeleteFunc(s.news, func(other *link) bool { return other == l })
		}
	}
	unknown := 0
	s.formerCluster = formerCluster{answersLeft: formerClusterAnswers}
	for _, cursor := range cursors {
		cell, own := s.incarnation.cell(cursor.Cell)
		if !own {
			s.formerCluster.ended = append(s.formerCluster.ended, &kestrelv1.Confirmation{Cell: cursor.Cell, Attachment: cursor.Attachment, Ended: true})
			continue
		}
		if !s.server.knows(cell) {
			if unknown++; unknown > maxUnknownCells {
				continue
			}
		}
		taken = append(taken, cursor)
	}
	return taken
}

// verifyCarried renews with the cells that have become known, and counts those that have yet to answer.
func (s *session) verifyCarried() {
	unverified := len(s.formerCluster.ended)
	for _, l := range s.links {
		if l.carried = l.carried && l.attached() && l.sequence == 0; l.carried {
			s.follow(l, l.claimed)
			unverified++
		}
	}
	s.unverified.Store(int32(unverified))
}
