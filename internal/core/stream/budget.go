package stream

import "time"

const (
	// The most credit keeps the quorum's round trip full at pipelineRate, in weight a second, and is
	// no less than smallestPipeline. It may shrink to one part in leastShare of that.
	pipelineRate     = 128 << 20
	smallestPipeline = 4 << 20
	leastShare       = 8
	// Hungry streams' frames may take half a round trip and queueSlack longer than the round trip.
	queueSlack = 15 * time.Millisecond
)

// Budget is how much a leader lets all streams together have in flight. It is the whole pipeline
// unless hungry streams keep a queue standing, which would be in front of everyone's writes. So a
// burst starts at full speed, and only a lasting overload is held to what the cell gets done.
type Budget struct {
	// cut is the part of the pipeline that is withheld.
	cut float64
	// quickest is the least time that a hungry frame has taken since the cut last changed.
	quickest, changedAt, hungryAt time.Duration
}

// Observe takes the time from a hungry frame's arrival to its answer.
func (b *Budget) Observe(arrivedAt, now, roundTrip time.Duration) {
	if now-b.hungryAt > missedAfter {
		*b = Budget{changedAt: now}
	}
	// Only frames that were sent under the present cut say anything of it.
	if b.hungryAt = now; arrivedAt <= b.changedAt {
		return
	}
	if took := max(now-arrivedAt, 1); b.quickest == 0 || took < b.quickest {
		b.quickest = took
	}
	if now-b.changedAt > 2*b.quickest {
		share := (1 - b.cut) * float64(roundTrip*3/2+queueSlack) / float64(b.quickest)
		b.cut, b.quickest, b.changedAt = 1-min(max(share, 1.0/leastShare), 1), 0, now
	}
}

// At is the budget at a time.
func (b *Budget) At(now, roundTrip time.Duration) int {
	pipeline := max(roundTrip.Seconds()*pipelineRate, smallestPipeline)
	if now-b.hungryAt <= missedAfter {
		pipeline *= 1 - b.cut
	}
	return int(pipeline)
}
