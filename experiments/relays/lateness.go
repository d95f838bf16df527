package relays

import "time"

// lateness is how far a voter has been running behind of late. A voter that is short of processor
// time reads renewals late, and on a shared machine their senders and relays are late too.
type lateness struct {
	debt time.Duration
	// punctualFor is the time since it was last late.
	punctualFor time.Duration
}

func (l *lateness) pass(elapsed time.Duration) {
	l.debt, l.punctualFor = max(l.debt-elapsed/forgivenShare, 0), l.punctualFor+elapsed
}

func (l *lateness) add(overdue time.Duration) {
	if overdue > punctual {
		l.punctualFor = 0
	}
	l.debt = min(l.debt+min(max(overdue-punctual, 0), maxStep), maxDebt)
}

// lasts reports whether the voter is still behind. Debt alone would outlast its cause by many seconds.
func (l *lateness) lasts() bool { return l.allowance() > 0 && l.punctualFor < recoveredAfter }

// allowance is how much longer than its TTL a session may be silent.
func (l *lateness) allowance() time.Duration {
	return max(min((l.debt-slightDebt)*allowancePerDebt, maxAllowance), 0)
}
