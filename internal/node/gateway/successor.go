package gateway

import (
	"context"
	"slices"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/node/route"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// joinPatience is how long a leaving session waits for its successor to reach its cells. In those
// that are slower its records go to the pool.
const joinPatience = 3 * time.Second

// findSuccessor returns the session of this node that should get the records of one that leaves, or
// nil: the named one, or else the newest of the same name that takes the pool's records, or else
// the site's only other heir of the pool. Those that may hold none of its keys do not count.
func (g *Server) findSuccessor(leaving *session, name string) *session {
	own := leaving.controller
	var named, heirs []*session
	for _, s := range g.allSessions() {
		s.mu.Lock()
		willing, heir := s != leaving && s.live(time.Now()) && !s.draining, s.capacity > 0
		s.mu.Unlock()
		switch its := s.controller; {
		case !willing:
		case name != "":
			if s.named(name) && s.meets(leaving) {
				named = append(named, s)
			}
		case own.Pool == "" || its.Pool != own.Pool || its.Site != own.Site:
		case its.Name == own.Name && s.who.name == leaving.who.name && (heir || its.Failback):
			named = append(named, s)
		case heir && s.meets(leaving):
			heirs = append(heirs, s)
		}
	}
	kin := slices.DeleteFunc(slices.Clone(named), func(s *session) bool { return s.who.name != leaving.who.name || !s.meets(leaving) })
	if len(kin) > 0 {
		named = kin
	}
	switch {
	case len(named) > 0:
		return slices.MaxFunc(named, func(a, b *session) int { return a.openedAt.Compare(b.openedAt) })
	case len(heirs) == 1:
		return heirs[0]
	}
	return nil
}

// meets reports whether two sessions may hold some of the same keys.
func (s *session) meets(other *session) bool {
	own, its := s.certified.Load().Prefixes, other.certified.Load().Prefixes
	return len(own) == 0 || len(its) == 0 || slices.ContainsFunc(own[1:], func(a string) bool {
		return slices.ContainsFunc(its[1:], func(b string) bool { return limits.Meet(a, b) })
	})
}

// named reports whether the session is meant by "name" or "name@site".
func (s *session) named(name string) bool {
	return name == s.controller.Name || name == s.controller.Name+"@"+s.controller.Site
}

// prepareSuccessor returns the ID of a leaving session's successor, or zero. One that takes the
// session's place is first attached to the cells; a mere heir stands by where it has room.
func (g *Server) prepareSuccessor(ctx context.Context, leaving *session, name string, cells []group.ID) (uint64, error) {
	successor := g.findSuccessor(leaving, name)
	switch {
	case successor == nil && name != "":
		return 0, failf(kestrelv1.Failure_REFUSED, "no other running controller on this node is named %q and may hold the session's keys", name)
	case successor == nil:
		return 0, nil
	case name != "" || successor.controller.Name == leaving.controller.Name:
		successor.join(ctx, cells)
	}
	return successor.who.session, nil
}

// join attaches the session to cells, and waits a while for that.
func (s *session) join(ctx context.Context, cells []group.ID) {
	joined := make(chan struct{}, len(cells))
	s.mu.Lock()
	for _, cell := range cells {
		if l := s.link(cell); l.attached() {
			l.usedAt = time.Now()
			joined <- struct{}{}
		} else {
			s.attach(&route.Operation{Cell: cell}, &wire.Attach{}, func(*link, *wire.Result, error) { joined <- struct{}{} })
		}
	}
	s.unlock()
	patience := joinPatience
	if deadline, set := ctx.Deadline(); set {
		patience = min(patience, time.Until(deadline)/2)
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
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
		return invalidf("only a session's own drain can name a successor")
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
