package liveness

import (
	"time"

	"example.com/kestrel/internal/shared/limits"
)

// census counts sessions.
type census struct {
	named int
	// unproven are still heard.
	unproven int
	// late are slow, or have lately been later than usual.
	late int
}

// countSessions takes each region's census, and finds the session that has been proven for longest.
func (v *Voter) countSessions() {
	v.provenSince = Never
	for _, r := range v.regions {
		r.census = census{}
	}
	for _, t := range v.order {
		if t.region == nil {
			continue
		}
		c, heard := &t.region.census, v.now-max(t.heardAt, t.distrustedAt) < forgetAfter
		if c.named++; heard && t.slow || v.now-t.lateAt < mostSilence {
			c.late++
		}
		if heard && t.unproven {
			c.unproven++
		} else if heard && t.trusted {
			v.provenSince = min(v.provenSince, t.provenSince)
		}
	}
}

// elsewhere is the census of all regions but one, which may just have bad links and is no excuse for itself.
func (v *Voter) elsewhere(besides *region) (sum census) {
	for _, r := range v.regions {
		if r != besides {
			sum = census{sum.named + r.named, sum.unproven + r.unproven, sum.late + r.late}
		}
	}
	return sum
}

func (t *timer) prove(at time.Duration) { t.provenAt, t.blips = max(t.provenAt, at), 0 }

// weigh notes what a renewal shows of its session's way to the cell.
func (v *Voter) weigh(t *timer, renewal row) {
	if !renewal.weak && renewal.sequence >= t.sequence && !v.mayBeStale(t) {
		if t.unproven || !t.trusted {
			t.provenSince = v.clock
		}
		t.unproven, t.slow, t.trusted = false, false, true
		t.prove(v.clock)
	} else if renewal.sequence > t.sequence {
		t.unproven, t.slow = true, renewal.slow
		until := v.excusedUntil(t)
		if t.trusted = until != longAgo; until > t.provenAt {
			t.prove(until)
		}
	}
	if t.unproven || v.now-t.heardAt > max(directAfter, t.TTL/2) {
		t.shakyAt = v.now
	}
}

// excusedUntil is the time up to which a session's want of proof is the fleet's fault and not its own, or longAgo.
//
// While lateness is common, a slow session's time runs only as long as some other stays proven: until then
// no heir would do better. One that is cut off is excused only by a starved voter, along with most others.
func (v *Voter) excusedUntil(t *timer) time.Duration {
	others, starved := v.elsewhere(t.region), v.lateness.allowance() > 0
	common := starved || others.late > 0 && others.late*commonShare >= others.named
	switch {
	case t.TTL > LongTTL && !t.Idle, v.mayBeStale(t):
		// A long TTL takes all the time that a failover has, and at first its cut way passes for a slow one.
		return longAgo
	case starved && others.unproven >= leastCrowd && 2*others.unproven > others.named:
		return v.clock
	case !t.slow || !common:
		return longAgo
	case t.Idle:
		return v.clock
	}
	return min(v.clock, v.provenSince)
}

// distrusts reports whether a renewal would keep a session for too long after its last proven one.
func (v *Voter) distrusts(t *timer) bool {
	unproven := v.clock - t.provenAt
	life := mostUnproven
	if !t.trusted {
		life = min(life, unprovenLife+max(v.lateness.allowance(), v.patienceWith(t)))
	}
	return unproven > 0 && unproven+t.TTL > min(life, limits.MaximumTTL-t.blips)
}

// mayBeStale reports whether a proven renewal may be from before a fault that has delayed it, and would
// take a long TTL past the bound on a failover. Such renewals stop being proven sooner than staleFor.
func (v *Voter) mayBeStale(t *timer) bool {
	takenAt := t.deadline - t.TTL
	if t.sequence == 0 || v.clock+t.TTL-takenAt < latestDeadline || v.clock > t.deadline {
		return false
	}
	if t.returnedAt <= takenAt {
		t.returnedAt = v.clock
	}
	return v.clock-t.returnedAt < staleFor
}
