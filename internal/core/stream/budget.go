package stream

import (
	"cmp"
	"time"
)

const (
	// The most credit keeps the quorum's round trip full at pipelineRate, in weight a second, and is
	// no less than smallestPipeline. It starts at firstShare of that.
	pipelineRate     = 128 << 20
	smallestPipeline = 4 << 20
	firstShare       = 0.1
	// A delay may have causes that less credit does not cure, such as loss. So the budget always
	// allows leastRate, if that needs no more than lossyShare.
	leastRate  = 8 << 20
	lossyShare = 0.25
	// Frames may take one part in queueParts longer than usual, and their bytes' time at copyRate.
	queueParts = 14
	copyRate   = 32 << 20
	// One step scales the share by no less than leastScale, since a stall is soon over.
	leastScale, mostScale = 0.7, 1.4
)

// Budget is how much a leader lets all streams together have in flight. While some are hungry it grows
// until frames queue, which they would do in front of everyone's writes, and so follows what the cell gets done.
type Budget struct {
	// share is the part of the pipeline that is given out.
	share float64
	// usual is what frames take while no stream is hungry.
	usual, changedAt, hungryAt time.Duration
	// Since the share last changed, so many frames have taken so long together.
	frames int
	took   time.Duration
}

// Observe takes the time from a frame's arrival to its answer.
func (b *Budget) Observe(bytes int, hungry bool, arrivedAt, now, roundTrip time.Duration) {
	took := max(now-arrivedAt-time.Duration(bytes)*time.Second/copyRate, roundTrip, time.Millisecond)
	switch calm := now-b.hungryAt > presumedDeadAfter; {
	case calm && !hungry:
		b.usual = cmp.Or(b.usual, took)
		b.usual += (took - b.usual) / 32
		return
	case calm:
		b.share, b.changedAt, b.frames, b.took = b.shareAt(now), arrivedAt, 0, 0
	}
	if hungry {
		b.hungryAt = now
	}
	// Only frames that were sent under the present share say anything of it.
	if arrivedAt < b.changedAt {
		return
	}
	b.frames, b.took = b.frames+1, b.took+took
	mean := b.took / time.Duration(b.frames)
	if now-b.changedAt <= mean*3/2 || b.hungryAt <= b.changedAt {
		return
	}
	usual := max(b.usual, roundTrip+grain)
	scale := float64(usual+usual/queueParts) / float64(mean)
	least := min(leastRate*mean.Seconds()/pipeline(roundTrip), lossyShare)
	b.share = min(max(b.share*min(max(scale, scale*scale, leastScale), mostScale), least), 1)
	b.changedAt, b.frames, b.took = now, 0, 0
}

// shareAt lets a share that nobody is hungry for fall back to the first. A stream that is not hungry uses under half of it.
func (b *Budget) shareAt(now time.Duration) float64 {
	calm := now - b.hungryAt
	if calm <= presumedDeadAfter && b.share > 0 {
		return b.share
	}
	return max(b.share/float64(1+calm/presumedDeadAfter), firstShare)
}

func pipeline(roundTrip time.Duration) float64 {
	return max(roundTrip.Seconds()*pipelineRate, smallestPipeline)
}

// At is the budget at a time.
func (b *Budget) At(now, roundTrip time.Duration) int {
	return int(b.shareAt(now) * pipeline(roundTrip))
}
