package gossip

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"example.com/kestrel/internal/core/search/groups"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/handover"
	"example.com/kestrel/internal/wire/searchwire"
)

// roundsInFlight keeps the wait for the next question to a small part of the round trip that follows it.
const roundsInFlight = 4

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
	// names is a hash of the panels' names, and farthest the longest of their round trips.
	names    uint64
	farthest time.Duration
	sharing
	// A relay watches the other regions: it asks for the time by watchAt even if no query does, and for their sizes at sizesAt.
	watches          bool
	watchAt, sizesAt clock.Time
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
	// turn is the place of the candidate to ask, since turnedAt, and answered the last question that any has answered.
	turn     int
	turnedAt clock.Time
	answered uint64
	// silentSince is when the oldest unanswered question was asked, and again when to ask another candidate. Both may be Forever.
	silentSince, again clock.Time
	// sureAt is that of the candidate that answered last.
	sureAt clock.Time
	// unshared says that the timekeeper does not reach the panel, so the node asks it itself.
	unshared bool
	trip     time.Duration
	// replied is when any node of the panel's region last replied to anything.
	replied clock.Time
}

// gone reports whether the panel is known to be dark.
func (p *panel) gone(now clock.Time) bool { return p.silentSince <= now.Add(-goneAfter) }

// dark is when queries stop waiting for the panel.
func (p *panel) dark() clock.Time { return p.silentSince.Add(darkAfter) }

type waiter struct {
	question uint64
	since    clock.Time
	job      *job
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
	w.names, w.farthest = 0, 0
	for _, f := range fresh {
		p := &panel{silentSince: clock.Forever, again: clock.Forever, replied: clock.Never}
		if i := slices.IndexFunc(old, func(o *panel) bool { return o.Name == f.Name }); i >= 0 {
			p = old[i]
			p.turn = max(slices.Index(f.Candidates, p.Candidates[p.turn]), 0)
		}
		p.Panel, w.panels = f, append(w.panels, p)
		p.trip = n.layout.RoundTrip(f.Candidates[0])
		w.farthest = max(w.farthest, p.trip)
		w.names = 31*w.names + xxhash.Sum64String(f.Name)
	}
	return w.panels
}

// synchronize lets a job go, in this or a later step, once the node has learnt what it can of a freeze before now.
func (n *Node) synchronize(j *job) {
	w := &n.witness
	j.askedTime = true
	if !slices.ContainsFunc(n.panels(), func(p *panel) bool { return n.time.local < p.dark() }) {
		j.alone = w.quorum > 0
		return
	}
	n.awaitWitnesses(j)
}

// awaitWitnesses lets a job go in a later step, and not before the node is sure of its time.
func (n *Node) awaitWitnesses(j *job) {
	w := &n.witness
	j.askedTime, j.unwitnessed = true, true
	w.waiting = append(w.waiting, waiter{w.asked + 1, n.time.local, j})
	if n.time.local >= w.questionDue() {
		n.askTime()
	}
}

// verdict says when a waiter may go on if no more replies come. With none at all it waits until every earlier
// report has expired. It waits for no panel that is dark, so that each side of a split goes on searching.
func (w *witness) verdict(first waiter) (at clock.Time, vouched bool) {
	replies, dark, limit := 0, first.since, first.since.Add(handover.Window)
	sure := append(make([]clock.Time, 0, 8), w.sureAt)
	for _, p := range w.panels {
		if p.answered >= first.question {
			replies, sure = replies+1, append(sure, p.sureAt)
		} else {
			dark = max(dark, p.dark())
		}
	}
	if replies > 0 {
		limit = min(limit, max(first.since, w.gaveUp).Add(witnessWait))
	}
	sureAt, vouched := w.sureAt, replies >= w.quorum
	if vouched {
		dark = dark.Add(goneAfter - darkAfter)
		slices.Sort(sure)
		sureAt = max(sureAt, sure[w.quorum])
	}
	return max(min(limit, dark), min(sureAt, first.since.Add(handover.Window))), vouched
}

func (n *Node) release() {
	w, now := &n.witness, n.time.local
	n.answerNeighbours()
	for len(w.waiting) > 0 {
		at, vouched := w.verdict(w.waiting[0])
		if now < at {
			return
		}
		j := w.waiting[0].job
		w.waiting[0], w.waiting = waiter{}, w.waiting[1:]
		n.onWitnessed(j, vouched)
	}
}

func (n *Node) askTime() {
	w, now := &n.witness, n.time.local
	panels, keeper := n.panels(), n.timekeeper()
	w.asked++
	w.watchAt = now.Add(watchInterval)
	w.next = now.Add(questionInterval)
	if keeper != "" {
		n.askTimekeeper(keeper)
	} else if len(n.layout.Timekeepers) > 0 {
		w.next = now.Add(min(roundInterval, w.farthest/roundsInFlight))
	}
	for _, p := range panels {
		if now >= p.dark() {
			continue
		}
		p.silentSince = min(p.silentSince, now)
		if keeper != "" && !p.unshared {
			continue
		}
		if again := n.askPanel(p); p.again == clock.Forever {
			p.again = again
		}
	}
	if w.watches && now >= w.sizesAt {
		w.sizesAt = now.Add(sizesInterval)
		n.askSizes()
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
	own := len(w.waiting) > 0 && w.waiting[len(w.waiting)-1].question > w.asked
	shared := len(w.owed) > 0 && w.owed[len(w.owed)-1].question > w.asked
	switch {
	case own || shared:
		return w.next
	case w.watches:
		return w.watchAt
	}
	return clock.Forever
}

func (n *Node) witnessDue() clock.Time {
	w := &n.witness
	due := min(w.questionDue(), w.overdue)
	if len(w.owed) > 0 {
		due = min(due, n.answerAt(w.owed[0]))
	}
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
	if now >= w.overdue {
		n.giveUpOnTimekeeper()
	}
	for _, p := range n.panels() {
		if now < p.again {
			continue
		}
		if !n.dwells(p) {
			p.turn, p.turnedAt = (p.turn+1)%len(p.Candidates), now
		}
		// Each candidate may cost a dial, so they follow quickly only while that can save a query.
		if p.again = n.askPanel(p); len(w.waiting)+len(w.owed) == 0 || p.again.Sub(max(p.silentSince, w.gaveUp)) >= witnessWait {
			p.again = now.Add(probeInterval)
		}
	}
	if now >= w.questionDue() {
		n.askTime()
	}
	n.release()
}

// onTimeQuestion needs only the number, since every message brings the time.
func (n *Node) onTimeQuestion(at arrival, message *searchwire.Message) {
	question := message.TimeQuestion
	switch {
	case !message.Reply && message.Round != nil:
		n.onSharedQuestion(at.from, message)
	case !message.Reply:
		n.reply(at.from, &searchwire.Message{TimeQuestion: question, UnsureMs: n.witness.sureAt.AgeMs(n.time.local)})
	case at.base == clock.Never:
	case message.Round != nil:
		n.onRound(at.from, question, message.Round)
		n.release()
	default:
		for _, p := range n.panels() {
			if turn := slices.Index(p.Candidates, at.from); turn >= 0 && question > p.answered {
				p.turn = turn
				n.noteReply(p, question, time.Duration(message.UnsureMs)*time.Millisecond)
			}
		}
		n.release()
	}
}

func (n *Node) noteReply(p *panel, question uint64, unsure time.Duration) {
	w, now := &n.witness, n.time.local
	if question <= p.answered {
		return
	}
	p.answered, p.sureAt = question, now.Add(unsure)
	p.silentSince, p.again = clock.Forever, clock.Forever
	if question >= w.asked {
		return
	}
	p.silentSince = now
	withKeeper := w.overdue != clock.Forever && w.last == w.asked && !p.unshared
	if !withKeeper {
		p.again = now.Add(patience + p.trip + n.forbearance())
	}
}
