package permit

import (
	"math"
	"slices"
	"time"

	"example.com/kestrel/internal/wire"
)

// A node's clock stands still while its virtual machine is frozen. So it shows that some time has passed, and never that
// no more has. That takes a second clock, which is the controller's.
//
// A touch leaves when the controller's clock shows at least 50 s, and asks for 10 s. With a TTL of 5 s it covers
// the renewals that were sent by 55 s, whenever the node thinks that they came.
//
// Clients before 0.7.0 give no clock. Their sponsors' clocks stand in for it. Without sponsors there is only the count of
// their renewals, which keeps time unless the controller stops renewing during the freeze.

// reading is what another clock showed by some time of the node's. The zero value is none.
type reading struct{ shows, at time.Duration }

// least is what that clock shows at least, now. The margins of permits cover the drift of the first second.
func (r reading) least(now time.Duration) time.Duration {
	if r.shows == 0 {
		return 0
	}
	age := now - r.at
	return r.shows + age - max(age-touchGap, 0)/driftShare
}

// newRenewal counts a period for each sequence if the controller gives no time.
func newRenewal(now time.Duration, sequence uint64, sentAt time.Duration) renewal {
	if sentAt != 0 {
		return renewal{sequence: sequence, reading: reading{sentAt, now}}
	}
	return renewal{sequence: sequence, reading: reading{time.Duration(min(sequence, math.MaxUint32)) * period, now}, counted: true}
}

// clock is what the controller's shows at least, in the terms of its last renewal.
func (s *session) clock(now time.Duration) (shows time.Duration) {
	for _, r := range s.renewals {
		if r.counted == s.newest().counted {
			shows = max(shows, r.least(now))
		}
	}
	return shows
}

// start is what is known to have come before a touch left.
type start struct {
	sequence   uint64
	controller time.Duration
	counted    bool
	missed     time.Duration
	sponsors   [sponsorCount]time.Duration
}

func (s *session) start(now time.Duration, p *panel) start {
	begun := start{sequence: s.newest().sequence, controller: s.clock(now), counted: s.newest().counted, missed: s.missed}
	if p != nil {
		for i, b := range p.backings {
			begun.sponsors[i] = b.clock.least(now)
		}
	}
	return begun
}

// covers reports whether belief in a renewal ends within a permit, by the node's clock and by another.
func (p *held) covers(r renewal, s *session) bool {
	spare := p.ends - p.sentAt - s.ttl
	switch {
	case r.at+s.missed-p.start.missed > p.sentAt+spare:
		return false
	case !p.start.counted:
		return !r.counted && r.shows <= p.start.controller+spare
	case r.sequence <= p.start.sequence:
		return true
	case p.panel == nil:
		return r.counted && r.shows <= p.start.controller+spare
	}
	agreed := 0
	for i, b := range p.panel.backings {
		// A sponsor of 0.6.0 gives no clock, and has to be taken to agree.
		inTime := b.clock.shows == 0 || b.clock.shows-(b.clock.at-r.at) <= p.start.sponsors[i]+spare+noticeGap
		if inTime && b.number == p.names[i] && b.sequence >= r.sequence {
			agreed++
		}
	}
	return agreed >= 2
}

// outrun reports whether the link has only the count of renewals to go by, and that is a second ahead of the node's clock.
// It is for a controller that renews too often, or that has begun to give its clock.
func (l *link) outrun(now time.Duration, latest *held) bool {
	if latest.panel != nil || !latest.start.counted || now-l.sentAt < period {
		return false
	}
	newest := l.session.newest()
	return !newest.counted || newest.shows-latest.start.controller >= now-latest.sentAt+touchGap
}

// cameAt is when a renewal came, or the oldest that is remembered. A sponsor's clock is set against that, so that a long way costs no permit time.
func (s *session) cameAt(sequence uint64) (at time.Duration) {
	for _, r := range slices.Backward(s.renewals) {
		if at = r.at; r.sequence <= sequence {
			break
		}
	}
	return at
}

// noteSponsorsClock adds to what the node has missed, for a session that gives no clock.
func (s *session) noteSponsorsClock(b *backing, clock reading) {
	if !s.newest().counted {
		return
	}
	if b.site != b.lane.site() || clock.shows < b.ahead.shows-Longest {
		// It is another sponsor, or has restarted.
		b.site = b.lane.site()
		b.ahead = reading{}
	}
	expected := b.ahead.least(clock.at + s.missed)
	if clock.shows < expected {
		return
	}
	// Less may be drift, or a quicker way.
	if leap := clock.shows - expected; expected != 0 && leap > noticeGap+2*(expected-b.ahead.shows)/driftShare {
		s.missed += leap
		if leap >= touchGap {
			s.outdate()
		}
	}
	b.ahead = reading{clock.shows, clock.at + s.missed}
}

// date lets the cell count a touch from an earlier one. That needs the most time that can lie between them.
func (l *link) date(permit *held, asked *wire.Touch_Session) {
	best, found := l.anchors.best(permit.sentAt)
	if !found || best.start.counted != permit.start.counted {
		return
	}
	between := max(permit.sentAt-best.sentAt+permit.start.missed-best.start.missed, permit.start.controller-best.start.controller)
	asked.After = best.index
	asked.AfterMs = uint32(min(between.Milliseconds()+1, math.MaxUint32))
}

// noteLeap has the session's permits renewed at once if a renewal shows that the node has missed a second or more.
func (s *session) noteLeap(next renewal) {
	if next.counted != s.newest().counted || next.shows < s.newest().least(next.at)+touchGap {
		return
	}
	if expected := s.clock(next.at); expected != 0 && next.shows >= expected+touchGap {
		s.outdate()
	}
}

func (s *session) outdate() {
	for _, l := range s.links {
		l.outdated = true
	}
	s.rouse()
}
