package client

import (
	"slices"
	"strings"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/shared/limits"
)

// applyEvents applies the next part of one cell's stream, unless it skips or repeats something.
func (s *Session) applyEvents(response *kestrelv1.EventsResponse) (inOrder bool) {
	a := s.attachment(response.Cursor.GetCell(), response.Cursor.GetAttachment())
	if a == nil {
		return true
	}
	if response.After != nil && *response.After != a.position {
		return false
	}
	if len(response.Events) == 0 {
		s.takeLot(a)
	}
	for _, event := range response.Events {
		if event.Kind == kestrelv1.SessionEvent_MOVING && len(a.lot) > 0 && limits.HomeOf(a.lot[0].Key) == event.Home {
			// The rest has left this stream. The home's next cell repeats it all.
			a.lot = nil
		}
		if event.Kind != kestrelv1.SessionEvent_GRANTED {
			s.takeLot(a)
		}
		switch event.Kind {
		case kestrelv1.SessionEvent_GRANTED:
			s.streamed(a, event.Grant)
		case kestrelv1.SessionEvent_REVOKED:
			s.revoked(event.Grant.GetKey(), Fence(event.Grant.GetFence()))
		case kestrelv1.SessionEvent_MOVING:
			s.homeMoving(a, event.Home)
		case kestrelv1.SessionEvent_MOVED:
			s.homeMoved(a, event.Home, event.Waiting)
		}
	}
	a.advance(response.Cursor.Position)
	return true
}

// granted takes a grant from the stream or from the answer to an acquire.
func (s *Session) granted(a *attachment, grant *kestrelv1.Grant) {
	asker := s.claims[grant.GetKey()]
	if asker != nil && !asker.awaits(grant.GetRequestId()) {
		asker = nil
	}
	s.take(a, grant, asker)
}

// take makes a lease of a grant, for the claim that asked for it or its bundle, if any.
func (s *Session) take(a *attachment, grant *kestrelv1.Grant, asker *claim) {
	fence := Fence(grant.GetFence())
	if l := s.leases[grant.GetKey()]; l != nil && l.fence >= fence {
		if l.fence == fence {
			home, _, _ := strings.Cut(l.key, "/")
			moved := l.line == s.moving[home]
			l.disputed = l.disputed || l.line != a.lifeline && l.line != a.arrivals && !moved
			a.receive(l, moved)
			if grant.Recalled {
				l.recall()
			}
		}
		return
	} else if l != nil {
		l.drop()
	}

	c, asked := s.claims[grant.GetKey()], asker != nil
	if !s.wants(grant, asker) {
		s.discard(grant.GetKey(), fence)
		return
	}
	l := &Lease{session: s, key: strings.Clone(grant.Key), bundle: strings.Clone(grant.Bundle), fence: fence, pushed: !asked, value: slices.Clip(grant.Value), version: grant.Version}
	s.leases[l.key] = l
	l.enterBundle()
	if asked {
		asker.hide(l)
	} else {
		s.emit(Granted, l)
	}
	if c != nil && c != asker && c.line != nil {
		c.restart()
	}
	l.join(a.lifeline)
	if grant.Recalled {
		l.recall()
	}
}

func (s *Session) isNew(grant *kestrelv1.Grant) bool {
	l := s.leases[grant.GetKey()]
	return l == nil || l.fence < Fence(grant.GetFence())
}

// wants reports whether a new grant may become a lease.
func (s *Session) wants(grant *kestrelv1.Grant, asker *claim) bool {
	switch {
	case s.closing || Fence(grant.GetFence()) <= s.discarded[grant.GetKey()]:
		return false
	case asker != nil:
		return !asker.concluded
	}
	// An unknown lease that comes as recalled or repeated may be one that was just released or lost,
	// so it must never be believed.
	return grant.GetRequestId() == 0 && !grant.GetRecalled() && !grant.GetRepeated() && !s.claims[grant.GetKey()].shuns()
}

func (s *Session) revoked(key string, fence Fence) {
	if l := s.leases[key]; l != nil && l.fence == fence {
		l.drop()
	} else if c := s.claims[key]; c != nil && c.unanswered() {
		c.revoked = max(c.revoked, fence)
	} else if c != nil && c.line != nil {
		// The stream shows no grant that has been revoked, so the claim's turn may have come and gone.
		c.restart()
	}
}

// homeMoving takes a home's leases off a cell's lifeline, whose confirmations no longer cover them.
func (s *Session) homeMoving(a *attachment, home string) {
	line := s.moving[home]
	if line == nil {
		line = newLifeline(s)
		s.moving[home] = line
	}
	a.settleArrivals()
	line.admit(a.deadline)
	prefix := home + "/"
	for l := range a.leases {
		if strings.HasPrefix(l.key, prefix) {
			l.join(line)
		}
	}
	for key, c := range s.claims {
		switch {
		case !strings.HasPrefix(key, prefix):
		case c.line == a.lifeline:
			c.queueOn(line)
		case c.unanswered():
			// Its answer may come from before the freeze, and would then join the wrong lifeline.
			c.overtaken = true
		}
	}
}

// homeMoved settles what did not come along to the cell that now serves a home.
func (s *Session) homeMoved(a *attachment, home string, waiting []uint64) {
	line := s.moving[home]
	if line == nil {
		return
	}
	delete(s.moving, home)
	for l := range line.leases {
		s.discard(l.key, l.fence)
	}
	kept := make(map[uint64]bool, len(waiting))
	for _, id := range waiting {
		kept[id] = true
	}
	for c := range line.queued {
		if kept[c.id] {
			c.queueOn(a.lifeline)
		}
	}
	line.cut()
}

// discard releases a grant that the controller does not hold, in case the cell thinks that it does.
//
// The cell from which the record's home has just moved may still push the same grant, under a
// deadline that can last one more TTL.
func (s *Session) discard(key string, fence Fence) {
	if fence > s.discarded[key] {
		s.discarded[key] = fence
		time.AfterFunc(s.controller.TTL, func() {
			s.mu.Lock()
			defer s.unlock()
			if s.discarded[key] == fence {
				delete(s.discarded, key)
			}
		})
	}
	if !s.closing {
		go s.insist(releaseOperation(&kestrelv1.ReleaseRequest{Key: key, Fence: uint64(fence), ToPool: true}))
	}
}
