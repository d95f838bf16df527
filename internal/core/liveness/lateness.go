package liveness

import (
	"time"

	"example.com/kestrel/internal/shared/patience"
)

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

// region is what a voter has heard from the sites and relays of one region.
type region struct {
	// heardAt is the time of its last digest, on the voter's clock.
	heardAt time.Duration
	// One patience is for single sessions, and the other for all falling silent at once.
	sessions, whole patience.Patience
}

// learn takes a session's silence that has ended, and was so much longer than is usual for it. One is
// enough to be patient with the next session. It takes many to be so with a region, whose failover matters most.
func (r *region) learn(excess time.Duration) {
	if excess < mostSilence {
		r.sessions.Raise(min(sessionFactor*(excess-sessionSlack), mostSilence))
		r.whole.Add(excess-regionSlack, mostRegionPatience)
	}
}

// region returns a region by name. There are no more of them than the topology has had.
func (v *Voter) region(name string) *region {
	if v.regions[name] == nil {
		v.regions[name] = &region{heardAt: longAgo}
	}
	return v.regions[name]
}

// patienceWith is how much longer than its TTL a session may be silent, because others' silences have
// ended. A region whose renewals are unproven may just have bad links, so it is no excuse for itself.
func (v *Voter) patienceWith(t *timer) (extra time.Duration) {
	for _, r := range v.regions {
		if r != t.region || !t.unproven {
			extra = max(extra, r.sessions.Extra())
		}
	}
	return max(min(extra, mostSilence-t.TTL), 0)
}

// patienceWithRegion is how much longer than its TTL a session may be silent even if its whole region is.
func (v *Voter) patienceWithRegion(t *timer) time.Duration {
	extra := time.Duration(0)
	if t.Idle {
		extra = mostSilence
	} else if t.region != nil {
		extra = t.region.whole.Extra()
	}
	return max(min(extra, mostSilence-t.TTL), v.lateness.allowance())
}
