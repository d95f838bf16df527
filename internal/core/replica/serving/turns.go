package serving

import (
	"time"

	"example.com/kestrel/internal/wire"
)

// BytesPerCycle is about how much a replica answers between two calls of Advance. A crowd that reads large
// values would otherwise keep it from its appends and heartbeats.
const BytesPerCycle = 1 << 20

// turns spreads the work of answering queries over calls of Advance.
type turns struct {
	spent   int
	waiting []read
}

// inTurn calls answer now, or after the queries before it. A later answer is only newer.
func (s *Server) inTurn(c Caller, answer func()) {
	switch t := &s.turns; {
	case t.open():
		answer()
	case len(t.waiting) >= maxWaitingQueries:
		s.replica.Reply(c, wire.Reply_BUSY, nil)
	default:
		t.waiting = append(t.waiting, read{c, s.now, answer})
	}
}

func (t *turns) open() bool { return len(t.waiting) == 0 && t.spent < BytesPerCycle }

// EndCycle answers what the cycle still has time for, and returns when the next is due.
func (s *Server) EndCycle() time.Duration {
	t := &s.turns
	for len(t.waiting) > 0 && t.spent < BytesPerCycle {
		next := t.waiting[0]
		t.waiting[0], t.waiting = read{}, t.waiting[1:]
		if s.now-next.since > TurnWait {
			s.replica.Reply(next.Caller, wire.Reply_BUSY, nil)
		} else {
			next.answer()
		}
	}
	t.spent = 0
	switch {
	case len(t.waiting)+s.pushes.due.Len() > 0:
		return s.now + time.Microsecond
	case len(s.pushes.backedUp) > 0:
		return s.pushes.retryAt
	}
	return never
}
