package permit

import (
	"slices"
	"time"

	"example.com/kestrel/internal/wire"
)

const (
	// fullBytes is about what a message takes that fills a datagram.
	fullBytes = 1230
	// A lane is narrow once it has lost so many full datagrams in a row, and passed the small one behind each.
	narrowAfter = 2
)

var padding [fullBytes]byte

// width finds out whether a lane drops large packets, as it would a grant with its value. Now and then a renewal and
// its answer are padded. The verdict comes with the answer to a later one, so lateness and outages give none.
type width struct {
	// awaited is the number of the padded message, or zero.
	awaited uint64
	nextAt  time.Duration
	lost    int
}

// pad fills a message if it is time to.
func (w *width) pad(now time.Duration, message *wire.SponsorMessage) {
	if w.awaited == 0 && now >= w.nextAt {
		w.awaited = message.Number
		fill(message)
	}
}

func fill(message *wire.SponsorMessage) {
	message.Padding = padding[:max(fullBytes-message.SizeVT(), 1)]
}

func (w *width) take(now time.Duration, answer *wire.SponsorMessage) {
	// One that was only overtaken comes late.
	padded := len(answer.Padding) > 0
	if padded {
		w.lost = 0
	}
	if w.awaited == 0 || answer.Number < w.awaited {
		return
	}
	w.awaited = 0
	w.nextAt = now + touchEvery
	if padded {
		return
	}
	w.lost++
	if w.lost < narrowAfter {
		w.nextAt = now
	}
}

// narrow reports whether large packets fail on two lanes, and so most likely at this site or region.
func (h *Holder) narrow() bool { return twoNarrow(h.lanes...) }

// assessWidth finds whether large packets fail on two of the panel's lanes. The verdict stands for a permit's time, since a
// lane that changes its sponsor forgets it.
func (p *panel) assessWidth(now time.Duration) {
	if twoNarrow(p.backings[0].lane, p.backings[1].lane, p.backings[2].lane) {
		p.narrowUntil = now + permitTime
	}
	p.narrow = now < p.narrowUntil
}

func twoNarrow(lanes ...*lane) bool {
	count := 0
	for _, l := range lanes {
		// A lane that loses small packets too is only lossy.
		if l.width.lost >= narrowAfter && !l.lossy {
			count++
		}
	}
	return count >= 2
}

// waits reports whether something waits on the session's way to a cell: a touch, or grants. On a narrow way that
// is no lateness, and the session's writes count as blocked.
func (s *session) waits(now time.Duration, blocked Blockage) bool {
	return len(blocked.Cells) > 0 || slices.ContainsFunc(s.links, func(l *link) bool { return now-touchGap > l.cell.askedAt })
}
