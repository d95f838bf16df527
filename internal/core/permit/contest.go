package permit

import (
	"slices"
	"time"

	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/wire"
)

// contest is a node's word that a touch is on its way. One that follows the loss of its sponsors has under 0.5 s to come
// before their withdrawals, which is too little to find another leader, or another way to it. So all voters are told of it.
type contest struct {
	holder, number uint64
	until          time.Duration
}

// Contest has the replica wait for a touch, for as long as a trial lasts. No session is kept beyond its permits for that.
func (r *Register) Contest(touch *wire.Touch) {
	for _, part := range touch.Sessions {
		if e := r.entries[lease.SessionID(part.Session)]; e != nil && part.Contests {
			e.contest = contest{touch.Holder, touch.Number, r.now + min(milliseconds(part.LastsMs), trialTime)}
		}
	}
}

// contested reports whether that touch is still awaited.
func (e *entry) contested(now time.Duration) bool {
	came := func(s sending) bool { return s.holder == e.contest.holder && s.number >= e.contest.number }
	return now < e.contest.until && !slices.ContainsFunc(e.sendings, came)
}
