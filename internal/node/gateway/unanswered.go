package gateway

import (
	"slices"
	"strings"
	"time"

	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// The caller of an acquire without a request ID cannot cancel it. Its node tells the cell once the answer
// has surely left, and the cell withdraws the grant if the session is opened again before that.

const (
	// answerLeavesIn is how long an answer is given to leave the node before a renewal stands for it.
	answerLeavesIn = limits.RenewalPeriod / 4
	// withdrawalMargin is added to the TTL for clocks' drift, and for voters that have yet to apply a withdrawal.
	withdrawalMargin = 2 * time.Second
)

// answer is the grant of an unnumbered acquire, on its way to the caller.
type answer struct {
	*wire.Answered
	at time.Time
}

// confirmAnswers follows a renewal, which shows that the client has outlasted the answers before it.
func (s *session) confirmAnswers(now time.Time) {
	s.answers = slices.DeleteFunc(s.answers, func(a answer) bool {
		if now.Sub(a.at) < answerLeavesIn {
			return false
		}
		body := s.who.operation(0)
		body.Kind = &wire.Operation_Answered{Answered: a.Answered}
		s.insist(body, limits.HomeOf(a.Key))
		return true
	})
}

// cancelWithdrawn frees the records of withdrawn grants once the client cannot believe in them. No
// confirmation extends its deadline before it has read that they have ended.
func (s *session) cancelWithdrawn(l *link, result *wire.Result) {
	for _, grant := range result.Withdrawn {
		l.leastBarrier = max(l.leastBarrier, result.Barrier)
		key, acquire := strings.Clone(grant.Key), grant.Acquire
		if s.withdrawn[acquire] {
			continue
		}
		s.withdrawn[acquire] = true
		time.AfterFunc(time.Duration(max(s.controller.TtlMs, result.TtlMs))*time.Millisecond+withdrawalMargin, func() {
			s.mu.Lock()
			defer s.unlock()
			if delete(s.withdrawn, acquire); !s.closed {
				s.insist(cancellation(s.who, key, acquire^s.who.mask, 0), limits.HomeOf(key))
			}
		})
	}
}
