package stream

import (
	"cmp"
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
	// Fruitless is for how long there have been operations and the leader has settled none, however often they came anew.
	Fruitless time.Duration
	// Deaf is for how long a full packet has been asked for in vain. See ProbeFully.
	Deaf time.Duration
	// Relapsed says that the last operations were settled too late for their owner to learn of it, and that none has done better since.
	Relapsed bool
	// Flows says that the way is silent behind a large message, whose bytes keep moving.
	Flows bool
	// SavingAt is when the leader last said that it has the waiting operations, and that only slow disks hold them up.
	SavingAt time.Time
	// StarvedAt is when a replica last answered that the group is short of processor time, or zero.
	StarvedAt time.Time
}

// service is what a Way is made from.
type service struct {
	servedAt, waitingSince, waitedAt time.Time
	fruitlessSince, settledAt        time.Time
	savingAt, deafSince              time.Time
	lapsed                           bool
	// tooLate says that the last settlement was, and ownFault that no change of leaders accounts for that.
	tooLate, ownFault bool
	// newLeaderAt is when the node last learned of one.
	newLeaderAt time.Time
	traffic     traffic
}

// wait notes that operations wait.
func (s *service) wait(now time.Time) {
	if s.fruitlessSince.IsZero() && now.Sub(s.settledAt) > relapseWithin {
		s.tooLate = false
	}
	if now.Sub(s.waitedAt) > idleAfter {
		s.waitingSince, s.fruitlessSince = now, now
	}
	s.waitingSince, s.fruitlessSince, s.waitedAt = cmp.Or(s.waitingSince, now), cmp.Or(s.fruitlessSince, now), now
}

// answer notes a word from the leader.
func (s *service) answer(now time.Time) {
	s.lapsed = s.lapsed || !s.waitingSince.IsZero() && now.Sub(s.waitingSince) > lapseAfter && now.After(s.traffic.until)
	s.waitingSince = time.Time{}
}

// saving notes that the leader has the operations and waits for slow disks. No way could have done better.
func (s *service) saving(now time.Time) {
	s.savingAt, s.fruitlessSince = now, time.Time{}
	s.lapsed, s.tooLate, s.ownFault = false, false, false
}

// settle notes that the leader has dealt with some operations.
func (s *service) settle(now time.Time) {
	if !s.fruitlessSince.IsZero() {
		took := now.Sub(s.fruitlessSince)
		again := s.tooLate && took > relapseWithin
		s.tooLate = (again || took > tooLateAfter) && now.After(s.traffic.until)
		s.ownFault = s.tooLate && now.Sub(s.newLeaderAt) > lapseAfter
	}
	s.fruitlessSince, s.settledAt = time.Time{}, now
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
		if way.Leader, way.ServedAt, way.StarvedAt = g.leader, g.servedAt, g.starvedAt; !g.waitingSince.IsZero() && c.now.Sub(g.waitedAt) <= idleAfter {
			way.Unanswered = c.now.Sub(g.waitingSince)
		}
		if !g.fruitlessSince.IsZero() && c.now.Sub(g.waitedAt) <= idleAfter {
			way.Fruitless = c.now.Sub(g.fruitlessSince)
		}
		way.SavingAt, way.Deaf = g.savingAt, c.now.Sub(cmp.Or(g.deafSince, c.now))
		way.Relapsed = g.tooLate && way.Fruitless > caughtUpWithin/2 || g.ownFault && c.now.Sub(g.settledAt) < idleAfter
		silent := c.now.Sub(g.stream.heardAt) > lapseAfter && max(way.Unanswered, c.now.Sub(g.servedAt)) > lapseAfter
		// The answers to inquiries come first once the message has crossed.
		if way.Flows = silent && c.flows(g) || c.now.Before(g.traffic.until); way.Flows {
			g.lapsed = false
		} else if g.lapsed || way.Unanswered > lapseAfter {
			way.Unsaved = g.unsaved(c.now)
			g.lapsed = way.Unsaved > caughtUpWithin
		}
	}
	return way
}
