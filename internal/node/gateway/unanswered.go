package gateway

import (
	"context"
	"strings"
	"time"

	"example.com/kestrel/internal/core/permit"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// The caller of an acquire without a request ID cannot cancel it. Its node tells the cell once the answer
// has surely left, and the cell withdraws the grant if the session is opened again before that.

const (
	// answerLeavesIn is how long an answer is given to leave the node before a renewal stands for it.
	answerLeavesIn = limits.RenewalPeriod / 4
)

// answer is the grant of an unnumbered acquire, on its way to the caller.
type answer struct {
	*wire.Answered
	at time.Time
}

type leaseName struct {
	key   string
	fence uint64
}

// confirmAnswers follows a renewal, which shows that the client has outlasted the answers before it. It
// returns a channel for each, which is closed once its cell has had the first try.
func (s *session) confirmAnswers(now time.Time) (tried []chan struct{}) {
	for _, a := range s.answers {
		done := make(chan struct{})
		tried = append(tried, done)
		time.AfterFunc(answerLeavesIn-now.Sub(a.at), func() {
			s.mu.Lock()
			defer s.unlock()
			body := s.who.operation()
			body.Kind = &wire.Operation_Answered{Answered: a.Answered}
			s.insistThen(body, limits.HomeOf(a.Key), func() { close(done) })
		})
	}
	s.answers = nil
	return tried
}

// awaitAnswers keeps the answer to a Renew until the cells know what it has confirmed, so that its caller
// may open the session elsewhere. The renewal itself has left, and the next must not be held up for long.
func (s *session) awaitAnswers(ctx context.Context, tried []chan struct{}) {
	if len(tried) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, time.Duration(s.controller.TtlMs)*time.Millisecond/4)
	defer cancel()
	for _, done := range tried {
		select {
		case <-done:
		case <-ctx.Done():
		}
	}
}

// cancelWithdrawn frees the records of withdrawn grants once the client cannot believe in them. No
// confirmation extends its deadline before it has read that they have ended.
func (s *session) cancelWithdrawn(l *link, result *wire.Result) {
	for _, grant := range result.Withdrawn {
		l.leastBarrier = max(l.leastBarrier, result.Barrier)
		name, acquire := leaseName{strings.Clone(grant.Key), grant.Fence}, grant.Acquire
		if s.withdrawn[name] {
			continue
		}
		s.withdrawn[name] = true
		time.AfterFunc(permit.Longest, func() {
			s.mu.Lock()
			defer s.unlock()
			if delete(s.withdrawn, name); !s.closed {
				body := cancellation(s.who, name.key, acquire^s.who.mask, 0)
				body.GetCancel().Fence = name.fence
				s.insist(body, limits.HomeOf(name.key))
			}
		})
	}
}
