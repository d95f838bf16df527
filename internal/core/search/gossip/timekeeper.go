package gossip

import (
	"time"

	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/wire/searchwire"
)

// maxOwed bounds the questions that a timekeeper has yet to answer. The askers of further ones ask for themselves.
const maxOwed = 8192

// sharing lets a region's nodes share their questions for the time. Each asks the region's timekeeper, which then asks
// every other region once for all of them, and tells each who replied. Every step comes after the asker's question, and every
// message brings the time, so that is as good as a reply of the asker's own. The timekeeper's clock is trusted for nothing.
//
// It only saves messages: a node asks for itself whichever region the timekeeper does not bring.
type sharing struct {
	// keeper was last asked. overdue is when it has failed to answer, or Forever, and gaveUp when one last did.
	keeper          string
	overdue, gaveUp clock.Time
	// last is the last question that keeper was sent.
	last uint64
	owed []owed
}

// owed is a neighbour's question, which the replies to the node's own question will answer.
type owed struct {
	to               string
	run              clock.Epoch
	theirs, question uint64
	deadline         clock.Time
}

// timekeeper returns the neighbour to ask, or none.
func (n *Node) timekeeper() string {
	if len(n.witness.owed) > 0 {
		return ""
	}
	for _, name := range n.layout.Timekeepers {
		if name == n.layout.Self {
			break
		}
		p := n.peer(name)
		if !p.keptNoTime {
			return name
		}
		n.probe(name, p)
	}
	return ""
}

// dwells reports whether the node asks the same candidate of a silent panel again. Once its timekeeper and its own first
// tries have all found a region dark, the timekeeper goes through the others. Every node would else dial a dozen sites there.
func (n *Node) dwells(p *panel) bool {
	w, now := &n.witness, n.time.local
	shares := p.unshared && w.keeper != "" && !n.peer(w.keeper).keptNoTime
	return shares && p.silentSince <= now.Add(-probeInterval) && now.Sub(p.turnedAt) < standInsWait
}

// roundTime is how long a timekeeper waits for the other regions.
func (n *Node) roundTime() time.Duration {
	return n.witness.farthest + patience + n.forbearance()
}

func (n *Node) askTimekeeper(name string) {
	w := &n.witness
	wait := n.roundTime() + hopMargin
	if n.now.Sub(n.peer(name).heard) > coldAfter {
		wait += n.dialTime
	}
	w.keeper = name
	w.last = w.asked
	w.overdue = min(w.overdue, n.time.local.Add(wait))
	n.send(name, &searchwire.Message{TimeQuestion: w.asked, Round: &searchwire.Round{}})
}

// giveUpOnTimekeeper has the node ask every region itself.
func (n *Node) giveUpOnTimekeeper() {
	w := &n.witness
	n.peer(w.keeper).keptNoTime = true
	w.overdue = clock.Forever
	w.gaveUp = n.time.local
	// A machine that is short of CPU would rather wait for one more neighbour than dial every region.
	if n.excess() > 0 {
		if next := n.timekeeper(); next != "" {
			n.askTimekeeper(next)
			return
		}
	}
	for _, p := range w.panels {
		if p.answered < w.asked && p.again == clock.Forever {
			p.again = n.askPanel(p)
		}
	}
}

func (n *Node) onSharedQuestion(from string, message *searchwire.Message) {
	w := &n.witness
	if len(w.owed) == maxOwed {
		return
	}
	n.panels()
	w.owed = append(w.owed, owed{from, clock.Epoch(message.Epoch), message.TimeQuestion, w.asked + 1, n.time.local.Add(n.roundTime())})
	if n.time.local >= w.questionDue() {
		n.askTime()
	}
}

// answerAt is when a neighbour is told of the replies, if no more come. A region that has missed a whole round is not waited for.
func (n *Node) answerAt(o owed) clock.Time {
	if o.question > n.witness.asked {
		return o.deadline
	}
	at := n.time.local
	for _, p := range n.witness.panels {
		if p.answered < o.question && p.silentSince != clock.Forever {
			at = max(at, p.silentSince.Add(n.roundTime()))
		}
	}
	return min(at, o.deadline)
}

func (n *Node) answerNeighbours() {
	w := &n.witness
	for len(w.owed) > 0 && n.time.local >= n.answerAt(w.owed[0]) {
		o := w.owed[0]
		w.owed = w.owed[1:]
		// A neighbour that has restarted would take the number for one of its new run.
		if n.peer(o.to).clock.Epoch == o.run {
			n.reply(o.to, &searchwire.Message{TimeQuestion: o.theirs, Round: n.round(o.question)})
		}
	}
}

func (n *Node) round(question uint64) *searchwire.Round {
	now := n.time.local
	round := &searchwire.Round{Regions: n.witness.names, Ms: make([]int32, len(n.witness.panels))}
	for i, p := range n.witness.panels {
		if p.answered >= question {
			round.Ms[i] = int32(p.sureAt.AgeMs(now))
		} else {
			round.Ms[i] = -1 - int32(min(now.Sub(min(p.silentSince, now)), darkAfter).Milliseconds())
		}
	}
	return round
}

func (n *Node) onRound(from string, question uint64, round *searchwire.Round) {
	w, now := &n.witness, n.time.local
	// A timekeeper that knows other regions is as good as silent.
	if len(n.panels()) != len(round.Ms) || round.Regions != w.names {
		return
	}
	if from == w.keeper {
		w.overdue = clock.Forever
		if question < w.last {
			w.overdue = now.Add(n.roundTime() + hopMargin)
		}
	}
	replies := 0
	for i, p := range w.panels {
		if round.Ms[i] >= 0 {
			replies++
			p.unshared = false
			n.noteReply(p, question, time.Duration(round.Ms[i])*time.Millisecond)
		}
	}
	for i, p := range w.panels {
		if p.answered >= question || p.again != clock.Forever {
			continue
		}
		p.unshared = true
		p.again = n.askPanel(p)
		// A timekeeper that reaches few regions may itself be what is cut off.
		if replies >= w.quorum {
			p.silentSince = min(p.silentSince, now.Add(time.Duration(round.Ms[i])*time.Millisecond))
		}
	}
}
