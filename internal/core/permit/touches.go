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

// cell is a node's dealings with one cell. It has one touch under way at most.
type cell struct {
	id    group.ID
	posts Posts
	known bool
	links []*link
	// pending lists the links in that touch.
	pending []*link
	// askedAt is when the first touch since the last answer left, or Never.
	askedAt time.Duration
}

// link is a session's dealings with one cell.
type link struct {
	session     *session
	cell        *cell
	holds, gone bool
	// toldNarrow is what its last touch said of the node's links.
	toldNarrow bool
	// panel has the sponsors that its next permit should name, or is nil if the cell's regions are not known.
	panel *panel
	// permit is the one that confirms renewals, and asked the one whose touch is under way.
	permit, asked held
	// provenAt is the time of the last renewal that did not say that its writes here are blocked.
	provenAt time.Duration
	// The last touch left at sentAt. The cell last answered one at answeredAt, which is Never until then.
	sentAt, answeredAt time.Duration
	// That one had left at answeredSentAt, and was saved at a log index.
	answeredSentAt time.Duration
	answeredIndex  uint64
	// pause is how long to leave after a touch. It grows while they bring no permit.
	pause time.Duration

	attachment, newest, barrier, goneAt uint64
	confirmed                           renewal
	inDoubt                             bool
}

// held is a permit as its node knows it. The zero value is none.
type held struct {
	// panel is nil if it names no supports.
	panel *panel
	names [sponsorCount]uint64
	ends  time.Duration
}

func (p held) exists() bool { return p.ends != 0 }

func (h *Holder) findCell(id group.ID) (int, bool) {
	return slices.BinarySearchFunc(h.cells, id, func(c *cell, id group.ID) int { return cmp.Compare(c.id, id) })
}

func (h *Holder) cell(id group.ID) *cell {
	i, found := h.findCell(id)
	if !found {
		h.cells = slices.Insert(h.cells, i, &cell{id: id, askedAt: Never})
	}
	return h.cells[i]
}

// wish returns the permit that the link would ask for now, or false if it should wait for its sponsors.
//
// It counts from the last moment at which the way was known to work in both directions. So a node whose touches
// arrive and whose answers do not, last answered at 0 s, can get no permit beyond 13 s.
func (l *link) wish(now time.Duration) (held, bool) {
	s := l.session
	date := l.provenAt
	if l.answeredAt != Never {
		date = min(date, l.answeredAt+intervalFor(s.ttl))
	}
	wish := held{ends: max(date+lengthFor(s.ttl), now+1)}
	trial := min(wish.ends, now+trialTime)
	p := l.panel
	if p == nil || p.waited(now) >= unsupportedAfter {
		if !l.permit.exists() || l.permit.panel != nil {
			wish.ends = trial
		}
		return wish, true
	}
	given := 0
	for i, b := range p.backings {
		wish.names[i] = b.number
		if b.number != 0 {
			given++
		}
	}
	// The answer to the attach is believed for a TTL, so the first touch cannot wait for more than a part of that.
	impatient := now-p.madeAt >= min(s.ttl, unsupportedAfter)/3
	switch {
	case given == sponsorCount, given == sponsorCount-1 && impatient:
		wish.panel = p
		return wish, true
	case l.permit.exists():
		wish.panel = l.permit.panel
		wish.names = l.permit.names
		return wish, l.permit.panel != nil || l.permit.ends-now < trialTime/2
	}
	return held{ends: trial}, impatient
}

// gain is how much a touch would be worth now, in intervals. It is due at one.
func (l *link) gain(now time.Duration, narrow bool) (held, float64) {
	s := l.session
	if now < l.sentAt+l.pause || now-s.newest().at > touchGap {
		return held{}, 0
	}
	wish, ready := l.wish(now)
	switch {
	case !ready:
		return wish, 0
	case !l.permit.exists():
		return wish, 1
	case (wish.names != l.permit.names || narrow != l.toldNarrow) && now-l.sentAt >= touchGap && wish.ends > now+s.ttl:
		return wish, 1
	}
	// Renewals come a little early or late, and the touch should not slip to the next for that.
	return wish, float64(wish.ends-l.permit.ends+gather) / float64(intervalFor(s.ttl))
}

// sendTouches touches each cell where some link is due, and takes along those that are halfway.
func (h *Holder) sendTouches(now time.Duration) {
	narrow := h.narrow()
	for _, c := range h.cells {
		due := c.pending == nil && slices.ContainsFunc(c.links, func(l *link) bool {
			_, gain := l.gain(now, narrow)
			return gain >= 1
		})
		if !due {
			continue
		}
		touch := &wire.Touch{}
		for _, l := range c.links {
			if wish, gain := l.gain(now, narrow); gain >= 0.5 && len(c.pending) < sessionsPerTouch {
				c.pending = append(c.pending, l)
				touch.Sessions = append(touch.Sessions, h.ask(now, l, wish))
			}
		}
		h.Touches++
		c.askedAt = min(c.askedAt, now)
		h.out.Touch(c.id, touch, permitTime)
	}
}

func (h *Holder) ask(now time.Duration, l *link, wish held) *wire.Touch_Session {
	lasts := (wish.ends - now + time.Millisecond - 1).Truncate(time.Millisecond)
	assert(withDrift(lasts) <= Longest, "no permit outlasts what a starting replica assumes")
	l.asked = wish
	l.sentAt = now
	asked := &wire.Touch_Session{Session: l.session.id, LastsMs: uint32(lasts.Milliseconds()), Narrow: h.narrow()}
	l.toldNarrow = asked.Narrow
	if age := now - l.answeredSentAt + time.Millisecond; l.answeredIndex != 0 && age < 2*Longest {
		asked.After = l.answeredIndex
		asked.AfterMs = uint32(age.Milliseconds())
	}
	if wish.panel != nil {
		asked.Supports = slices.Clone(wish.names[:])
	} else {
		h.Unnamed++
	}
	return asked
}

// Touched takes the cell's answer to a touch, or nil if there was none.
func (h *Holder) Touched(now time.Duration, id group.ID, answer *wire.Touched) {
	i, found := h.findCell(id)
	assert(found && h.cells[i].pending != nil, "only a touch that is under way ends")
	links := h.cells[i].pending
	h.cells[i].pending = nil
	count := len(links)
	answered := answer != nil && len(answer.Attachments) == count && len(answer.Newest) == count && len(answer.Barriers) == count
	if answered {
		h.cells[i].askedAt = Never
	}
	for i, l := range links {
		asked := l.asked
		l.asked = held{}
		l.pause = min(max(2*l.pause, period/2), touchEvery)
		if l.gone || !answered {
			continue
		}
		l.answeredAt = now
		l.answeredSentAt = l.sentAt
		l.answeredIndex = answer.Index
		if answer.Index <= l.attachment && answer.Attachments[i] != l.attachment {
			// The attach has overtaken the touch.
			l.pause = 0
			h.eager = true
			continue
		}
		if answer.Attachments[i] != l.attachment {
			l.reattach(answer.Attachments[i])
		}
		l.newest = answer.Newest[i]
		l.barrier = answer.Barriers[i]
		if l.attachment == 0 {
			// The same entry may yet attach it.
			l.goneAt = max(answer.Index, 1) - 1
		} else if asked.names != l.permit.names || asked.ends > l.permit.ends {
			l.permit = asked
			l.pause = 0
			h.eager = true
		}
		l.advance()
		h.out.Confirm(l.session.id, []*wire.Confirmation{l.confirmation()})
	}
}

func (l *link) reattach(attachment uint64) {
	l.attachment = attachment
	l.permit = held{}
	l.confirmed = renewal{}
	l.newest = 0
	l.barrier = 0
}

// advance finds the newest renewal that the permit covers, and reports whether that is news.
func (l *link) advance() bool {
	if !l.permit.exists() {
		return false
	}
	s := l.session
	supported := s.newest().sequence
	if p := l.permit.panel; p != nil {
		var answered [sponsorCount]uint64
		for i, b := range p.backings {
			if b.number == l.permit.names[i] {
				answered[i] = b.sequence
			}
		}
		supported = middle(answered[0], answered[1], answered[2])
	}
	for _, r := range slices.Backward(s.renewals) {
		if r.sequence <= l.confirmed.sequence {
			break
		}
		if r.sequence <= supported && r.at+s.ttl <= l.permit.ends {
			l.confirmed = r
			return true
		}
	}
	return false
}

func (l *link) confirmation() *wire.Confirmation {
	assert(l.confirmed.sequence == 0 || l.attachment != 0, "only an attached session is confirmed")
	return &wire.Confirmation{
		Session: l.session.id, Cell: uint64(l.cell.id), Attachment: l.attachment, Sequence: l.confirmed.sequence,
		Newest: l.newest, Barrier: l.barrier, GoneAt: l.goneAt,
	}
}

// fallsIntoDoubt reports, once for each time, that the last confirmed renewal of an owner has outlived its TTL.
func (l *link) fallsIntoDoubt(now time.Duration) bool {
	was := l.inDoubt
	l.inDoubt = l.holds && l.confirmed.sequence > 0 && now > l.confirmed.at+l.session.ttl
	return l.inDoubt && !was
}
