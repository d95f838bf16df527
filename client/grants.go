package client

import (
	"cmp"
	"math"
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
		for _, event := range response.Events {
			// The node says this once. What came along has ended with the attachment.
			if event.Kind == kestrelv1.SessionEvent_MOVED {
				s.homeMoved(nil, event.Home, nil)
			}
		}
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
			s.homes.note(event.Grant)
			s.streamed(a, event.Grant)
		case kestrelv1.SessionEvent_REVOKED:
			s.revoked(event.Grant)
		case kestrelv1.SessionEvent_MOVING:
			s.homeMoving(a, event.Home, cmp.Or(event.Epoch, math.MaxUint64))
		case kestrelv1.SessionEvent_MOVED:
			s.homeMoved(a, event.Home, event.Waiting)
		}
	}
	a.advance(response.Cursor.Position)
	return true
}

// granted takes a grant from the stream or from the answer to an acquire.
func (s *Session) granted(a *attachment, grant *kestrelv1.Grant) {
	s.take(a, grant, s.awaiting(grant.GetKey(), grant.GetRequestId()))
}

// take makes a lease of a grant, for the claim that asked for it or its bundle, if any.
func (s *Session) take(a *attachment, grant *kestrelv1.Grant, asker *claim) {
	s.homes.note(grant)
	fence := Fence(grant.GetFence())
	if l := s.leases[grant.GetKey()]; l != nil && l.fence >= fence {
		if l.fence == fence && grant.Epoch >= l.epoch {
			moved := grant.Epoch > l.epoch || l.line == s.moving[limits.HomeOf(l.key)]
			l.epoch = grant.Epoch
			a.receive(l, moved)
			if grant.Recalled {
				l.recall()
			}
		}
		return
	} else if l != nil {
		l.drop()
	}

	if !s.wants(grant, asker) {
		s.refuse(grant)
		return
	}
	l := &Lease{session: s, key: strings.Clone(grant.Key), bundle: strings.Clone(grant.Bundle), fence: fence, epoch: grant.Epoch, pushed: grant.RequestId == 0, value: slices.Clip(grant.Value), version: grant.Version}
	if len(grant.Aliases) > 0 {
		l.noteAliases(grant.Aliases, grant.Version)
	}
	s.leases[l.key] = l
	delete(s.returned, l.key)
	l.enterBundle()
	if asker != nil {
		asker.hide(l)
	} else {
		s.emit(Granted, l)
	}
	if asker == nil || asker.key != l.key {
		// The cell would have answered a claim that it had in the queue.
		s.restartQueued(l.key)
	}
	// To join may reveal the lease, and its recalled mates must not leave without it.
	l.recallDue = grant.Recalled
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
	case s.homes.outdate(grant):
		return false
	}
	// An unknown lease that comes as recalled or repeated may be one that was just released or lost,
	// so it must never be believed.
	return grant.GetRequestId() == 0 && !grant.GetRecalled() && !grant.GetRepeated() && !s.fromFailedClaim(grant)
}

func (s *Session) revoked(ended *kestrelv1.Grant) {
	key, fence := ended.GetKey(), Fence(ended.GetFence())
	if ended.GetRequestId() != 0 {
		switch c := s.awaiting(key, ended.RequestId); {
		case c == nil:
		case ended.Deleted:
			c.refused = true
			c.conclude(failf(ErrNotFound, "%q was deleted", key))
		case c.unanswered():
			c.revoked = max(c.revoked, fence)
		default:
			c.restart()
		}
		return
	}
	// The stream shows no grant that has been revoked, so a claim's turn may have come and gone.
	s.restartQueued(key)
	if l := s.leases[key]; l != nil && l.fence == fence {
		l.drop()
		return
	}
	for _, c := range s.claims[key] {
		if c.unanswered() {
			c.revoked = max(c.revoked, fence)
		}
	}
}

func (s *Session) restartQueued(key string) {
	for _, c := range s.claims[key] {
		if c.line != nil {
			c.restart()
		}
	}
}

// homeMoving takes a home's leases off a cell's lifeline, whose confirmations no longer cover them.
func (s *Session) homeMoving(a *attachment, home string, epoch uint64) {
	line := s.moving[home]
	if line == nil {
		line = newLifeline(s)
		s.moving[home] = line
	}
	a.settleArrivals()
	line.admit(a.deadline)
	prefix := home + "/"
	for l := range a.each {
		if l.epoch < epoch && strings.HasPrefix(l.key, prefix) {
			l.join(line)
		}
	}
	for key, claims := range s.claims {
		for _, c := range claims {
			switch {
			case !strings.HasPrefix(key, prefix):
			case c.line == a.lifeline && c.epoch < epoch:
				c.queueOn(line)
			case c.unanswered():
				// Its answer may come from before the freeze, and would then join the wrong lifeline.
				c.frozenAt = max(c.frozenAt, epoch)
			}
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
	for l := range line.each {
		s.discard(l.key, l.fence, l.declined())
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

// refuse gives back some new grants of one bundle. One that a cancel is about to undo is left to that:
// a release would pass the record to this session's pool.
func (s *Session) refuse(grants ...*kestrelv1.Grant) {
	if slices.ContainsFunc(grants, s.homes.outdate) {
		// The home's present cell repeats them, if they are still the session's.
		return
	}
	// A move may have overtaken their originals. The cell then grants them again, so all must be named or none.
	overtaken := !s.closing && !slices.ContainsFunc(grants, func(grant *kestrelv1.Grant) bool {
		key := grant.GetKey()
		return !grant.GetRepeated() || grant.RequestId != 0 || Fence(grant.Fence) <= s.discarded[key] || s.fromFailedClaim(grant)
	})
	var unseen []fenced
	for _, grant := range grants {
		key, fence := strings.Clone(grant.GetKey()), Fence(grant.GetFence())
		switch _, undone := s.cancelling[grant.GetRequestId()]; {
		case fence <= s.discarded[key]:
		case undone:
			s.shun(key, fence)
		case overtaken:
			s.shun(key, fence)
			unseen = append(unseen, fenced{key, fence})
		default:
			s.discard(key, fence, s.controller.Declines)
		}
	}
	if len(unseen) > 0 {
		go s.releaseLot(unseen, returnTerms{unseen: true, declined: s.controller.Declines})
	}
}

// discard releases a grant that the controller does not hold, in case the cell thinks that it does.
func (s *Session) discard(key string, fence Fence, declined bool) {
	if s.shun(key, fence); !s.closing {
		go s.releaseLot([]fenced{{key, fence}}, returnTerms{declined: declined})
	}
}

// shun keeps a grant that comes again from being given back twice. No belief depends on how long that lasts:
// a cell that sends it again says so, and [homes] stops one that the home has left.
func (s *Session) shun(key string, fence Fence) {
	if fence >= s.returned[key] {
		delete(s.returned, key)
	}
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
}
