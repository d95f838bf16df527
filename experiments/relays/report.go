package relays

import (
	"slices"
	"time"

	"example.com/kestrel/experiments/relays/wire"
	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/shared/limits"
)

// hold is how much of its TTL a session may have left when it is reported.
func (t *timer) hold() time.Duration { return min(mostHold, t.TTL/holdShare) }

// reportAt is the second of a session's two timers: its records can be on their way while the rest of the
// TTL runs out. They start sooner, and with less patience, if its region is silent too and has likely gone.
func (v *Voter) reportAt(t *timer) time.Duration {
	// The bound on a failover holds however late everyone is. A last renewal that was excused is as good as a proven one.
	most := limits.MaximumTTL
	if t.unproven && t.provenAt < t.deadline-t.TTL {
		most = mostUnproven
	}
	spare := max(min(limits.MaximumTTL-t.TTL, t.provenAt+most-t.deadline), 0)
	together := v.patienceWithRegion(t)
	if !t.unproven {
		// A TTL below the default ends belief sooner. The silences that a healthy fleet has are no shorter for that.
		together = max(together, limits.DefaultTTL-t.TTL)
	}
	together = min(together, spare)
	at := t.deadline + min(max(together, v.patienceWith(t)), spare) - t.hold()/2
	if t.region != nil {
		at = min(at, max(t.deadline, max(t.region.heardAt, t.region.witnessedAt)+t.TTL)+together-t.hold())
	}
	return at
}

// untilBound is how long it is until the bound on a failover ends a session, if blips have held up the voter's clock.
func (v *Voter) untilBound(t *timer) time.Duration {
	if t.blips == 0 {
		return Never
	}
	return max(t.provenAt+limits.MaximumTTL-t.blips-v.clock, t.believesUntil-v.now)
}

// untilReport is how long it is until the session is due to be reported.
func (v *Voter) untilReport(t *timer) time.Duration {
	left := v.reportAt(t) - v.clock
	if t.reported == t.Round {
		left = t.deadline - t.hold() - v.clock
	}
	left = min(left, v.untilBound(t)-t.hold())
	if t.Idle {
		// To end one that is heard, and holds and awaits nothing, frees no record. It would only attach again.
		left = max(left, t.distrustedAt+forgetAfter-v.now)
	}
	return max(left, v.untilProofIsDue(t))
}

func addSilent(report *wire.Silence, t *timer, left time.Duration) {
	report.Silent, report.SilentRounds = append(report.Silent, uint64(t.ID)), append(report.SilentRounds, t.Round)
	report.SilentLeftUs = append(report.SilentLeftUs, replica.Microseconds(left))
}

// Report returns what the leader should know, whether any of it is new, and how soon more may be.
// The voter is bound by the report from this moment, whether or not it is delivered.
func (v *Voter) Report() (report *wire.Silence, isNew bool, next time.Duration) {
	report, next = &wire.Silence{}, Never
	v.countSessions()
	for _, t := range v.order {
		switch left := v.untilReport(t); {
		case left <= 0:
			isNew, t.reported = isNew || t.reported != t.Round, t.Round
			addSilent(report, t, min(t.deadline-v.clock, v.untilBound(t)))
		case t.reported == t.Round, t.warned == t.Round && t.warnedOf != t.deadline:
			report.Heard, report.HeardRounds = append(report.Heard, uint64(t.ID)), append(report.HeardRounds, t.Round)
		default:
			next = min(next, left)
		}
	}
	return report, isNew, next
}

// Reported lists the sessions that the voter has reported in their present rounds, in the order of their IDs.
func (v *Voter) Reported() (sessions []uint64) {
	for _, t := range v.order {
		if t.reported == t.Round {
			sessions = append(sessions, uint64(t.ID))
		}
	}
	return sessions
}

// Warn returns reports, made well ahead of their time, of the silent sessions with long TTLs. They bind the voter
// like any other, and so still count after its restart, when it would have to start such a TTL again.
func (v *Voter) Warn() *wire.Silence {
	warning := &wire.Silence{}
	for _, t := range v.order {
		silence := v.clock - (t.deadline - t.TTL)
		// A warning runs out in real time, so it must be kept up even if the voter's clock has since gone back.
		stands := t.warned == t.Round && t.warnedOf == t.deadline
		if t.TTL <= LongTTL || t.Idle || t.sequence == 0 || silence < warnAfter && !stands || t.reported == t.Round {
			continue
		}
		t.warned, t.warnedOf = t.Round, t.deadline
		addSilent(warning, t, max(v.untilReport(t)+t.hold(), t.believesUntil-v.now))
	}
	return warning
}

// MayHaveWarned reports whether an earlier run of the voter may have left warnings that are worth keeping.
func (v *Voter) MayHaveWarned() bool {
	return slices.ContainsFunc(v.order, func(t *timer) bool { return t.TTL > LongTTL && !t.Idle })
}

// Bind takes an earlier run of the voter to have reported every session in its present round. The voter
// asks for a new round only for those that it hears, so the others' reports stand.
func (v *Voter) Bind() {
	for _, t := range v.order {
		if t.warned, t.warnedOf = t.Round, t.deadline; t.sequence > 0 {
			t.warnedOf = longAgo
		}
	}
}
