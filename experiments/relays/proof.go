package relays

import (
	"time"

	"example.com/kestrel/internal/shared/limits"
)

// census counts sessions.
type census struct {
	named int
	// late are heard and unproven, or have lately been later than usual. slow leaves out those that are only cut off.
	late, slow int
}

// countSessions takes each region's census, and finds the sessions that have done well for longest.
func (v *Voter) countSessions() {
	reachedSince := v.clock
	v.provenSince = Never
	for _, r := range v.regions {
		r.census = census{}
	}
	for _, t := range v.order {
		if t.region == nil {
			continue
		}
		c, heard := &t.region.census, v.now-max(t.heardAt, t.distrustedAt) < forgetAfter
		stumbled := v.now-t.lateAt < mostSilence
		if c.named++; stumbled || heard && t.unproven {
			c.late++
		}
		if stumbled || heard && t.slow {
			c.slow++
		}
		if heard && t.reaches() {
			reachedSince = min(reachedSince, t.reachedSince)
		}
		if heard && t.trusted && !t.unproven {
			v.provenSince = min(v.provenSince, t.provenSince)
		}
	}
	if v.CellStarved() {
		// A starved cell that nobody reaches is no better than one without a leader.
		v.unservedAt = max(v.unservedAt, v.now-(v.clock-reachedSince))
	}
}

// elsewhere is the census of all regions but one, which may just have bad links and is no excuse for itself.
func (v *Voter) elsewhere(besides *region) (sum census) {
	for _, r := range v.regions {
		if r != besides {
			sum = census{sum.named + r.named, sum.late + r.late, sum.slow + r.slow}
		}
	}
	return sum
}

// reaches reports whether the session's newest renewal says that it gets answers and writes through, in time or not.
func (t *timer) reaches() bool { return t.slow || t.trusted && !t.unproven }

func (t *timer) prove(at time.Duration) {
	t.provenAt, t.owesProofSince, t.blips = max(t.provenAt, at), max(t.owesProofSince, at), 0
}

// weigh notes what a renewal shows of its session's way to the cell.
func (v *Voter) weigh(t *timer, renewal row) {
	if renewal.sequence > t.sequence && v.now-max(t.heardAt, t.distrustedAt) >= forgetAfter {
		t.returnedAt = v.now
	}
	if !t.reaches() {
		t.reachedSince = v.clock
	}
	if !renewal.weak && renewal.sequence >= t.sequence && !v.mayBeStale(t) {
		if t.unproven || !t.trusted {
			t.provenSince = v.clock
		}
		t.unproven, t.slow, t.trusted, t.newUntil = false, false, true, longAgo
		if t.TTL > LongTTL && t.sequence > 0 && v.now-t.returnedAt < staleFor {
			// Its own TTL has room for a renewal from before a fault, and the time for a proof has not.
			t.provenAt = max(t.provenAt, v.clock)
		} else {
			t.prove(v.clock)
		}
	} else if renewal.sequence > t.sequence {
		if t.unproven, t.slow = true, renewal.slow; !renewal.weak {
			t.staleAt = v.now
		}
		until := v.excusedUntil(t)
		if t.trusted = until != longAgo; until > t.provenAt || until == v.clock {
			t.prove(until)
		}
	}
	if t.unproven || v.now-t.heardAt > max(directAfter, t.TTL/2) {
		t.shakyAt = v.now
	}
}

// excusedUntil is the time up to which a session's want of proof is the fleet's fault and not its own, or longAgo.
//
// A slow session still reaches the cell, so no promise hurries its end. It is kept while the cell is overloaded, and
// while lateness is common and no other session stays proven. One that is cut off must go in time for the bound on
// a failover. So a voter that is starved itself takes its renewals only while the cell serves nobody.
func (v *Voter) excusedUntil(t *timer) time.Duration {
	others, starved := v.elsewhere(t.region), v.CellStarved()
	switch {
	case t.TTL > LongTTL && !t.Idle, v.mayBeStale(t):
		// A long TTL takes all the time that a failover has, and at first its cut way passes for a slow one.
		return longAgo
	case !t.slow && v.Starved():
		return max(v.clock-(v.now-v.unservedAt), longAgo)
	case !t.slow, !starved && (others.slow == 0 || others.slow*commonShare < others.named):
		return longAgo
	case t.Idle, starved && others.late >= leastCrowd && others.late*commonShare >= others.named:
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
	return v.mayBeStale(t) || v.unknown(t) && !t.trusted || unproven > 0 && unproven+t.TTL > min(life, limits.MaximumTTL-t.blips)
}

// untilProofIsDue is how long a session that is heard, and not believed, still has to prove itself. Its TTL ends
// its belief, and is a limit on silence. To end the session can wait for as long as the bound on a failover allows.
func (v *Voter) untilProofIsDue(t *timer) time.Duration {
	unproven := v.clock - t.owesProofSince + t.blips
	// A silence needs no time to be noticed, which leaves some for the way to recover after it.
	overtime := max(limits.MaximumTTL, t.TTL+mostOvertime) - unproven
	left := longAgo
	if t.staleAt > t.heardAt {
		// A proof that was too soon after a silence to be believed still ended that silence, and another may follow it.
		if overtime = limits.MaximumTTL + mostOvertime - unproven; t.staleAt >= t.distrustedAt {
			left = min(t.staleAt+t.TTL-t.hold()-v.now, overtime)
		}
	}
	if v.now-t.distrustedAt >= forgetAfter+v.lateness.allowance() {
		return left
	}
	if t.TTL > LongTTL && !t.failedAtGrant() {
		// Its site calls it unproven at the first doubt, in time for the longest TTL.
		left = max(left, limits.MaximumTTL-t.hold()-unproven-t.untried())
	}
	return max(left, v.untilSettled(t, unproven), min(t.returnedAt+settleFor-v.now, overtime))
}

// untilSettled is how long a want of a leader still excuses a session. Nobody can prove anything while the cell serves
// nobody, and no heir could take over. But brief spells, through which another session stays proven, do not add up.
func (v *Voter) untilSettled(t *timer, unproven time.Duration) time.Duration {
	wait := settleFor
	if v.CellStarved() {
		wait = mostUnproven
	}
	left := v.unservedAt + wait - v.now
	if v.provenSince <= t.owesProofSince {
		left = min(left, max(v.outageAt+wait-v.now, mostUnproven-t.hold()-unproven))
	}
	return left
}

// failedAtGrant reports whether the session's proofs ended as soon as it could have found that a grant did not reach it.
// A failover is then under way, and has spent the time that a long TTL has to spare.
func (t *timer) failedAtGrant() bool { return t.owesProofSince < t.grantedAt+grantTriedAfter }

// untried is for how long after a home's arrival the session was proven, if that may only be because none of its writes had yet tried the new way.
func (t *timer) untried() time.Duration {
	if proven := t.owesProofSince - t.homeCameAt; proven < grace {
		return max(proven, 0)
	}
	return 0
}

// overtaken reports whether a renewal has come behind later ones that were not believed: by seconds, or at all while
// those may be stale. It proves nothing about the present, and would take a long TTL past the bound on a failover.
func (t *timer) overtaken(renewal row) bool {
	leeway := uint64(forgetAfter / period)
	if t.staleAt > t.heardAt {
		leeway = 0
	}
	return t.TTL > LongTTL && renewal.sequence >= t.sequence && t.latest-renewal.sequence > leeway
}

// mayBeStale reports whether a proven renewal may be from before a fault that has delayed it, and would
// take a long TTL past the bound on a failover. Such renewals stop being proven sooner than staleFor.
// The fault may be a pause of the cell, with renewals waiting in its sockets, so this goes by real time.
func (v *Voter) mayBeStale(t *timer) bool {
	takenAt := t.believesUntil - t.TTL
	delay := v.now - takenAt
	if t.sequence == 0 {
		// A first renewal may take its time to find the way, so only what the voter's clock has missed counts.
		delay -= v.clock - (t.deadline - t.TTL)
	}
	if t.TTL <= LongTTL || delay+limits.MaximumTTL < latestDeadline || delay+directAfter+t.TTL < limits.MaximumTTL+mostOvertime {
		return false
	}
	if t.returnedAt <= takenAt {
		t.returnedAt = v.now
	}
	return v.now-t.returnedAt < staleFor
}
