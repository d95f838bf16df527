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
}

// service is what a Way is made from.
type service struct{ servedAt, waitingSince, waitedAt time.Time }

// wait notes that operations wait.
func (s *service) wait(now time.Time) {
	if s.waitingSince.IsZero() || now.Sub(s.waitedAt) > idleAfter {
		s.waitingSince = now
	}
	s.waitedAt = now
}

// answer notes a word from the leader. While more waits it makes up for only so much of the wait, or one
// lucky packet on a way that loses most would pass for its recovery.
func (s *service) answer(now time.Time, more bool) {
	if more && !s.waitingSince.IsZero() && now.Sub(s.waitingSince) > answerWorth {
		s.waitingSince = s.waitingSince.Add(answerWorth)
	} else {
		s.waitingSince = time.Time{}
	}
}

// Way describes the way to a group's leader.
func (c *Caller) Way(id group.ID) Way {
	way := Way{Group: id}
	if g := c.byID[id]; g != nil {
		if way.Leader, way.ServedAt = g.leader, g.servedAt; !g.waitingSince.IsZero() && c.now.Sub(g.waitedAt) <= idleAfter {
			way.Unanswered = c.now.Sub(g.waitingSince)
		}
	}
	return way
}
