package gateway

import (
	"cmp"
	"slices"
	"time"

	"example.com/kestrel/internal/node/standbys"
	"example.com/kestrel/internal/wire"
)

// report tells the surveyor which sessions stand by.
func (g *Server) report(sessions []*session, now time.Time) {
	var members []*wire.PoolMember
	// An identity's sessions have the same prefixes as a rule.
	for _, s := range slices.SortedFunc(slices.Values(sessions), func(a, b *session) int { return cmp.Compare(a.who.name, b.who.name) }) {
		if member := s.member(now); member != nil {
			members = append(members, member)
		}
	}
	g.reporter.Report(members, now)
}

// member describes a session to the surveyor, or is nil if it does not stand by.
func (s *session) member(now time.Time) *wire.PoolMember {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.reviewRealm()
	if !s.standsBy() || !s.live(now) {
		return nil
	}
	home, _ := s.server.config.Caller.Table().Home(s.controller.Site)
	member := &wire.PoolMember{Pool: s.controller.Pool, Capacity: uint32(s.capacity), HomeCell: uint64(home), Plan: standbys.EncodePlan(s.who.session, s.plan)}
	if s.controller.Failback {
		member.Origin = s.controller.Origin()
	}
	member.Prefixes = s.certified.Load().GetPrefixes()
	return member
}

// planned takes a surveyor's answer.
func (g *Server) planned(from string, plans []*wire.StandbyPlan) {
	if !g.reporter.Answered(from) {
		return
	}
	for _, plan := range plans {
		g.mu.Lock()
		s := g.sessions[plan.Session]
		g.mu.Unlock()
		if s != nil {
			s.mu.Lock()
			s.plan = standbys.DecodePlan(plan)
			s.adjustOffers(time.Now())
			s.unlock()
		}
	}
}
