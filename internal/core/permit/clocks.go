package permit

import (
	"math"
	"time"

	"example.com/kestrel/internal/wire"
)

// A node's clock stands still while its virtual machine is frozen. So it shows that some time has passed, and never that
// no more has. That takes a second clock: the controller's, or those of two sponsors if its renewals give none.
//
// A touch leaves when the controller's clock shows at least 50 s, and asks for 10 s. With a TTL of 5 s it covers
// the renewals that were sent by 55 s, whenever the node thinks that they came.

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

// clock is what the controller's shows at least, or zero if its last renewal did not say.
func (s *session) clock(now time.Duration) (shows time.Duration) {
	if s.newest().shows == 0 {
		return 0
	}
	for _, r := range s.renewals {
		shows = max(shows, r.least(now))
	}
	return shows
}

// start is what is known to have come before a touch left.
type start struct {
	sequence   uint64
	controller time.Duration
	sponsors   [sponsorCount]time.Duration
}

func (s *session) start(now time.Duration, p *panel) start {
	begun := start{sequence: s.newest().sequence, controller: s.clock(now)}
	if p != nil {
		for i, b := range p.backings {
			begun.sponsors[i] = b.clock.least(now)
		}
	}
	return begun
}

// covers reports whether belief in a renewal ends within a permit, by the node's clock and by another.
func (p *held) covers(r renewal, ttl time.Duration) bool {
	spare := p.ends - p.sentAt - ttl
	switch {
	case r.at > p.sentAt+spare:
		return false
	case p.start.controller != 0:
		return r.shows != 0 && r.shows <= p.start.controller+spare
	case r.sequence <= p.start.sequence:
		return true
	case p.panel == nil:
		return false
	}
	agreed := 0
	for i, b := range p.panel.backings {
		// A sponsor of 0.6.0 gives no clock, and has to be taken to agree.
		inTime := b.clock.shows == 0 || b.clock.shows <= p.start.sponsors[i]+spare
		if inTime && b.number == p.names[i] && b.sequence >= r.sequence {
			agreed++
		}
	}
	return agreed >= 2
}

// needsTouches reports whether only a new touch can confirm the session's next renewals, and it is time for that.
// A standby has nothing to confirm, but a guest's node is not told which cells have its leases.
func (l *link) needsTouches(now time.Duration, latest *held) bool {
	s := l.session
	alone := latest.panel == nil && latest.start.controller == 0
	return alone && (l.holds || s.guest) && now-l.sentAt+gather >= max(s.ttl/5, period)
}

// date lets the cell count a touch from an earlier one. That needs the most time that can lie between them.
func (l *link) date(permit *held, asked *wire.Touch_Session) {
	best, found := l.anchors.best(permit.sentAt)
	if !found || best.controller == 0 || permit.start.controller == 0 {
		return
	}
	between := max(permit.sentAt-best.sentAt, permit.start.controller-best.controller)
	asked.After = best.index
	asked.AfterMs = uint32(min(between.Milliseconds()+1, math.MaxUint32))
}

// noteLeap has the session's permits renewed at once if a renewal shows that the node has missed a second or more.
func (s *session) noteLeap(next renewal) {
	if next.shows < s.newest().least(next.at)+touchGap {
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
