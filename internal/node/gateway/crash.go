package gateway

import (
	"context"
	"time"

	"example.com/kestrel/internal/shared/presence"
	"example.com/kestrel/internal/shared/sleep"
)

// A dying process closes its connections and its presence within microseconds, in any order, and
// `hold` is present until its program has stopped. So the pauses between looks double.
const firstLookPause, longestLookPause = time.Millisecond, 50 * time.Millisecond

// localPresence returns a client's presence if this node can see it, so that its absence will prove something.
func localPresence(name presence.Name) presence.Name {
	if name.Look() != presence.Present {
		return nil
	}
	return append(presence.Name(nil), name...)
}

// watchForCrash ends a session whose stream of renewals has broken, if its process proves to have ended. The break
// only says when to look: a proxy may have made it. After a TTL there is nothing left to gain.
func (s *session) watchForCrash(broken sleep.Signal) {
	ctx, cancel := context.WithTimeout(s.server.leaving, time.Duration(s.controller.TtlMs)*time.Millisecond)
	defer cancel()
	for pause := firstLookPause; ; pause = min(2*pause, longestLookPause) {
		name, opening := s.presenceUnlessBack(broken)
		if name.Look() == presence.Absent {
			// After an error the session expires.
			_ = s.server.closeSession(context.Background(), s, opening, true)
			return
		}
		if name == nil || !sleep.For(ctx, pause) {
			return
		}
	}
}

// presenceUnlessBack is nil once the session has closed, or has a newer stream.
func (s *session) presenceUnlessBack(broken sleep.Signal) (name presence.Name, opening uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed || s.keepAlive != broken {
		return nil, 0
	}
	return s.presence, s.opening.Load()
}
