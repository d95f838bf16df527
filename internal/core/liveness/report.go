package liveness

import (
	"time"

	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// hold is how much of its TTL a session may have left when it is reported.
func (t *timer) hold() time.Duration { return min(mostHold, t.TTL/holdShare) }

// reportAt is the second of a session's two timers: its records can be on their way while the rest of the
// TTL runs out. They start sooner, and with less patience, if its region is silent too and has likely gone.
func (v *Voter) reportAt(t *timer) time.Duration {
	// The bound on a failover holds however late everyone is.
	most := limits.MaximumTTL
	if t.unproven {
		most = mostUnproven
	}
	spare := max(min(limits.MaximumTTL-t.TTL, t.provenAt+most-t.deadline), 0)
	together := min(v.patienceWithRegion(t), spare)
	at := t.deadline + min(max(together, v.patienceWith(t)), spare) - t.hold()/2
	if t.region != nil {
		at = min(at, max(t.deadline, t.region.heardAt+t.TTL)+together-t.hold())
	}
	return at
}

// Report returns what the leader should know, whether any of it is new, and how soon more may be.
// The voter is bound by the report from this moment, whether or not it is delivered.
func (v *Voter) Report() (report *wire.Silence, isNew bool, next time.Duration) {
	report, next = &wire.Silence{}, Never
	v.countSessions()
	for _, t := range v.order {
		left := v.reportAt(t) - v.clock
		if t.reported == t.Round {
			left = t.deadline - t.hold() - v.clock
		}
		if v.now-t.distrustedAt < directAfter {
			left = max(left, v.leaderlessAt+settleFor-v.now)
		}
		switch {
		case left <= 0:
			isNew, t.reported = isNew || t.reported != t.Round, t.Round
			report.Silent, report.SilentRounds = append(report.Silent, uint64(t.ID)), append(report.SilentRounds, t.Round)
			report.SilentLeftUs = append(report.SilentLeftUs, replica.Microseconds(t.deadline-v.clock))
		case t.reported == t.Round:
			report.Heard, report.HeardRounds = append(report.Heard, uint64(t.ID)), append(report.HeardRounds, t.Round)
		default:
			next = min(next, left)
		}
	}
	return report, isNew, next
}
