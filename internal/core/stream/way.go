package stream

import (
	"time"

	"example.com/kestrel/internal/core/group"
)

// Way is how the way to a group's leader fares.
type Way struct {
	Group  group.ID
	Leader string
	// ServedAt is when the leader last knew that it could commit, as far as it has said, or zero.
	ServedAt time.Time
	// Unanswered is for how long operations have waited with no word on their stream. A leader that
	// is only busy still answers inquiries.
	Unanswered time.Duration
	// Unsaved is for how long the oldest operation has waited, if the way has lapsed and not caught up since.
	// One that loses most packets passes a word now and then, and yet hardly an operation.
	Unsaved time.Duration
}

// service is what a Way is made from.
type service struct {
	servedAt, waitingSince, waitedAt time.Time
	lapsed                           bool
}

// wait notes that operations wait.
func (s *service) wait(now time.Time) {
	if s.waitingSince.IsZero() || now.Sub(s.waitedAt) > idleAfter {
		s.waitingSince = now
	}
	s.waitedAt = now
}

// answer notes a word from the leader.
func (s *service) answer(now time.Time) {
	s.lapsed = s.lapsed || !s.waitingSince.IsZero() && now.Sub(s.waitingSince) > lapseAfter
	s.waitingSince = time.Time{}
}

// unsaved is the longest that any operation has waited. To wait for credit is no fault of the way's.
func (g *groupState) unsaved(now time.Time) (longest time.Duration) {
	visit := func(op *Operation) {
		switch {
		case op == nil:
		case op.class != ordinary:
			longest = max(longest, now.Sub(op.submittedAt))
		case !op.sentAt.IsZero():
			longest = max(longest, now.Sub(op.sentAt))
		}
	}
	for _, f := range g.stream.frames {
		for _, op := range f.operations {
			visit(op)
		}
	}
	g.queue.fronts(visit)
	return longest
}

// Way describes the way to a group's leader, and notes if that has caught up.
func (c *Caller) Way(id group.ID) Way {
	way := Way{Group: id}
	if g := c.byID[id]; g != nil {
		if way.Leader, way.ServedAt = g.leader, g.servedAt; !g.waitingSince.IsZero() && c.now.Sub(g.waitedAt) <= idleAfter {
			way.Unanswered = c.now.Sub(g.waitingSince)
		}
		if g.lapsed || way.Unanswered > lapseAfter {
			way.Unsaved = g.unsaved(c.now)
			g.lapsed = way.Unsaved > caughtUpWithin
		}
	}
	return way
}
