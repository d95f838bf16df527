package stream

import "time"

// arrears is for how long a group has had operations and its leader has settled none, however often they came anew.
type arrears struct {
	fruitlessSince, waitedAt time.Time
	// strandedAt is when a home's requests were first seen to wait while the group had no leader.
	strandedAt time.Time
}

// wait notes that operations wait.
func (a *arrears) wait(now time.Time) {
	if a.fruitlessSince.IsZero() || now.Sub(a.waitedAt) > idleAfter {
		a.fruitlessSince = now
	}
	a.waitedAt = now
}

// settle notes that the leader has dealt with some operations.
func (a *arrears) settle() { a.fruitlessSince = time.Time{} }
