package stream

import (
	"time"

	"example.com/kestrel/internal/wire"
)

// noteDone takes an operation that the cell has answered, and adds to a touch's answer what the touch has overtaken.
func (c *Caller) noteDone(op *Operation, result *wire.Result) {
	op.flow.waitingSince = op.submittedAt
	if result.Touched == nil {
		return
	}
	q := &c.group(op.cell).queue
	for _, touched := range op.Body.GetTouch().GetSessions() {
		result.Touched.UnwrittenMs = append(result.Touched.UnwrittenMs, uint32(q.unwritten(touched.Session, c.now).Milliseconds()))
	}
}

// unwritten is at most how long a session's operations in progress have waited.
func (q *queue) unwritten(session uint64, now time.Time) (longest time.Duration) {
	for _, p := range q.parties {
		if f := p.flows[session]; f != nil && f.weight > 0 {
			longest = max(longest, now.Sub(f.waitingSince))
		}
	}
	return longest
}
