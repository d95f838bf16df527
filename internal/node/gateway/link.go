package gateway

import (
	"time"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

// link is a session's dealings with one cell.
type link struct {
	cell group.ID
	// attachment is the highest seen, and goneAt the log index up to which all have ended.
	attachment, goneAt uint64
	// openings is the most that the cell has counted for the attachment while the session was open.
	openings uint64
	// attaching counts the operations in flight that may make an attachment.
	attaching int
	// followed and holds are what the node's holder of permits has been told.
	followed, holds bool
	usedAt          time.Time
	// carried says that the attachment is only the client's word so far, and claimed that by that word
	// this node must keep leases there.
	carried, claimed bool
	// abandoned says that the client has been told that the attachment is over, and the cell has not.
	abandoned bool
	// declared is the description that the cell is known to have had from this opening.
	declared  *wire.Controller
	declaring bool
	// reclaimAt is when the leases that lie outside it are to be withdrawn, or zero.
	reclaimAt time.Time
	// drains counts the orders to drain that are repeated in the background, of which only the last goes on.
	drains int

	// sequence and barrier are the confirmation that the client may see, and withheld a later one
	// whose barrier has not been delivered. news says that the client has yet to be told.
	sequence, barrier uint64
	withheld          confirmed
	news              bool
	// leastBarrier is one that the leader has named, and that other voters may not know yet.
	leastBarrier uint64

	// delivered is how far the client has been sent the cell's events, and newest how far they go.
	delivered, newest uint64
	reading           *reading
	unreported        unreported
	hearing           hearing
	// burstAt is when the client was first sent a page of the cell's last large burst.
	burstAt time.Time
	// behind says that the last page was not all that the cell had. The next may hold the rest of a
	// bundle, or say that a home has left again, so no move may be called over in between.
	behind bool

	offer
}

// confirmed is a renewal that a cell has acknowledged, or zero.
type confirmed struct{ sequence, barrier uint64 }

func (l *link) attached() bool { return l.attachment > l.goneAt }

func (s *session) link(cell group.ID) *link {
	l := s.links[cell]
	if l == nil {
		l = &link{cell: cell}
		s.links[cell] = l
	}
	return l
}

// follow has the session renewed with a cell. Once it may hold leases there, that lasts until the
// attachment ends.
func (s *session) follow(l *link, holds bool) {
	if l.carried && !s.server.knows(l.cell) {
		return
	}
	if s.closed || l.abandoned || l.followed && (l.holds || !holds) {
		return
	}
	l.followed, l.holds = true, holds
	s.server.config.Renewals.Follow(s.who.session, l.cell, holds)
}

// unfollowIfOver stops renewing with a cell that has no attachment and is not about to.
func (s *session) unfollowIfOver(l *link) {
	if l.followed && !l.attached() && l.attaching == 0 && !s.closed {
		l.followed, l.holds = false, false
		s.server.config.Renewals.Unfollow(s.who.session, l.cell)
	}
}

// adopt notes an attachment that a cell has named. A higher one ends the one before.
func (s *session) adopt(l *link, attachment uint64) {
	if attachment <= l.attachment {
		return
	}
	s.end(l, l.attachment)
	l.attachment, l.usedAt, l.abandoned = attachment, time.Now(), false
	l.openings = 0
	s.hurryUpkeep()
	s.tell(l)
	if l.attached() {
		s.follow(l, false)
		s.server.config.Renewals.Attached(s.who.session, l.cell, attachment)
		s.read(l)
	}
}

// end notes that every attachment up to a log index has ended.
func (s *session) end(l *link, goneAt uint64) {
	wasAttached := l.attached()
	l.goneAt = max(l.goneAt, goneAt)
	if !wasAttached || l.attached() {
		return
	}
	if !l.adjusting {
		s.server.metrics.expiries.Inc()
	}
	s.stopReading(l)
	l.sequence, l.barrier, l.withheld, l.delivered, l.newest = 0, 0, confirmed{}, 0, 0
	l.offered, l.inherited, l.behind, l.leastBarrier, l.unreported = 0, 0, false, 0, unreported{}
	l.hearing.due = 0
	s.tell(l)
	for home, m := range s.moves {
		if m.link == l {
			s.startMove(home)
		}
	}
}

// abandon ends an attachment for the client, and leaves the cell to expire it. This node must not
// end it there: the client may be at another one, where it has missed nothing.
func (s *session) abandon(l *link) {
	s.end(l, l.attachment)
	if l.abandoned = true; l.followed && !s.closed {
		l.followed, l.holds = false, false
		s.server.config.Renewals.Unfollow(s.who.session, l.cell)
	}
}

// note has a link named in the client's next answer, and tell has that sent now.
func (s *session) note(l *link) {
	if !l.news {
		l.news = true
		s.news = append(s.news, l)
	}
}

func (s *session) tell(l *link) {
	s.note(l)
	s.keepAlive.Notify()
}

// confirmed takes what majorities of cells have said of the session.
func (s *session) confirmed(confirmations []*wire.Confirmation) {
	s.mu.Lock()
	defer s.unlock()
	now := time.Now()
	for _, c := range confirmations {
		l := s.links[group.ID(c.Cell)]
		if l == nil || s.closed {
			continue
		}
		s.end(l, c.GoneAt)
		s.adopt(l, c.Attachment)
		s.unfollowIfOver(l)
		if !l.attached() || c.Attachment != l.attachment {
			continue
		}
		s.expect(l, c.Newest)
		s.noteOpenings(l, c.Openings)
		s.beginLife(c.Life)
		if c.Life == s.life && c.Sequence > l.sequence && c.Sequence >= l.withheld.sequence {
			l.withheld.sequence, l.withheld.barrier, l.heardAt = c.Sequence, max(c.Barrier, l.leastBarrier), now
			s.passBarrier(l)
		}
	}
}

// passBarrier lets the client see a confirmation once it has been sent the events before it. A guest
// is sent none here, and learns from the barrier that its own node owes it some.
func (s *session) passBarrier(l *link) {
	if c := l.withheld; c.sequence != 0 && (c.barrier <= l.delivered || s.guest.Load()) {
		later := s.mayTellLater(l)
		l.sequence, l.barrier, l.withheld = c.sequence, c.barrier, confirmed{}
		s.note(l)
		if !later {
			s.keepAlive.Notify()
		}
	}
}
