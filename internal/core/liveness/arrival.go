package liveness

import "time"

// deduct takes from a timer the silence that its session has brought with a moving home, so that a
// move gives a dead owner no new TTL. One that was only unheard there still has the grace to find its way,
// and any keeps the time that it was owed before.
func (v *Voter) deduct(t *timer, spent time.Duration, owed *timer) {
	by := min(spent, max(t.deadline-v.clock-grace, 0))
	t.deadline, t.believesUntil = max(t.deadline-by, owed.deadline), max(t.believesUntil-by, owed.believesUntil)
}
