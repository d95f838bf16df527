package gateway

import (
	"context"
	"slices"
	"time"

	"example.com/kestrel/internal/shared/sleep"
)

const (
	// leavePoll is how often a stopping node looks whether its clients have left.
	leavePoll = 20 * time.Millisecond
	// So many sessions move at a time. A thousand at once would make their client and their new nodes late with renewals,
	// and each would add a visit to a neighbour to that load.
	mostMoving = 32
	// If none has moved for stuckAfter, they have nowhere to go or do not heed the node, and hold up no others.
	stuckAfter = 2 * liveFor
)

// SendAway asks clients to carry their sessions to other nodes, a few at a time, and serves the rest meanwhile.
// Those that are left when ctx ends are asked all at once.
func (g *Server) SendAway(ctx context.Context) {
	g.config.Renewals.Leave()
	g.awaitRenewals(ctx)
	queue := slices.DeleteFunc(g.allSessions(), (*session).absent)
	for _, s := range queue {
		s.awaitTurn()
	}
	g.leave()
	var moving []*session
	for turnAt := time.Now(); ; {
		moving = slices.DeleteFunc(moving, (*session).absent)
		queue = slices.DeleteFunc(queue, func(s *session) bool {
			// One whose client has stalled keeps its place, or the whole queue would pass during the stall.
			if len(moving) == mostMoving || s.absent() {
				return s.gone()
			}
			s.dismiss()
			moving = append(moving, s)
			turnAt = time.Now()
			return true
		})
		if len(queue) == 0 || time.Since(turnAt) >= stuckAfter || !sleep.For(ctx, leavePoll) {
			break
		}
	}
	for _, s := range g.allSessions() {
		s.dismiss()
	}
}

// AwaitMoves follows SendAway. It waits until the sessions have moved and their operations have ended, or until ctx ends.
// Each renews here until another node has taken it.
func (g *Server) AwaitMoves(ctx context.Context) {
	present := func(s *session) bool { return !s.absent() }
	for (g.busy.Load() > 0 || slices.ContainsFunc(g.allSessions(), present)) && sleep.For(ctx, leavePoll) {
		continue
	}
}

// awaitRenewals waits until each session that is renewing has done so once more, which takes liveFor at most. Only a renewal
// asks the sponsors for patience, and a client that is busy moving a thousand sessions may send no other within their TTL.
func (g *Server) awaitRenewals(ctx context.Context) {
	began := time.Now()
	awaited := func(s *session) bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		return s.live(time.Now()) && !s.renewedAt.After(began)
	}
	for slices.ContainsFunc(g.allSessions(), awaited) && sleep.For(ctx, leavePoll) {
		continue
	}
}

func (s *session) awaitTurn() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.awaitsTurn = true
}

// dismiss has the client told that the node is stopping.
func (s *session) dismiss() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.awaitsTurn = false
	if !s.dismissed {
		s.keepAlive.Notify()
	}
}

// gone reports whether the session has closed or moved.
func (s *session) gone() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.closed || s.guest.Load()
}

// absent reports whether the session is gone or silent.
func (s *session) absent() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.live(time.Now())
}
