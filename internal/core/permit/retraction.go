package permit

import (
	"slices"
	"time"

	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/wire"
)

// Two withdrawals should tell of one silence. Say that sponsor a misses a session from 0 to 2 s, and b from 2 s on. Until
// a touch names a's new support, the permit has lost two, though two sponsors have heard the session throughout.
// So a retracts its withdrawal at 2 s. It still never answers under that number, and a cell may always ignore a withdrawal.
//
// If the session then falls silent, a withdraws the old number again with the new, since the permit may name either.
// It also retracts them together.

// mostFormers keeps three sponsors' notices within mostNotices.
const mostFormers = 3

type former struct {
	number      uint64
	retractedAt time.Duration
}

// retract takes back a withdrawal, when its session gets the next support.
func (s *Sponsor) retract(now time.Duration, old, next *support) {
	if old.cells == nil {
		return
	}
	next.formers = append(next.formers, old.formers[max(len(old.formers)+1-mostFormers, 0):]...)
	next.formers = append(next.formers, former{old.number, now})
	old.notices = repeats + reminders
	s.mistaken = append(s.mistaken, old)
	s.dueAt = min(s.dueAt, now+noticeGap)
}

// withFormers adds to some withdrawn supports those before them that a permit may still name.
func withFormers(now time.Duration, withdrawn []*support) []*support {
	all := slices.Clip(withdrawn)
	for _, each := range withdrawn {
		for _, before := range each.formers {
			if now-before.retractedAt < Longest {
				again := *each
				again.number = before.number
				all = append(all, &again)
			}
		}
	}
	return all
}

func encodeRetraction(supports []*support) *wire.Withdrawal {
	retraction := &wire.Withdrawal{Retracted: true, LeftUs: make([]uint32, len(supports))}
	for _, each := range supports {
		retraction.Sessions = append(retraction.Sessions, each.session)
		retraction.Supports = append(retraction.Supports, each.number)
	}
	return retraction
}

// forget drops the notices that a sponsor has retracted.
func (r *Register) forget(retraction *wire.Withdrawal) {
	for i, session := range retraction.Sessions {
		if e := r.entries[lease.SessionID(session)]; e != nil {
			e.notices = slices.DeleteFunc(e.notices, func(n notice) bool { return n.support == retraction.Supports[i] })
		}
	}
}

// sharesSilence reports whether two of the permit's supports were still withdrawn when the last withdrawal's silence began.
// If not, a retraction may have been lost, unless the node has since named that support again. One sponsor may give several.
func (e *entry) sharesSilence(last notice) bool {
	return Never != e.second(e.newestNamed(), func(n notice) time.Duration {
		if n.withdrawn && (n.support == last.support || n.toldAt >= last.until-e.ttl || e.touchedAt > n.at+touchGap) {
			return n.at
		}
		return Never
	})
}
