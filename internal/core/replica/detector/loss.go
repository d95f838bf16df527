package detector

import (
	"math/bits"
	"slices"
)

// Loss is judged by this many of a peer's latest heartbeats. A gap as long is an outage, which says nothing of the link now.
const lossWindow = 16

// A link with so many gaps is lossy. With 5% loss, one in 20 is at any moment.
const lossyGaps = 3

// Heavy loss is judged by this many heartbeats that have come. At 90% loss, they all follow short gaps once in 800 times.
const leapWindow = 4

// A leader remembers for so many ticks that it lacked a majority.
const unheardTicks = 20

// loss is how many of a peer's heartbeats go missing. They are numbered, so a peer that is merely slow loses none.
type loss struct {
	sent, newest uint64
	missed       uint16
	// skipped says that the newest came after a gap, however long.
	skipped bool
	// leaps has a bit for each of the last few that came, which is set if two or more before it had not.
	leaps uint8
}

func (l *loss) take(number uint64) {
	if gap := number - l.newest; gap > lossWindow {
		l.missed = 0
	} else if gap > 0 {
		l.missed = l.missed<<gap | (1<<gap - 2)
	}
	l.skipped = number > l.newest+1
	l.leaps = l.leaps << 1 % (1 << leapWindow)
	if number < l.newest {
		l.leaps = 0
	} else if l.newest > 0 && number > l.newest+2 {
		l.leaps |= 1
	}
	l.newest = number
}

// gaps counts the runs of missing heartbeats. A blip makes one, and a link that loses 30 to 70% three or four.
// Heavier loss makes gaps too long for three to fit the window, so two long ones count as many if hardly anything came between.
func (l *loss) gaps() uint32 {
	gaps := runs(uint32(l.missed))
	if l.heavy() {
		return max(gaps, lossyGaps)
	}
	return gaps
}

func (l *loss) heavy() bool { return bits.OnesCount8(l.leaps) > 1 }

func runs(set uint32) uint32 { return uint32(bits.OnesCount32(set &^ (set << 1))) }

// gaps are those of the link's worse way.
func (p *Peer) gaps() uint32 { return max(p.loss.gaps(), p.Heartbeat.Gaps) }

// Lossy reports whether the link to a peer keeps losing packets.
func (p *Peer) Lossy() bool {
	silentAgain := !p.Steady() && !p.Heard() && p.SilentFor() >= HeardFor
	return p.gaps() >= lossyGaps || silentAgain
}

// Failing reports whether most heartbeats are lost one way: the peer's own, or those that it should have had while it was heard.
func (p *Peer) Failing() bool {
	if p.detector.strain.Starved || p.Heartbeat.Starved {
		// Such a node's own socket loses them.
		return false
	}
	deaf := !p.Heartbeat.HearsYou && p.SoundFor() > HeardFor
	return deaf || p.loss.heavy()
}

// Steady reports whether none of the peer's last few heartbeats came after a long gap.
func (p *Peer) Steady() bool { return p.loss.leaps == 0 }

// Lossy reports whether every majority needs one of the leader's lossy links.
// Of five voters, one in a region that loses packets is left with only its neighbour.
//
// At 90% loss the gaps run together, and a link shows only one or two. The majority then comes and goes: twice in 4 s will do.
func (d *Detector) Lossy() bool {
	lostSome := func(p *Peer) bool { return p.loss.skipped }
	if runs(d.unheard) > 1 && slices.ContainsFunc(d.peers, lostSome) {
		return true
	}
	return !d.majority(func(p *Peer) bool { return !p.Lossy() })
}

// NoteMajority comes at each of a leader's ticks. Its own pauses do not count.
func (d *Detector) NoteMajority() {
	d.unheard = d.unheard << 1 % (1 << unheardTicks)
	if !d.majority(func(p *Peer) bool { return p.Heard() || p.SilentFor() < HeardFor }) {
		d.unheard |= 1
	}
}

// LatelyAlone reports whether the leader has lacked a majority at any of its last ticks.
func (d *Detector) LatelyAlone() bool { return d.unheard != 0 }

// Lossless reports whether the replica reaches a majority over links that have lately lost nothing.
func (d *Detector) Lossless() bool {
	return d.majority(func(p *Peer) bool { return p.Heard() && p.gaps() == 0 })
}

func (d *Detector) majority(counts func(*Peer) bool) bool {
	count := 0
	for _, site := range d.voters {
		if p := d.peer(site); p == nil || counts(p) {
			count++
		}
	}
	return 2*count > len(d.voters)
}
