package gateway

import (
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/permit"
	"example.com/kestrel/internal/core/strain"
	"example.com/kestrel/internal/process/threads"
)

// blockage is what a renewal says of the session's writes: that they do not reach its own node or, if it is a guest
// here, that its own gets none through.
func (s *session) blockage(renewal *kestrelv1.RenewRequest) (blocked permit.Blockage) {
	blocked.Guest = s.guest.Load()
	blocked.Narrow = renewal.Narrow
	blocked.SentAt = time.Duration(renewal.SentAtUs) * time.Microsecond
	blocked.Left = time.Duration(renewal.TimeLeftMs) * time.Millisecond
	blocked.Believes = time.Duration(renewal.BelievesMs) * time.Millisecond
	switch named := len(renewal.BlockedCells); {
	case renewal.Stalled:
		blocked.Everywhere = true
	case !s.guest.Load() || renewal.NodeWorks:
	case named == 0 || named > maxCarried:
		blocked.Everywhere = true
	default:
		for _, public := range renewal.BlockedCells {
			cell, _ := s.incarnation.cell(public)
			blocked.Cells = append(blocked.Cells, cell)
		}
	}
	return blocked
}

// noteBlocked finds the cells in which the session earns no permit here, for want of answers or of its grants.
// If it is a scout, its client is told, and may find a node that does better.
func (s *session) noteBlocked(overdue []group.ID, now time.Time) {
	s.blocked = nil
	told := false
	for cell, l := range s.links {
		unserved := s.misses(l, now) && l.owedFor(now) >= permit.OverdueAfter
		if !l.attached() || !slices.Contains(overdue, cell) && !unserved {
			continue
		}
		s.blocked = append(s.blocked, s.incarnation.public(cell))
		told = s.server.scouts.admit(s.who.session, uint64(cell), s.scoutsFor(l), now) || told
	}
	if !told || s.onlySlow(threads.Strain()) {
		s.blocked = nil
	}
}

// scoutsFor is how many others may be looking for a way to the link's cell, and the session with them.
func (s *session) scoutsFor(l *link) int {
	if s.shared || !l.holds && l.owedFor(s.renewedAt) == 0 {
		return 1
	}
	return mostScouts
}

// onlySlow reports whether the node is starved, and the session could gain nothing by asking again or by a move. Whatever it awaits
// is then likely here and unread. A guest is asking whether to come, so for it the node's own machine counts too.
func (s *session) onlySlow(node strain.Reading) bool {
	return node.Starved && (s.shared || node.Full && s.guest.Load())
}

// owedFor is for how long the cell has had grants that have not reached the node.
func (l *link) owedFor(now time.Time) time.Duration {
	if l.reading == nil || l.reading.owedSince.IsZero() {
		return 0
	}
	return now.Sub(l.reading.owedSince)
}

// logTrouble tells of what is new since the last time.
func (g *Server) logTrouble(told permit.Trouble) permit.Trouble {
	const mostNamed = 4
	trouble := g.config.Renewals.Trouble()
	if cut := trouble.Cut; len(cut) > 0 && len(told.Cut) == 0 {
		g.config.Logger.Warn("no leader answers over TCP, so controllers cannot keep their leases through this node", "cells", fmt.Sprint(cut[:min(len(cut), mostNamed)]))
	}
	if trouble.Deaf && !told.Deaf {
		g.config.Logger.Warn("renewals get no timely answer; check that UDP datagrams pass to and from the peer port")
	}
	return trouble
}
