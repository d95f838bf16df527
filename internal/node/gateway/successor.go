package gateway

import (
	"context"
	"slices"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/node/failure"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// joinPatience is how long a leaving session waits for its successor to reach its cells. In those
// that are slower its records go to the pool.
const joinPatience = 3 * time.Second

// findSuccessor returns the session of this node that should get the records of one that leaves, or
// nil: the named one, or else the newest of the same name that takes the pool's records, or else
// the site's only other heir of the pool. Those that may hold none of its keys do not count.
func (g *Server) findSuccessor(leaving *wire.Leaver, name string) *session {
	own := leaving.Controller
	var named, heirs []*session
	for _, s := range g.allSessions() {
		s.mu.Lock()
		willing, heir := s.who.session != leaving.Session && s.live(time.Now()) && !s.draining, s.capacity > 0
		s.mu.Unlock()
		switch its := s.controller; {
		case !willing:
		case name != "":
			if s.named(name) && s.meets(own) {
				named = append(named, s)
			}
		case own.Pool == "" || its.Pool != own.Pool || !its.SharesSite(own):
		case its.Succeeds(own) && s.who.name == leaving.Identity && (heir || its.Failback):
			named = append(named, s)
		case heir && s.meets(own):
			heirs = append(heirs, s)
		}
	}
	named = preferring(named, func(s *session) bool { return s.who.name == leaving.Identity && s.meets(own) })
	if name == "" {
		// A retired site's controller has the same origin as its namesake at the neighbour.
		named = preferring(named, func(s *session) bool { return s.controller.SharesAddress(own) })
	}
	switch {
	case len(named) > 0:
		return slices.MaxFunc(named, func(a, b *session) int { return a.openedAt.Compare(b.openedAt) })
	case len(heirs) == 1:
		return heirs[0]
	}
	return nil
}

// preferring returns the sessions that match, or all if none does.
func preferring(sessions []*session, match func(*session) bool) []*session {
	if !slices.ContainsFunc(sessions, match) {
		return sessions
	}
	return slices.DeleteFunc(sessions, func(s *session) bool { return !match(s) })
}

// meets reports whether the session may hold some of the same keys as another controller.
func (s *session) meets(other *wire.Controller) bool {
	own, its := s.certified.Load().Prefixes, other.Prefixes
	return len(own) == 0 || len(its) == 0 || slices.ContainsFunc(own[1:], func(a string) bool {
		return slices.ContainsFunc(its[1:], func(b string) bool { return limits.Meet(a, b) })
	})
}

// named reports whether the session is meant by "name" or "name@site", with its own site or that at which it opened.
func (s *session) named(name string) bool {
	return name == s.controller.Name || name == s.controller.Name+"@"+s.controller.Site || name == s.controller.Origin()
}

// replaces reports whether a successor takes the place of a session that leaves, and so must be attached to its
// cells. A mere heir stands by where it has room.
func (s *session) replaces(leaving *wire.Leaver, name string) bool {
	return name != "" || s.controller.Succeeds(leaving.Controller)
}

// prepareSuccessor returns the ID of a leaving session's successor, or zero. Either of the two may have been
// carried away from the node of their own site.
func (g *Server) prepareSuccessor(ctx context.Context, s *session, name string, cells []group.ID) (uint64, error) {
	leaving := &wire.Leaver{Session: s.who.session, Identity: s.who.name, Controller: s.certified.Load()}
	for _, cell := range cells {
		leaving.Cells = append(leaving.Cells, uint64(cell))
	}
	successor := g.findSuccessor(leaving, name)
	if successor != nil && successor.replaces(leaving, name) {
		successor.join(ctx, leaving.Cells)
		return successor.who.session, nil
	}
	if id := g.inviteSuccessor(ctx, leaving, name); id != 0 {
		return id, nil
	}
	switch {
	case successor != nil:
		return successor.who.session, nil
	case name != "":
		return 0, failure.New(kestrelv1.Failure_REFUSED, "no other running controller on this node is named %q and may hold the session's keys", name)
	}
	return 0, nil
}

// inviteSuccessor has other nodes prepare a session's successor: that of its own site, and those that stand in for it.
// It returns zero if there is none, or its node is silent.
func (g *Server) inviteSuccessor(ctx context.Context, leaving *wire.Leaver, name string) uint64 {
	site := leaving.Controller.BaseSite()
	_, known := g.config.Topology().Site(site)
	if !known || name == "" && (leaving.Controller.Pool == "" || len(leaving.Cells) == 0) {
		return 0
	}
	ctx, cancel := leavingHalf(ctx, joinPatience)
	defer cancel()
	return g.inviter.InviteSuccessor(ctx, site, leaving, name)
}

// offerSuccessor answers inviteSuccessor.
func (g *Server) offerSuccessor(invitation *wire.Invitation, answer func(*wire.InvitationAnswer)) {
	leaving, name := invitation.Leaver, invitation.Controller
	successor := g.findSuccessor(leaving, name)
	if successor == nil {
		answer(&wire.InvitationAnswer{})
		return
	}
	if successor.replaces(leaving, name) {
		answer(&wire.InvitationAnswer{Successor: successor.who.session})
		successor.join(g.leaving, leaving.Cells)
	}
	answer(&wire.InvitationAnswer{Successor: successor.who.session, Attached: true})
}

// leavingHalf bounds a wait, so that at least half of a call's time is left after it.
func leavingHalf(ctx context.Context, patience time.Duration) (context.Context, context.CancelFunc) {
	if deadline, set := ctx.Deadline(); set {
		patience = min(patience, time.Until(deadline)/2)
	}
	return context.WithTimeout(ctx, patience)
}

// join attaches the session to cells, and waits a while for that.
func (s *session) join(ctx context.Context, cells []uint64) {
	joined := make(chan struct{}, len(cells))
	s.mu.Lock()
	for _, cell := range cells {
		if l := s.link(group.ID(cell)); l.attached() {
			l.usedAt = time.Now()
			joined <- struct{}{}
		} else {
			s.attach(&route.Operation{Cell: group.ID(cell)}, &wire.Attach{}, func(*link, *wire.Result, error) { joined <- struct{}{} })
		}
	}
	s.unlock()
	ctx, cancel := leavingHalf(ctx, joinPatience)
	defer cancel()
	for range cells {
		select {
		case <-joined:
		case <-ctx.Done():
		}
	}
}

// drainSuccessor is prepareSuccessor for a drain, which has one only if it is a session's own.
func (g *Server) drainSuccessor(ctx context.Context, who caller, request *kestrelv1.DrainRequest, cells []group.ID) (uint64, error) {
	if request.Session == "" || request.Undo {
		return 0, nil
	}
	s, err := g.session(who)
	if err != nil {
		return 0, err
	}
	return g.prepareSuccessor(ctx, s, request.To, cells)
}

// checkDrainTo refuses a drain to a controller before the session is marked as draining.
func (g *Server) checkDrainTo(who caller, request *kestrelv1.DrainRequest) error {
	if request.To == "" {
		return nil
	}
	if request.Session == "" || request.Undo {
		return failure.Invalid("only a session's own drain can name a successor")
	}
	s, err := g.session(who)
	if err == nil {
		err = checkSuccessor(request.To)
	}
	if err == nil {
		_, err = g.prepareSuccessor(context.Background(), s, request.To, nil)
	}
	return err
}
