package permit

import (
	"fmt"
	"time"

	"example.com/kestrel/internal/core/lease"
)

// Why says for the log on what grounds a session is being ended.
func (r *Register) Why(session lease.SessionID) string {
	e := r.entries[session]
	if e == nil {
		return "not attached"
	}
	grounds := "its permit ran out"
	if _, withdrawn := e.beliefEnds(nil); withdrawn {
		grounds = "its sponsors missed it"
	}
	if r.Blocked(session) {
		grounds = "its writes were blocked"
	}
	ago := func(at time.Duration) time.Duration { return (r.now - max(at, e.attachedAt)).Round(time.Millisecond) }
	return fmt.Sprintf("%s; last touch %v ago, last good one %v ago", grounds, ago(e.aliveAt), ago(e.touchedAt))
}
