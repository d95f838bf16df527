package permit

import (
	"slices"
	"time"

	"example.com/kestrel/internal/wire"
)

// lane is a node's way to the sponsor at one post. A stand-in replaces a silent sponsor, and is never added to it.
type lane struct {
	id         uint64
	post       Post
	candidates []string
	// at is the place of the one in use, which has left the node unanswered since askedAt, or Never.
	at                         int
	askedAt, heardAt, probedAt time.Duration
	lastAskedAt, lostAt        time.Duration
	// plainAskedAt is askedAt without the padded datagrams, which a narrow way loses however sound it is.
	plainAskedAt time.Duration
	// cells are those whose permits may name its supports.
	cells cellSet
	width width
	// share is about how many of the last few renewals have been answered. Late answers make up for themselves.
	share float64
	// It has sent so many datagrams. The last answer was to the one with the number answered, and ends a run without a gap.
	sent, answered, run uint64
	lossy               bool
	used                bool
	// One datagram at a time is timed: that with the number timed, which left at timedAt. late is what the last took beyond the usual.
	timed                uint64
	timedAt, usual, late time.Duration
}

func (l *lane) site() string { return l.candidates[l.at] }

// ask makes a message one that the sponsor answers.
func (l *lane) ask(now time.Duration, message *wire.SponsorMessage) {
	l.askedAt = min(l.askedAt, now)
	l.lastAskedAt = now
	l.share *= 1 - shareStep
	l.sent++
	if l.timed == 0 {
		l.timed, l.timedAt = l.sent, now
	}
	message.Lane = l.id
	message.Number = l.sent
	l.width.pad(now, message)
	if len(message.Padding) == 0 {
		l.plainAskedAt = min(l.plainAskedAt, now)
	}
}

// heard takes any answer. One from the first candidate brings the lane back to it, so that all nodes come to agree.
func (h *Holder) heard(now time.Duration, l *lane, from string, answer *wire.SponsorMessage) {
	if from == l.candidates[0] && l.at > 0 {
		h.replace(l, 0)
	}
	if from == l.site() {
		l.askedAt, l.plainAskedAt = Never, Never
		l.heardAt = now
		if answer.Lane == l.id && answer.Number <= l.sent {
			if answer.Number > l.answered+1 {
				l.lostAt = now
				h.askAllUntil = now + lossCounts
			}
			if answer.Number == l.timed {
				l.late = l.noteRoundTrip(now)
				h.noteLateLanes(now, l)
			}
			if answer.Number >= l.timed {
				l.timed = 0
			}
			l.count(answer.Number)
			l.width.take(now, answer)
		}
	}
}

// count takes the number of an answer. An outage or a pause leaves one gap or none, and heavy loss one after another.
func (l *lane) count(number uint64) {
	l.share = min(l.share+shareStep, 1)
	if number <= l.answered {
		// It was only overtaken, as happens when a paused node answers many at once.
		l.lossy = false
		l.run = longRun
		return
	}
	if lost := number - l.answered - 1; lost > 0 {
		onlyPadded := lost == 1 && l.width.awaited == number-1
		l.lossy = l.lossy || l.run <= shortRun && !onlyPadded
		l.run = 0
	}
	l.answered = number
	l.run++
	l.lossy = l.lossy && l.run < longRun
}

// flaps reports whether a lane that has just had a gap is silent again, for half as long again as it was back.
func (l *lane) flaps(now time.Duration) bool {
	return l.run < longRun && now-l.plainAskedAt > period*time.Duration(l.run)*3/2
}

// replace changes a lane's sponsor. The old one must not tell of the silence that follows: if two did so before the
// next touch was saved, a healthy session would end.
func (h *Holder) replace(l *lane, with int) {
	var left []uint64
	for _, s := range h.sessions {
		if s.uses(l) {
			left = append(left, s.id)
		}
	}
	for some := range slices.Chunk(left, sessionsPerDatagram) {
		h.out.ToNode(l.site(), &wire.RenewalMessage{Sponsor: &wire.SponsorMessage{Closed: some}})
	}
	l.at = with
	l.width = width{}
	l.timed, l.usual, l.late = 0, 0, 0
	l.askedAt, l.plainAskedAt = Never, Never
}

func (s *session) uses(l *lane) bool {
	return slices.ContainsFunc(s.backings, func(b *backing) bool { return b.lane == l })
}

// plan gives each link its panel, and drops whatever no permit needs any more.
func (h *Holder) plan(now time.Duration) {
	h.planAt = now + touchGap
	h.changed = nil
	h.cells = slices.DeleteFunc(h.cells, func(c *cell) bool { return len(c.links) == 0 && len(c.pending) == 0 })
	for _, c := range h.cells {
		c.posts, c.known = h.geography.Posts(c.id)
	}
	for _, l := range h.lanes {
		l.used = false
		l.cells = cellSet{}
	}
	for _, s := range h.sessions {
		h.planSession(now, s)
	}
	h.lanes = slices.DeleteFunc(h.lanes, func(l *lane) bool { return !l.used })
}

// planChanged gives new links their panels, at a cost that does not grow with the node's other sessions.
func (h *Holder) planChanged(now time.Duration) {
	for _, s := range h.changed {
		for _, l := range s.links {
			if !l.cell.known {
				l.cell.posts, l.cell.known = h.geography.Posts(l.cell.id)
			}
		}
		h.planSession(now, s)
	}
	h.changed = nil
}

func (h *Holder) planSession(now time.Duration, s *session) {
	for _, p := range s.panels {
		p.used = false
	}
	for _, b := range s.backings {
		b.used = false
	}
	// Where the session only stands by, no failover waits for it, and the sponsors of any other cell will do.
	var usual *cell
	for _, l := range s.links {
		if l.cell.known && (usual == nil || l.holds) {
			usual = l.cell
			if l.holds {
				break
			}
		}
	}
	panels := map[Posts]*panel{}
	for _, l := range s.links {
		c := usual
		if l.holds && l.cell.known {
			c = l.cell
		}
		l.panel = nil
		if c != nil && panels[c.posts] == nil {
			panels[c.posts] = h.panelFor(now, s, c.posts)
		}
		if c != nil {
			l.panel = panels[c.posts]
		}
		if l.panel != l.sole {
			l.cell.rouse()
		}
		l.panel.use(l)
		for _, p := range l.permits {
			p.panel.use(l)
		}
	}
	// A new link may be for a home that has moved, and brought along permits with any of the session's supports.
	for _, l := range s.links {
		if !l.holds {
			l.plannedAt = Never
			continue
		}
		l.plannedAt = min(l.plannedAt, now)
		if now-l.plannedAt < Longest {
			for _, p := range s.panels {
				p.use(l)
			}
		}
	}
	s.panels = slices.DeleteFunc(s.panels, func(p *panel) bool { return !p.used })
	s.backings = slices.DeleteFunc(s.backings, func(b *backing) bool { return !b.used })
}

// use keeps a panel, if there is one, for the sake of a link.
func (p *panel) use(l *link) {
	if p == nil {
		return
	}
	p.used = true
	for _, b := range p.backings {
		b.used = true
		b.lane.used = true
		b.lane.cells.add(l.cell.id)
	}
}

func (h *Holder) panelFor(now time.Duration, s *session, posts Posts) *panel {
	var backings [sponsorCount]*backing
	for i, post := range posts {
		backings[i] = s.backingFor(h.laneFor(s.origin, post))
	}
	for _, p := range s.panels {
		if p.backings == backings {
			return p
		}
	}
	made := &panel{backings: backings, madeAt: now, echoedAt: now, failedAt: longAgo, askedAt: Never}
	made.assess(now, s.ttl)
	s.panels = append(s.panels, made)
	return made
}

func (h *Holder) laneFor(origin string, post Post) *lane {
	candidates := h.geography.Candidates(origin, post)
	for _, l := range h.lanes {
		if l.post == post && slices.Equal(l.candidates, candidates) {
			return l
		}
	}
	h.lanesMade++
	made := &lane{id: h.lanesMade, run: longRun, post: post, candidates: candidates, askedAt: Never, plainAskedAt: Never, heardAt: longAgo, lostAt: longAgo, share: 1}
	h.lanes = append(h.lanes, made)
	return made
}

func (s *session) backingFor(l *lane) *backing {
	for _, b := range s.backings {
		if b.lane == l {
			return b
		}
	}
	made := &backing{lane: l}
	s.backings = append(s.backings, made)
	return made
}

// sendRenewals sends each sponsor the renewals that are due.
func (h *Holder) sendRenewals(now time.Duration) {
	// A node that wakes has yet to read what its sponsors answered meanwhile. It judges them at its next renewals.
	resumes := now-h.sentAt > 2*period+gather
	judges := !resumes || h.resumed
	h.resumed = resumes
	for _, s := range h.sessions {
		for _, p := range s.panels {
			if judges {
				p.assess(now, s.ttl)
			}
		}
		if s.troubled() {
			s.rouse()
		}
	}
	h.round++
	for _, l := range h.lanes {
		h.steer(now, l)
		var due []*session
		for _, s := range h.sessions {
			if s.due && s.uses(l) {
				due = append(due, s)
			}
		}
		spared := h.spares(now, l, due)
		for some := range slices.Chunk(due, sessionsPerDatagram) {
			message := encodeRenewals(now, some, l.cells.page(0))
			message.Round = h.round
			message.Unanswered = spared
			if !spared {
				l.ask(now, message)
			}
			h.out.ToNode(l.site(), &wire.RenewalMessage{Sponsor: message})
			h.nameCells(l, message.Sessions, 1)
		}
	}
	for _, s := range h.sessions {
		if s.due {
			for _, p := range s.panels {
				p.askedAt = min(p.askedAt, now)
			}
		}
		s.due = false
	}
	h.due = 0
	h.hurried = false
	h.sentAt = now
}

// steer replaces a sponsor that is silent beside two that answer, and probes the first while it is away.
// A deaf node must keep its sponsors for as long as its permits last, since their withdrawal is what ends those early.
func (h *Holder) steer(now time.Duration, l *lane) {
	answering := 0
	for _, other := range h.lanes {
		// After an outage the nearest answer first.
		if now-other.heardAt < 2*period && other.run > shortRun {
			answering++
		}
	}
	silence := now - l.askedAt
	if len(l.candidates) > 1 && (silence >= replaceAfter && answering >= 2 || silence >= permitTime) {
		h.replace(l, (l.at+1)%len(l.candidates))
		l.probedAt = now
		h.Replacements++
	}
	if l.at > 0 && now-l.probedAt >= replaceAfter {
		l.probedAt = now
		h.out.ToNode(l.candidates[0], &wire.RenewalMessage{Sponsor: &wire.SponsorMessage{}})
	}
}

func encodeRenewals(now time.Duration, sessions []*session, cells cellSet) *wire.SponsorMessage {
	message := &wire.SponsorMessage{Blocks: cells.blocks, BlockCells: cells.bits}
	for _, s := range sessions {
		ttl := s.ttl
		if s.deaf(now) {
			ttl = 0
		}
		message.Sessions = append(message.Sessions, s.id)
		message.Blocked = append(message.Blocked, s.blocked)
		message.Sequences = append(message.Sequences, s.newest().sequence)
		message.TtlsMs = append(message.TtlsMs, uint32(ttl.Milliseconds()))
		message.PatienceMs = append(message.PatienceMs, uint32(s.patienceAt(now).Milliseconds()))
	}
	return message
}
