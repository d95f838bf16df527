package gossip

import (
	"slices"

	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/handover"
	"example.com/kestrel/internal/wire/searchwire"
)

// witness is a node's questions for the time. A machine that froze with all its clocks has no sign of that
// until a message comes from outside, so it can be sure only by a reply to a question that it asks afterwards.
type witness struct {
	// asked is the number of the last question, and turn the place of the node that was asked it last.
	asked uint64
	turn  int
	// silentSince is when the oldest unanswered question was asked, and again when to ask another node. Both may be Forever.
	silentSince, again clock.Time
	waiting            []waiter
	// heard is when a message last came from a node that could be a witness.
	heard clock.Time
}

type waiter struct {
	question     uint64
	since, until clock.Time
	done         func(replied bool)
}

// synchronize calls done, in this or a later step, once no freeze before now can make a report look young:
// a witness has told the time, or every report from before has expired. A node that has long reached no
// witness does not wait, so that each side of a split goes on searching. done is told whether a witness has replied,
// or the fleet has none.
func (n *Node) synchronize(done func(replied bool)) {
	w := &n.witness
	until := min(n.now, min(w.silentSince, n.now).Add(Deadline)).Add(handover.Window)
	if len(n.layout.Witnesses()) == 0 || until <= n.now {
		done(len(n.layout.Witnesses()) == 0)
		return
	}
	n.askTime()
	w.waiting = append(w.waiting, waiter{w.asked, n.now, until, done})
}

func (n *Node) askTime() {
	w := &n.witness
	w.asked, w.silentSince = w.asked+1, min(w.silentSince, n.now)
	to := n.layout.Witnesses()[max(slices.IndexFunc(n.layout.Witnesses(), n.responsive), 0)]
	if due := n.ask(to, &searchwire.Message{TimeQuestion: w.asked}); w.again == clock.Forever {
		w.await(n, to, due)
	}
}

// suspectSplit starts the questions before a caller needs them. They may need connections, which a
// machine that is short of CPU can do without.
func (n *Node) suspectSplit() {
	if n.witness.again == clock.Forever && len(n.layout.Witnesses()) > 0 && n.excess() == 0 {
		n.askTime()
	}
}

// warnOfSplit is for a member that has a new batch. Only members are sent heartbeats, so only they can miss them.
func (n *Node) warnOfSplit(b *batch) {
	w := &n.witness
	if b.roll == nil || n.now.Sub(w.heard) <= heartbeatGap {
		return
	}
	if n.suspectSplit(); w.silentSince < n.now.Add(-Deadline) {
		n.send(b.site, &searchwire.Message{NoWitness: true, Heartbeat: true})
	}
}

func (w *witness) await(n *Node, name string, due clock.Time) {
	w.turn, w.again = slices.Index(n.layout.Witnesses(), name), due.Add(n.forbearance())
}

func (w *witness) release(replied bool, over func(waiter) bool) {
	for len(w.waiting) > 0 && over(w.waiting[0]) {
		w.waiting[0].done(replied)
		w.waiting[0], w.waiting = waiter{}, w.waiting[1:]
	}
}

func (w *witness) due() clock.Time {
	if len(w.waiting) == 0 {
		return w.again
	}
	return min(w.again, w.waiting[0].until)
}

// tickWitness goes on asking in a split, so that the node knows when it has healed.
func (n *Node) tickWitness() {
	w := &n.witness
	w.release(false, func(first waiter) bool { return n.now >= first.until })
	if n.now < w.again {
		return
	}
	witnesses := n.layout.Witnesses()
	if w.again = clock.Forever; len(witnesses) == 0 {
		w.silentSince = clock.Forever
		return
	}
	to := witnesses[(w.turn+1)%len(witnesses)]
	due := n.ask(to, &searchwire.Message{TimeQuestion: w.asked})
	if w.await(n, to, due); len(w.waiting) == 0 {
		w.again = n.now.Add(probeInterval)
	}
}

// onTimeQuestion needs only the number, since every message brings the time.
func (n *Node) onTimeQuestion(at arrival, message *searchwire.Message) {
	if !message.Reply {
		n.reply(at.from, &searchwire.Message{TimeQuestion: message.TimeQuestion})
		return
	}
	if at.base == clock.Never {
		return
	}
	w := &n.witness
	w.release(true, func(first waiter) bool { return first.question <= message.TimeQuestion })
	if w.silentSince, w.again = clock.Forever, clock.Forever; len(w.waiting) > 0 {
		w.silentSince = w.waiting[0].since
		w.await(n, at.from, n.now.Add(patience+n.layout.RoundTrip(at.from)))
	}
}
