package liveness

import "time"

// deduct takes from a new timer the silence that its session has brought from another cell, so that a
// move gives a dead owner no new TTL. One that was only unheard there still has the grace to find its way.
func (v *Voter) deduct(t *timer, spent time.Duration) {
	by := min(spent, max(t.deadline-v.clock-grace, 0))
	t.deadline, t.believesUntil = t.deadline-by, t.believesUntil-by
}
