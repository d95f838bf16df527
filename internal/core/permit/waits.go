package permit

import (
	"slices"
	"time"

	"example.com/kestrel/internal/shared/limits"
)

// A pressed node asks for patience before it is late, and not after: a stall holds up the very renewal that would ask.
//
// Its machine has little time to spare, so any new work stretches every wait on it. If something has waited for 0.2 s, in
// the node, on its way from a controller or on the way to the sponsors and back, all its sessions ask for 1.6 s more than the default TTL.
// A node that is pressed and punctual asks for one period more. One that is not pressed asks only for what a session's own gaps have earned.

// waits is what a node expects of the near future.
type waits struct {
	// These are the longest waits since some time, and in the span before.
	longest, before, since time.Duration
	// The node is pressed until some time, and expects waits of at least so long.
	pressedUntil, expected time.Duration
	// Until sharedUntil, its neighbours are answered as late as it is.
	sharedUntil time.Duration
}

const (
	// usualWait is as much as the gathering of renewals and a calm network add.
	usualWait = 2 * gather
	// A wait is remembered for one to two spans.
	waitSpan = permitTime / 2
)

func (w *waits) note(now, wait time.Duration) {
	if now-w.since >= waitSpan {
		w.before = w.recent(now)
		w.longest, w.since = 0, now
	}
	if wait > usualWait {
		w.longest = max(w.longest, wait)
	}
}

func (w *waits) recent(now time.Duration) time.Duration {
	switch age := now - w.since; {
	case age < waitSpan:
		return max(w.longest, w.before)
	case age < 2*waitSpan:
		return w.longest
	}
	return 0
}

// noteRenewal takes how much longer a renewal has been on its way from the controller than the one before it.
func (w *waits) noteRenewal(last, next renewal) {
	if !next.counted && !last.counted && last.sequence > 0 {
		w.note(next.at, next.at-last.at-(next.shows-last.shows))
	}
}

// ExpectWaits says that the node is pressed, that its work has waited for up to so long, and how long it soon may.
func (h *Holder) ExpectWaits(now, longest, expected time.Duration) {
	h.waits.note(now, longest)
	h.waits.expected = expected
	h.waits.pressedUntil = now + touchEvery
}

// Origins lists the sites whose controllers have their sessions at this node.
func (h *Holder) Origins() (sites []string) {
	for _, s := range h.sessions {
		if !s.guest && !slices.Contains(sites, s.origin) {
			sites = append(sites, s.origin)
		}
	}
	return sites
}

// ExpectWaitsAt says that another site's machine is full, and its work waits for so long. Its controllers have left
// their slow node but not that machine, so they keep the patience that they had there. A full machine answers late.
func (h *Holder) ExpectWaitsAt(now time.Duration, origin string, wait time.Duration) {
	for _, s := range h.sessions {
		if s.origin == origin {
			s.waitsAtHome = waits{pressedUntil: now + permitTime, expected: wait}
		}
	}
}

// ShareLateness says that the node's neighbours are as late as it is. Its sessions then ask for at least the period that lets them renew half as often.
func (h *Holder) ShareLateness(now time.Duration) { h.waits.sharedUntil = now + touchEvery }

// Waited reports whether a renewal or its answer has lately been held up.
func (h *Holder) Waited(now time.Duration) bool { return h.waits.recent(now) > 0 }

// patienceAt is the silence that the session's sponsors are asked to allow, or zero for its TTL.
func (s *session) patienceAt(now time.Duration) time.Duration { return max(s.pressed, s.earnedAt(now)) }

// patienceFor is the silence that the node asks for on behalf of a session with some TTL, or zero.
// A stall is no longer for a long TTL. One that covers it gets no more time, and its sponsors only warn later.
func (w *waits) patienceFor(now, ttl time.Duration) time.Duration {
	usual := min(ttl, limits.DefaultTTL)
	switch {
	case now < w.pressedUntil:
		return min(usual+max(period, crowdFactor*max(w.recent(now), w.expected)), mostPatience)
	case now < w.sharedUntil:
		return usual + period
	}
	return 0
}

// earnedAt is the patience that the session's own gaps have earned.
func (s *session) earnedAt(now time.Duration) time.Duration {
	if now >= s.patientUntil {
		return 0
	}
	return s.patience
}

// patienceAsked is the most that any node has lately asked of a sponsor for one session.
type patienceAsked struct {
	node       string
	length, at time.Duration
}

// take returns the patience to give. A controller renews through a neighbour because its own machine is late, and the
// neighbour knows nothing of that. So only the node that has asked for more can take that back, while it is heard.
func (p *patienceAsked) take(now time.Duration, node string, asked time.Duration) time.Duration {
	if node == p.node || asked >= p.length || now-p.at >= touchEvery {
		*p = patienceAsked{node, asked, now}
	}
	return p.length
}

// noteRoundTrip takes the answer to the lane's timed datagram, and returns how much longer than usual it took. The usual
// time follows a way that has become longer by a sixteenth with each answer.
func (l *lane) noteRoundTrip(now time.Duration) (late time.Duration) {
	took := now - l.timedAt
	if l.usual == 0 || took < l.usual {
		l.usual = took
	}
	late = took - l.usual
	l.usual += late / 16
	return late
}

// noteLateLanes counts a late answer as far as most of the node's sponsors have been late. One slow sponsor says nothing of the node.
func (h *Holder) noteLateLanes(now time.Duration, l *lane) {
	if l.late <= usualWait {
		return
	}
	asLate, asked := 0, 0
	for _, other := range h.lanes {
		if now-other.lastAskedAt > touchGap {
			continue
		}
		asked++
		if other.late >= l.late || other.timed != 0 && now-other.timedAt-other.usual >= l.late {
			asLate++
		}
	}
	if 2*asLate > asked {
		h.waits.note(now, l.late)
	}
}
