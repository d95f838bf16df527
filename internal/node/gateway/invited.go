package gateway

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// invited attaches the named controller, if it runs here and may use the key.
func (g *Server) invited(invitation *wire.Invitation, answer func(*wire.InvitationAnswer)) {
	if invitation.Leaver.GetController() != nil {
		go g.offerSuccessor(invitation, answer)
		return
	}
	for _, s := range g.namesakes(invitation.Controller) {
		meant := invitation.Session == 0 || invitation.Session == s.who.session
		if meant && s.accept(invitation, answer) {
			return
		}
	}
	answer(&wire.InvitationAnswer{})
}

// namesakes lists the sessions of a controller, the last to renew first: one that has just died still passes for live.
// Those of other sites come last.
func (g *Server) namesakes(controller string) []*session {
	renewed := map[*session]time.Time{}
	for _, s := range g.allSessions() {
		if s.named(controller) {
			s.mu.Lock()
			renewed[s] = s.renewedAt
			s.mu.Unlock()
		}
	}
	visits := func(s *session) int {
		if origin := s.controller.Origin(); origin == controller || origin == controller+"@"+g.config.Site {
			return 0
		}
		return 1
	}
	return slices.SortedFunc(maps.Keys(renewed), func(a, b *session) int {
		return cmp.Or(visits(a)-visits(b), renewed[b].Compare(renewed[a]))
	})
}

func (s *session) accept(invitation *wire.Invitation, answer func(*wire.InvitationAnswer)) bool {
	s.mu.Lock()
	defer s.unlock()
	now, cell := time.Now(), group.ID(invitation.Cell)
	home, err := limits.Home(invitation.Key)
	if err != nil || !s.mayHold(invitation.Key) || !s.live(now) {
		return false
	}
	seen := route.Sighting{Leader: invitation.Leader, Term: invitation.Term, Applied: invitation.Applied}
	s.after = append(s.after, func() { s.server.config.Caller.Introduce(cell, seen) })
	if l := s.links[cell]; invitation.Early && l != nil && l.attached() {
		// Most handoffs end here, and cost the cell nothing more.
		l.usedAt = now
		answer(&wire.InvitationAnswer{})
		return true
	}
	op := &route.Operation{Home: home}
	s.attach(op, &wire.Attach{}, func(_ *link, result *wire.Result, err error) {
		if !invitation.Early {
			answer(&wire.InvitationAnswer{Attached: err == nil && result.Code == wire.Code_OK})
		}
	})
	s.after = append(s.after, func() { s.server.config.Renewals.Hasten(s.who.session) })
	// With one ID for both copies, a late one cannot bring back an attachment that has ended.
	op.Body.Id = rand.Uint64() | 1
	answer(&wire.InvitationAnswer{Attach: op.Body})
	if cell.IsCell() {
		s.ask(s.link(cell), 0)
	}
	return true
}
