package stream

import (
	"slices"
	"time"

	"example.com/kestrel/internal/shared/beat"
)

// On a beat a site's sessions all write at about the same moment, each in a message of its own. The node asks them to be
// a little early, and holds the first for that long, so that one frame carries them all.
//
// Say that frames should leave at 100 ms. Sessions are told 95 ms. If the first writes come
// at 95.4, the frame leaves at 100.4 with all that have come by then.

// gathering holds a stream's routine writes for those of other sessions.
type gathering struct {
	// session wrote last, and until sharedUntil it is not the only one.
	session     uint64
	sharedUntil time.Time
	// until is when the queue's writes leave, or zero if they are not held.
	until time.Time
}

// gatherTime is how long the stream holds the first of its sessions' writes.
func (s *stream) gatherTime(now time.Time) time.Duration {
	if !now.Before(s.gathering.sharedUntil) || s.beat.Period == 0 {
		return 0
	}
	return gatherFor
}

// sessionsBeat says when sessions' routine writes should come.
func (s *stream) sessionsBeat(now time.Time) beat.Writes {
	return beat.Writes{At: s.beat.At.Add(-s.gatherTime(now)), Period: s.beat.Period}
}

// gather takes an operation that has just been queued. Any but a new, routine write takes those that are held along.
func (c *Caller) gather(g *groupState, op *Operation) {
	s, held := &g.stream, &g.stream.gathering
	if op.class < modest || op.mutations() == nil || op.submittedAt.Before(c.now) || g.queue.weight >= frameWeight {
		held.until = time.Time{}
		return
	}
	if session := op.Body.Session; session != held.session {
		if held.session != 0 {
			held.sharedUntil = c.now.Add(beat.SharedFor)
		}
		held.session = session
	}
	if wait := s.gatherTime(c.now); wait > 0 && g.queue.weight == op.weight {
		if held.until = c.now.Add(wait); !slices.Contains(c.gathering, g) {
			c.gathering = append(c.gathering, g)
		}
	}
}

// sendGathered sends the writes whose time has come, and returns when the next are due, if any are held.
// They do not wait for a sweep, which may be a grain late.
func (c *Caller) sendGathered() (next time.Time) {
	c.gathering = slices.DeleteFunc(c.gathering, func(g *groupState) bool {
		until := g.stream.gathering.until
		if !c.now.Before(until) {
			c.pump(g)
			return true
		}
		if next.IsZero() || until.Before(next) {
			next = until
		}
		return false
	})
	return next
}
