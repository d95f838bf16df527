package permit

import (
	"cmp"
	"slices"
	"time"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

// A touch names at most so many sessions. Any others go in the next.
const sessionsPerTouch = 1024

// cell is a node's dealings with one cell.
type cell struct {
	id    group.ID
	posts Posts
	known bool
	links []*link
	// pending has the touches that are under way, by their numbers. Slow answers do not slow them down, but
	// they stop soon after the answers do, since they could then gain nothing.
	pending map[uint64][]request
	// askedAt is when the first touch since the last answer left, or Never.
	askedAt   time.Duration
	touchedAt time.Duration
	// No touch is due before restsUntil, unless it is the cell's turn or the node's links are narrow.
	restsUntil time.Duration
	// roused says that one of its links has changed since they were last looked at.
	roused bool
}

// request is one session's part in a touch.
type request struct {
	link   *link
	permit *held
}

func (h *Holder) findCell(id group.ID) (int, bool) {
	return slices.BinarySearchFunc(h.cells, id, func(c *cell, id group.ID) int { return cmp.Compare(c.id, id) })
}

func (h *Holder) cell(id group.ID) *cell {
	i, found := h.findCell(id)
	if !found {
		h.cells = slices.Insert(h.cells, i, &cell{id: id, askedAt: Never, pending: map[uint64][]request{}})
	}
	return h.cells[i]
}

// enoughGain is the gain for which a cell is touched. Each cell has its turn once in a [Cycle], and any node
// then touches it early, once, to fall in with the rest. One round of the cell saves all their touches.
func (h *Holder) enoughGain(now time.Duration, c *cell) float64 {
	const turns = uint64(Cycle / period)
	turnAt := h.beatAt + time.Duration(uint64(c.id)%turns)*period
	if ((now-turnAt+period/2)%Cycle+Cycle)%Cycle < period && now-c.touchedAt > period {
		return float64(period) / float64(touchEvery)
	}
	return 1
}

// sendTouches touches each cell where some link is due, and takes along those that are halfway.
// Between renewals it looks only at the cells that have been roused.
func (h *Holder) sendTouches(now time.Duration, all bool) {
	narrow := h.narrow()
	for _, c := range h.cells {
		if !all && !c.roused {
			continue
		}
		c.roused = false
		enough := h.enoughGain(now, c)
		if !narrow && enough == 1 && now < c.restsUntil {
			continue
		}
		due := slices.ContainsFunc(c.links, func(l *link) bool {
			_, gain := l.gain(now, narrow)
			return gain >= enough
		})
		if !due {
			c.rest()
			continue
		}
		h.Touches++
		c.touchedAt = now
		c.askedAt = min(c.askedAt, now)
		touch := &wire.Touch{Holder: h.id, Number: h.Touches}
		var requests []request
		routine := !narrow
		for _, l := range c.links {
			if wish, gain := l.gain(now, narrow); gain >= min(enough, 0.5) && len(requests) < sessionsPerTouch {
				routine = routine && l.onlyExtends(now, wish)
				requests = append(requests, request{l, &wish})
				touch.Sessions = append(touch.Sessions, h.ask(now, l, &wish))
			}
		}
		touch.Sponsors = sponsorsOf(requests)
		c.pending[touch.Number] = requests
		h.out.Touch(c.id, touch, permitTime, routine)
	}
}

// onlyExtends reports whether a wish is for more of the permit that the link has, long before any renewal needs that.
func (l *link) onlyExtends(now time.Duration, wish held) bool {
	has := l.latest()
	if has == nil || has.state != granted || has.panel == nil || l.lossy() || l.outdated {
		return false
	}
	return wish.panel == has.panel && wish.names == has.names && has.ends-now > l.session.ttl+touchEvery
}

func (h *Holder) ask(now time.Duration, l *link, wish *held) *wire.Touch_Session {
	lasts := (wish.ends - now + time.Millisecond - 1).Truncate(time.Millisecond)
	assert(withDrift(lasts) <= Longest, "no permit outlasts what a starting replica assumes")
	wish.sentAt = now
	wish.start = l.session.start(now, wish.panel)
	wish.since = l.cell.askedAt
	contests := l.holds && lasts > touchGap && l.latest().losesSupports()
	wish.state = underWay
	l.permits = append(l.permits, wish)
	l.noteSole()
	l.sentAt = now
	l.outdated = false
	if lasts > 0 {
		l.workBy = max(l.workBy, wish.ends)
	}
	asked := &wire.Touch_Session{Session: l.session.id, LastsMs: uint32(lasts.Milliseconds()), Narrow: h.narrow() || l.session.narrow}
	l.toldNarrow = asked.Narrow
	asked.Lossy = l.panel != nil && (l.panel.failing || l.panel.lossy)
	asked.Contests = contests
	asked.Starved = now < h.starvedUntil
	asked.TtlMs = uint32(l.session.ttl.Milliseconds())
	l.date(wish, asked)
	if wish.panel != nil {
		asked.Supports = slices.Clone(wish.names[:])
	} else {
		h.Unnamed++
	}
	return asked
}

// Touched takes the cell's answer to the touch with a number, or nil if there was none.
func (h *Holder) Touched(now time.Duration, id group.ID, number uint64, answer *wire.Touched) {
	i, found := h.findCell(id)
	assert(found && h.cells[i].pending[number] != nil, "only a touch that is under way ends")
	c := h.cells[i]
	requests := c.pending[number]
	delete(c.pending, number)
	count := len(requests)
	if count > 0 {
		h.delays.noteTouch(now - requests[0].permit.sentAt)
	}
	answered := answer != nil && len(answer.Attachments) == count && len(answer.Newest) == count && len(answer.Barriers) == count
	if answered {
		c.askedAt = Never
		if len(c.pending) > 0 {
			c.askedAt = now
		}
	}
	for i, r := range requests {
		l := r.link
		l.pause = min(max(2*l.pause, period/2), touchEvery)
		switch {
		case l.gone || !answered:
			r.permit.state = unknown
		case answer.Index <= max(l.attachment, l.goneAt) && answer.Attachments[i] != l.attachment:
			// An attach, or the news of the session's end, has overtaken the touch.
			r.permit.state = unknown
			l.pause = 0
			h.eager = true
		default:
			h.grant(now, r, answer, i)
		}
		l.prune(now)
		l.noteSole()
	}
}

// times is what an answer says of one session's: see [wire.Touched].
type times struct {
	index                 uint64
	unwritten, left, down time.Duration
}

// timesOf takes a cell that gives none to have a whole permit, and to have had an election.
func timesOf(answer *wire.Touched, i int) times {
	said := times{index: answer.Index, left: Longest, down: 2 * touchGap}
	if i < len(answer.UnwrittenMs) {
		said.unwritten = milliseconds(answer.UnwrittenMs[i])
	}
	if i < min(len(answer.LeftMs), len(answer.DownMs)) {
		said.left = milliseconds(answer.LeftMs[i])
		said.down = milliseconds(answer.DownMs[i])
	}
	return said
}

// grant takes one session's part of an answer.
func (h *Holder) grant(now time.Duration, r request, answer *wire.Touched, i int) {
	l := r.link
	if answer.Attachments[i] != l.attachment {
		l.reattach(answer.Attachments[i])
	}
	said := timesOf(answer, i)
	r.permit.since = min(r.permit.since, now-said.unwritten)
	l.overtook = said.unwritten > touchGap && l.panel != nil && l.panel.failsForLoss(now-said.unwritten)
	l.answered(now, r.permit, said)
	l.newest = max(l.newest, answer.Newest[i])
	l.barrier = max(l.barrier, answer.Barriers[i])
	if i < len(answer.Openings) {
		l.openings = max(l.openings, answer.Openings[i])
	}
	if l.attachment == 0 {
		r.permit.state = unknown
		// The same entry may yet attach it.
		l.goneAt = max(l.goneAt+1, answer.Index) - 1
	} else {
		r.permit.state = granted
		l.pause = 0
		// At the next beat, a touch is behind the writes that the controller makes on this answer.
		h.eager = h.eager || !l.lossy()
	}
	l.advance(now)
	h.out.Confirm(l.session.id, []*wire.Confirmation{l.describe(&wire.Confirmation{})})
}
