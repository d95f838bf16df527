package liveness

import "time"

// lateness is how far a voter has been running behind of late. A voter that is short of processor
// time reads renewals late, and on a shared machine their senders and relays are late too.
type lateness struct{ debt time.Duration }

func (l *lateness) pass(elapsed time.Duration) { l.debt = max(l.debt-elapsed/forgivenShare, 0) }

func (l *lateness) add(overdue time.Duration) {
	l.debt = min(l.debt+min(max(overdue-punctual, 0), maxStep), maxDebt)
}

// allowance is how much longer than its TTL a session may be silent.
func (l *lateness) allowance() time.Duration {
	return max(min((l.debt-slightDebt)*allowancePerDebt, maxAllowance), 0)
}
