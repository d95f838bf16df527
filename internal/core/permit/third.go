package permit

import (
	"slices"
	"time"

	"example.com/kestrel/internal/shared/limits"
)

// spares reports whether a sponsor need not answer some sessions' renewals. Two answers confirm a renewal, so the
// third only wakes the node. It is asked for once in a touchGap, and when one of the others has missed a period.
// All answer if datagrams get lost, or if a support has changed, so that permits may not name it yet.
//
// Sponsors are 1, 80 and 100 ms away, and the second dies after answering the renewal of 0 ms. That of 200 ms gets one
// answer. That of 400 ms asks all, and is confirmed at 500 ms. Only a TTL as long as the default has such time to spare.
func (h *Holder) spares(now time.Duration, l *lane, due []*session) bool {
	if now < h.askAllUntil || now-min(l.lastAskedAt, l.askedAt) >= touchGap-period/2 {
		return false
	}
	for _, s := range due {
		if s.ttl < limits.DefaultTTL || slices.ContainsFunc(s.panels, func(p *panel) bool { return p.needs(now, l) }) {
			return false
		}
	}
	return true
}

// needs reports whether a lane's answer could confirm a renewal. While both others are silent, the third's could not.
func (p *panel) needs(now time.Duration, l *lane) bool {
	if p.third != l {
		return slices.ContainsFunc(p.backings[:], func(b *backing) bool { return b.lane == l })
	}
	oneAnswers := slices.ContainsFunc(p.backings[:], func(b *backing) bool { return b.echoed > p.echoed })
	return oneAnswers && now-p.echoedAt > period+gather
}
