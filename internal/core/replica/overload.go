package replica

import (
	"time"

	"example.com/kestrel/internal/wire"
)

// A replica answers about this much between two calls of Advance. A crowd that reads large
// values would otherwise keep it from its appends and heartbeats.
const answerBytesPerCycle = 1 << 20

// turns spreads the work of answering queries over calls of Advance.
type turns struct {
	spent   int
	waiting []read
}

// inTurn calls answer now, or after the queries before it. A later answer is only newer.
func (r *Replica) inTurn(c caller, answer func()) {
	switch t := &r.turns; {
	case t.open():
		answer()
	case len(t.waiting) >= maxWaitingQueries:
		r.reply(c, wire.Reply_BUSY, nil)
	default:
		t.waiting = append(t.waiting, read{c, r.now, answer})
	}
}

func (t *turns) open() bool { return len(t.waiting) == 0 && t.spent < answerBytesPerCycle }

// takeTurns ends one cycle, and returns when the next is due.
func (r *Replica) takeTurns() time.Duration {
	t := &r.turns
	for len(t.waiting) > 0 && t.spent < answerBytesPerCycle {
		next := t.waiting[0]
		t.waiting[0], t.waiting = read{}, t.waiting[1:]
		if r.now-next.since > turnWait {
			r.reply(next.caller, wire.Reply_BUSY, nil)
		} else {
			next.answer()
		}
	}
	t.spent = 0
	switch {
	case len(t.waiting)+r.pushes.due.Len() > 0:
		return r.now + time.Microsecond
	case len(r.pushes.backedUp) > 0:
		return r.pushes.retryAt
	}
	return never
}
