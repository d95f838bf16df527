package liveness

import (
	"time"

	"example.com/kestrel/internal/core/lease"
)

// ends is a timer's deadline on the voter's clock, and in real time.
type ends struct{ clock, actual time.Duration }

// adoption is what a moving home has given a session's timer.
type adoption struct {
	allowed time.Duration
	// least is what the session was owed before, or the grace to find its way if it was only unheard in the old cell.
	least ends
	// sequence is that of the session's last renewal before.
	sequence uint64
}

// deduct takes from a timer the silence that its session has brought with a moving home, so that a move
// gives a dead owner no new TTL. The cell may learn of more silence later. It follows each update of the
// timer, before which that had the deadlines that are owed.
func (v *Voter) deduct(t *timer, session lease.Session, owed ends) {
	// If the timer has missed an earlier arrival or the attachment, that is owed its whole TTL.
	if session.AdoptedAt > session.SpentSince && session.SpentSince == max(t.Attachment, t.AdoptedAt) {
		t.adoption = &adoption{t.deadline - v.clock, ends{max(owed.clock, v.clock+grace), max(owed.actual, v.now+grace)}, t.sequence}
	}
	if a := t.adoption; a != nil && a.sequence == t.sequence && session.Spent > 0 {
		left := a.allowed - session.Spent
		t.deadline, t.believesUntil = min(t.deadline, max(v.clock+left, a.least.clock)), min(t.believesUntil, max(v.now+left, a.least.actual))
	}
}
