package gossip

import (
	"slices"
	"time"

	"example.com/kestrel/internal/core/search/groups"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/handover"
	"example.com/kestrel/internal/wire/searchwire"
)

// witness is a node's questions for the time. A machine that froze with all its clocks has no sign of that
// until a message comes from one that did not, so it can be sure only by a reply to a question that it asks afterwards.
// Any region may be the only one that did not freeze, so it asks them all.
//
// A node that has restarted takes its time from others, which may have frozen. So one that has joined their count is unsure of
// it until every report from before has expired. Its own queries wait for that, and other nodes' unless enough others are sure.
//
// The waits are on the machine's clock, since the reply of a region that froze for less long
// makes the fleet's time leap, and must not end the wait for the others.
type witness struct {
	// panels and quorum were derived from layout.
	layout *groups.Layout
	panels []*panel
	quorum int
	// asked is the number of the last question, and next the earliest time for another.
	asked   uint64
	next    clock.Time
	waiting []waiter
	// heard is the fleet's time when a message last came from a node that could be a witness.
	heard clock.Time
	// sureAt is when the node can vouch for its time again.
	sureAt clock.Time
}

// leap has the waiters ask again, since those who replied to an earlier question may have yet to leap too.
// Their wait starts anew, or it would end before the node is sure.
func (w *witness) leap(now clock.Time) {
	w.sureAt = now.Add(handover.Window)
	for i := range w.waiting {
		w.waiting[i].question, w.waiting[i].since = w.asked+1, now
	}
}

type panel struct {
	groups.Panel
	// turn is the place of the candidate to ask, and answered the last question that any has answered.
	turn     int
	answered uint64
	// silentSince is when the oldest unanswered question was asked, and again when to ask another candidate. Both may be Forever.
	silentSince, again clock.Time
	// sureAt is that of the candidate that answered last.
	sureAt clock.Time
}

// dark is when queries stop waiting for the panel.
func (p *panel) dark() clock.Time { return p.silentSince.Add(darkAfter) }

type waiter struct {
	question uint64
	since    clock.Time
	done     func(vouched bool)
}

// panels are worked out on first use, because many nodes are never asked.
func (n *Node) panels() []*panel {
	w := &n.witness
	if w.layout == n.layout {
		return w.panels
	}
	old := w.panels
	fresh, quorum := n.layout.Panels()
	w.layout, w.panels, w.quorum = n.layout, nil, quorum
	for _, f := range fresh {
		p := &panel{silentSince: clock.Forever, again: clock.Forever}
		if i := slices.IndexFunc(old, func(o *panel) bool { return o.Name == f.Name }); i >= 0 {
			p = old[i]
			p.turn = max(slices.Index(f.Candidates, p.Candidates[p.turn]), 0)
		}
		p.Panel, w.panels = f, append(w.panels, p)
	}
	return w.panels
}

// synchronize calls done, in this or a later step, once the node has learnt what it can of a freeze before now.
// done is told whether a quorum of witnesses has replied.
func (n *Node) synchronize(done func(vouched bool)) {
	w := &n.witness
	if !slices.ContainsFunc(n.panels(), func(p *panel) bool { return n.time.local < p.dark() }) {
		done(w.quorum == 0)
		return
	}
	n.awaitWitnesses(done)
}

// awaitWitnesses calls done in a later step, and not before the node is sure of its time.
func (n *Node) awaitWitnesses(done func(vouched bool)) {
	w := &n.witness
	w.waiting = append(w.waiting, waiter{w.asked + 1, n.time.local, done})
	if n.time.local >= w.questionDue() {
		n.askTime()
	}
}

// verdict says when a waiter may go on if no more replies come. With none at all it waits until every earlier
// report has expired. It waits for no panel that is dark, so that each side of a split goes on searching.
func (w *witness) verdict(first waiter) (at clock.Time, vouched bool) {
	replies, dark, limit := 0, first.since, handover.Window
	sure := append(make([]clock.Time, 0, 8), w.sureAt)
	for _, p := range w.panels {
		if p.answered >= first.question {
			replies, limit, sure = replies+1, witnessWait, append(sure, p.sureAt)
		} else {
			dark = max(dark, p.dark())
		}
	}
	sureAt, vouched := w.sureAt, replies >= w.quorum
	if vouched {
		slices.Sort(sure)
		sureAt = max(sureAt, sure[w.quorum])
	}
	return max(min(first.since.Add(limit), dark), min(sureAt, first.since.Add(handover.Window))), vouched
}

func (w *witness) release(now clock.Time) {
	for len(w.waiting) > 0 {
		at, vouched := w.verdict(w.waiting[0])
		if now < at {
			return
		}
		w.waiting[0].done(vouched)
		w.waiting[0], w.waiting = waiter{}, w.waiting[1:]
	}
}

func (n *Node) askTime() {
	w := &n.witness
	w.asked, w.next = w.asked+1, n.time.local.Add(questionInterval)
	for _, p := range w.panels {
		if n.time.local >= p.dark() {
			continue
		}
		if again := n.askPanel(p); p.silentSince == clock.Forever {
			p.silentSince, p.again = n.time.local, again
		}
	}
}

// askPanel returns when to ask another candidate.
func (n *Node) askPanel(p *panel) clock.Time {
	due := n.ask(p.Candidates[p.turn], &searchwire.Message{TimeQuestion: n.witness.asked})
	return due.Add(n.forbearance() - n.time.ahead)
}

// suspectSplit starts the questions before a caller needs them. They may need connections, which a
// machine that is short of CPU can do without.
func (n *Node) suspectSplit() {
	if n.excess() == 0 && slices.ContainsFunc(n.panels(), func(p *panel) bool { return p.silentSince == clock.Forever }) {
		n.askTime()
	}
}

// warnOfSplit is for a member that has a new batch. Only members are sent heartbeats, so only they can miss them.
func (n *Node) warnOfSplit(m *member, b *batch) {
	w := &n.witness
	if m.group.Index != 0 || n.now.Sub(w.heard) <= heartbeatGap {
		return
	}
	n.suspectSplit()
	if len(w.panels) > 0 && !slices.ContainsFunc(w.panels, func(p *panel) bool { return n.time.local.Sub(p.silentSince) <= Deadline }) {
		n.send(b.site, &searchwire.Message{NoWitness: true, Heartbeat: true})
	}
}

func (w *witness) questionDue() clock.Time {
	if len(w.waiting) == 0 || w.waiting[len(w.waiting)-1].question <= w.asked {
		return clock.Forever
	}
	return w.next
}

func (n *Node) witnessDue() clock.Time {
	w := &n.witness
	due := w.questionDue()
	for _, p := range w.panels {
		due = min(due, p.again)
	}
	if len(w.waiting) > 0 {
		at, _ := w.verdict(w.waiting[0])
		due = min(due, at)
	}
	if due == clock.Forever {
		return due
	}
	return n.Reading(due)
}

// tickWitness goes on asking a silent panel, so that the node knows when it is back.
func (n *Node) tickWitness() {
	w, now := &n.witness, n.time.local
	if now < n.witnessDue().Add(-n.time.ahead) {
		return
	}
	for _, p := range n.panels() {
		if now < p.again {
			continue
		}
		p.turn = (p.turn + 1) % len(p.Candidates)
		// Each candidate may cost a dial, so they follow quickly only while that can save a query.
		if p.again = n.askPanel(p); len(w.waiting) == 0 || p.again.Sub(p.silentSince) >= witnessWait {
			p.again = now.Add(probeInterval)
		}
	}
	if now >= w.questionDue() {
		n.askTime()
	}
	w.release(now)
}

// onTimeQuestion needs only the number, since every message brings the time.
func (n *Node) onTimeQuestion(at arrival, message *searchwire.Message) {
	if !message.Reply {
		n.reply(at.from, &searchwire.Message{TimeQuestion: message.TimeQuestion, UnsureMs: n.witness.sureAt.AgeMs(n.time.local)})
		return
	}
	if at.base == clock.Never {
		return
	}
	w, now := &n.witness, n.time.local
	for _, p := range n.panels() {
		turn := slices.Index(p.Candidates, at.from)
		if turn < 0 || message.TimeQuestion <= p.answered {
			continue
		}
		p.turn, p.answered, p.sureAt = turn, message.TimeQuestion, now.Add(time.Duration(message.UnsureMs)*time.Millisecond)
		if p.silentSince, p.again = clock.Forever, clock.Forever; p.answered < w.asked {
			p.silentSince, p.again = now, now.Add(patience+n.layout.RoundTrip(at.from)+n.forbearance())
		}
	}
	w.release(now)
}
