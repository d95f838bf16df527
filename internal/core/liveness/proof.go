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

// countSessions takes each region's census.
func (v *Voter) countSessions() {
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
		t.unproven, t.slow, t.trusted = false, false, true
		t.prove(v.clock)
	} else if renewal.sequence > t.sequence {
		t.unproven, t.slow = true, renewal.slow
		if t.trusted = v.excuses(t) && !v.mayBeStale(t); t.trusted {
			t.prove(v.clock)
		}
	}
	if t.unproven || v.now-t.heardAt > max(directAfter, t.TTL/2) {
		t.shakyAt = v.now
	}
}

// excuses reports whether a session's want of proof is the fleet's fault and not its own. Heirs would then
// do no better, and each failover is more work.
//
// A slow session exchanges messages with the cell, so no bound is at stake: it is replaced only while lateness
// is rare. One that is cut off must be replaced in time, unless a crowd of others is too and most are late.
func (v *Voter) excuses(t *timer) bool {
	others, starved := v.elsewhere(t.region), v.lateness.allowance() > 0
	if t.slow {
		return starved || others.late > 0 && others.late*commonShare >= others.named
	}
	late := others.late
	if starved {
		late = max(late, others.unproven)
	}
	return others.unproven >= leastCrowd && 2*late > others.named
}

// distrusts reports whether a renewal would keep a session for too long after its last proven one.
func (v *Voter) distrusts(t *timer) bool {
	unproven := v.clock - t.provenAt
	life := min(unprovenLife+max(v.lateness.allowance(), v.patienceWith(t)), mostUnproven, limits.MaximumTTL-t.blips)
	return unproven > 0 && unproven+t.TTL > life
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
