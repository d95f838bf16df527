package gateway

import (
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/permit"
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
// Its client is told, and may find a node that does better.
func (s *session) noteBlocked(overdue []group.ID, now time.Time) {
	s.blocked = nil
	for cell, l := range s.links {
		if l.attached() && (slices.Contains(overdue, cell) || l.owedFor(now) >= permit.OverdueAfter) {
			s.blocked = append(s.blocked, s.incarnation.public(cell))
		}
	}
	if len(s.blocked) > 0 && !s.server.scouts.admit(s.who.session, threads.Strain(), now) {
		s.blocked = nil
	}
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
