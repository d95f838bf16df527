package gateway

import (
	"sync"
	"time"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/permit"
	"example.com/kestrel/internal/process/threads"
	"example.com/kestrel/internal/wire"
)

// fewGrants may be a handoff, and cost the node nothing to speak of.
const fewGrants = 64

// inheritances says when each cell last sent the node a page of a failover's records.
//
// A slow voter may need over 10 s to get round to a session. While it sends the node's other sessions their pages, the way is
// sound, and no other heir would be served sooner. So that wait costs the session no permit, and sends it to no other node.
type inheritances struct{ pageAt sync.Map }

// misses reports whether a cell has grants for the session that have not come, and may not merely be waiting for their turn.
func (s *session) misses(l *link, now time.Time) bool {
	if l.reading == nil || l.reading.owedSince.IsZero() {
		return false
	}
	at, some := s.server.inheritances.pageAt.Load(l.cell)
	return !some || now.Sub(at.(time.Time)) >= permit.OverdueAfter
}

// note takes any page. The node's chores wait while it takes in a failover's records.
func (i *inheritances) note(cell group.ID, page []*wire.Grant) {
	inherited := 0
	for _, grant := range page {
		if grant.Kind == wire.Grant_GRANTED && grant.Acquire == 0 && !grant.Repeated && !grant.Recalled && !grant.Balanced {
			inherited++
		}
	}
	if inherited > fewGrants {
		threads.NoteFailover()
		i.pageAt.Store(cell, time.Now())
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
