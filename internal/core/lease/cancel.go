package lease

import (
	"slices"

	"example.com/kestrel/internal/wire"
)

// cancel stops an acquire that has yet to arrive, ends one that waits, and rejects the grants of one that has had its turn.
func (s *State) cancel(operation *wire.Operation, h *home, cancel *wire.Cancel) *wire.Result {
	id := SessionID(operation.Session)
	if cancel.Acquire == 0 && cancel.Fence != 0 {
		return s.endWithdrawn(id, cancel)
	}
	if s.has(fullCancels) {
		s.void(h, id, operation.Identity, cancel)
	} else {
		s.keepReceipt(cancel.Acquire, cancelledIn(h))
	}
	r, cancelled := s.records.find(cancel.Key), claim{s.sessions[id], cancel.Acquire}
	mine := func(w waiter) bool { return w.claim == cancelled }
	result := &wire.Result{Late: s.has(fullCancels) && (r == nil || !slices.ContainsFunc(r.queue, mine))}
	if cancel.Acquire == 0 {
		return result
	}
	if r != nil {
		s.dequeue(r, mine)
	}
	undo := s.rejectAcquire
	if !s.has(provisionalGrants) {
		undo = s.undoAcquire070
	}
	if !undo(h, r, id, cancel.Acquire) {
		result.ReturnedFence = s.returnedTo(id, r)
	}
	return result
}

// returnedTo is the fence under which a record has been pushed to a session and recalled, or zero. Say that acquire 1 is
// granted unheard, and its attachment expires. The record fails back under fence 9, and the cancel of 1 recalls that.
// The push can reach the client after the cancel's answer, which must therefore name it. So must that of a repeated cancel.
func (s *State) returnedTo(id SessionID, r *record) uint64 {
	if !s.has(returnedFences) || r == nil || !r.held() || r.owner.id != id {
		return 0
	}
	if r.owner.acquire != 0 || !r.recalled {
		return 0
	}
	return uint64(r.fence)
}
