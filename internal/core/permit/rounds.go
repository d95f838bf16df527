package permit

import "time"

// A node sends the same renewals to all its sponsors at once, under one number: their round. The nearest sponsor dates that
// best. So two withdrawals that name one round are both over when the earlier is.
//
// The last round leaves at 0 ms. A sponsor beside the node and the leader has it at once, and says that belief ends at 1,700 ms.
// One that is 40 ms away has it at 40 ms, and its withdrawal takes 40 more, so it says 1,780 ms. The heirs may act at 1,700.

// Each run of a node counts its rounds from a random number. Those that are within roundsApart are one run's.
const roundsApart = 1 << 10

// lastRound is the round in which a support last heard its session.
type lastRound struct {
	number uint64
	ttl    time.Duration
	// Any answer that may outlast that round's is believed until othersEnd at most.
	othersEnd time.Duration
}

// take is given the support's deadline from before the round. One that was overtaken, or comes through another node or
// with another TTL, says nothing of the renewals before it.
func (r *lastRound) take(number uint64, ttl, deadline time.Duration) {
	if number-r.number > roundsApart || ttl != r.ttl {
		r.othersEnd = max(r.othersEnd, deadline)
	}
	r.number = number
	r.ttl = ttl
}

// sole returns the round's number if no belief can outlast it any more, or else zero.
func (r *lastRound) sole(now time.Duration) uint64 {
	if now < r.othersEnd {
		return 0
	}
	return r.number
}

// dateRound gives all withdrawals that name a round the earliest end that any of them has.
func (e *entry) dateRound(round uint64) {
	if round == 0 {
		return
	}
	ends := Never
	for _, n := range e.notices {
		if n.round == round {
			ends = min(ends, n.beliefEnds)
		}
	}
	for i, n := range e.notices {
		if n.round == round {
			// Its sponsor may have named the round only since other beliefs had just ended.
			e.notices[i].beliefEnds = max(ends, n.at)
		}
	}
}

// disbelievedAt is when belief on a permit ends for want of supports, or Never.
func (e *entry) disbelievedAt(permit saved) time.Duration {
	return e.second(permit, func(n notice) time.Duration {
		if n.withdrawn {
			return n.beliefEnds
		}
		return Never
	})
}
