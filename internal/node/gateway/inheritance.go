package gateway

import (
	"time"

	"example.com/kestrel/internal/process/threads"
	"example.com/kestrel/internal/wire"
)

// fewGrants may be a handoff, and cost the node nothing to speak of.
const fewGrants = 64

// noteInheritance has the node's chores wait while it takes in a failover's records.
func noteInheritance(page []*wire.Grant) {
	inherited := 0
	for _, grant := range page {
		if grant.Kind == wire.Grant_GRANTED && grant.Acquire == 0 && !grant.Repeated && !grant.Recalled && !grant.Balanced {
			inherited++
		}
	}
	if inherited > fewGrants {
		threads.NoteFailover()
	}
}

const (
	// An heir that writes what it inherits has begun to after firstWritesWithin.
	firstWritesWithin = 150 * time.Millisecond
	// No cell holds records back for longer.
	longestBurst = 10 * time.Second
)

// reportDelivery tells a cell, once in a burst, that the heir has had grants and the time to write them. If it has
// not, the cell stops waiting for its writes.
func (s *session) reportDelivery(l *link) {
	if time.Since(l.burstAt) < longestBurst {
		return
	}
	l.burstAt = time.Now()
	attachment, position := l.attachment, l.delivered
	time.AfterFunc(firstWritesWithin, func() {
		s.mu.Lock()
		defer s.unlock()
		if l.attachment == attachment && l.attached() {
			l.hearing.due = max(l.hearing.due, position)
			s.reportHeard(l, time.Now())
		}
	})
}
