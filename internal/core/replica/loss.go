package replica

import (
	"math/bits"
)

// Loss is judged by this many of a peer's latest heartbeats. A gap as long is an outage, which says nothing of the link now.
const lossWindow = 16

// So many heartbeats in a row show that loss is over.
const cleanRun = 6

// loss is how many of a peer's heartbeats go missing. They are numbered, so a peer that is merely slow loses none.
type loss struct {
	sent, newest uint64
	missed       uint16
	// wasHeavy lasts until few are lost, or lately none. At 60% many a window has under half missing.
	wasHeavy bool
}

func (l *loss) take(number uint64) {
	if gap := number - l.newest; gap > lossWindow {
		l.missed = 0
	} else if gap > 0 {
		l.missed = l.missed<<gap | (1<<gap - 2)
	}
	missed := bits.OnesCount16(l.missed)
	lingers := missed > lossWindow/4 && bits.TrailingZeros16(l.missed) < cleanRun
	l.newest, l.wasHeavy = number, missed > lossWindow/2 || l.wasHeavy && lingers
}

func (l *loss) heavy() bool { return l.wasHeavy }

// limps reports whether a leader's links to every majority lose most packets. It then commits now and
// then, while the writers beyond those links get nothing through.
func (r *Replica) limps() bool {
	return !r.Majority(func(site string) bool {
		p := r.peer(site)
		return p == nil || !p.loss.heavy() && !p.heartbeat.Lossy
	})
}
