package detector

import (
	"math/bits"
)

// Loss is judged by this many of a peer's latest heartbeats. A gap as long is an outage, which says nothing of the link now.
const lossWindow = 16

// loss is how many of a peer's heartbeats go missing. They are numbered, so a peer that is merely slow loses none.
type loss struct {
	sent, newest uint64
	missed       uint16
}

func (l *loss) take(number uint64) {
	if gap := number - l.newest; gap > lossWindow {
		l.missed = 0
	} else if gap > 0 {
		l.missed = l.missed<<gap | (1<<gap - 2)
	}
	l.newest = number
}

// gaps counts the runs of missing heartbeats. A blip makes one, and a link that loses 30 to 70% three or four.
func (l *loss) gaps() uint32 { return uint32(bits.OnesCount16(l.missed &^ (l.missed << 1))) }
