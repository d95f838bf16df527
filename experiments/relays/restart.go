package relays

import (
	"time"

	"example.com/kestrel/experiments/relays/wire"
	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/shared/limits"
)

// unknown reports whether a session with a long TTL predates the voter, which has taken no renewal of it.
// It may have been cut off for a while, so only a proof moves its deadline or voids an earlier run's warning.
func (v *Voter) unknown(t *timer) bool {
	return t.TTL > LongTTL && t.sequence == 0 && t.Attachment <= v.known
}

// Learn takes another voter's warnings, for the sessions of which this one knows nothing. They keep the TTL
// for which an earlier run may have vouched, but a restart gives them no more time than that to prove themselves.
func (v *Voter) Learn(warning *wire.Silence) {
	for i, id := range warning.Silent[:min(len(warning.Silent), len(warning.SilentRounds), len(warning.SilentLeftUs))] {
		t := v.timers[lease.SessionID(id)]
		if t == nil || t.Round != warning.SilentRounds[i] || !v.unknown(t) || t.adoption != nil {
			continue
		}
		left := time.Duration(min(warning.SilentLeftUs[i], uint64(limits.MaximumTTL.Microseconds()))) * time.Microsecond
		last := v.after(left).later(t.ungraced).earlier(ends{t.deadline, t.believesUntil})
		if t.warnedOf == t.deadline {
			t.warnedOf = last.clock
		}
		t.deadline, t.believesUntil = last.clock, last.actual
		t.provenAt, t.owesProofSince = min(t.provenAt, last.clock-t.TTL), min(t.owesProofSince, v.clock+left-limits.MaximumTTL)
	}
}
