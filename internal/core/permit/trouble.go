package permit

import (
	"cmp"
	"slices"
	"time"

	"example.com/kestrel/internal/core/group"
)

// OverdueAfter is when a node tells its controllers to look for another: a touch is still unanswered, and the next is due.
// The permit then has 4 s left for the move. Nobody is ended for it.
const OverdueAfter = touchEvery

func (c *cell) overdue(now time.Duration) bool { return now-OverdueAfter >= c.askedAt }

// Outlook is what a node can tell a session of its renewals.
type Outlook struct {
	// These are [Holder.Overdue], [Holder.Grace] and [Holder.TimeLeft].
	Overdue     []group.ID
	Grace, Left time.Duration
	// Shared says that the node is short of time, and that its neighbours are too. A holder does not know that.
	Shared bool
}

// Outlook changes nothing.
func (h *Holder) Outlook(now time.Duration, id uint64) Outlook {
	return Outlook{Overdue: h.Overdue(now, id), Grace: h.Grace(now, id), Left: h.TimeLeft(now, id)}
}

// Late reports whether sponsors have just answered late, on ways that lose nothing.
func (h *Holder) Late(now time.Duration) bool { return now < h.lateUntil }

// Overdue lists the session's cells that leave the node's touches unanswered, or whose way is narrow and blocked.
func (h *Holder) Overdue(now time.Duration, id uint64) (cells []group.ID) {
	if s := h.session(id); s != nil {
		for _, l := range s.links {
			// A long TTL leaves less time, and its next touch is due sooner.
			if s.stuck || now-min(OverdueAfter, 2*intervalFor(s.ttl)) >= l.cell.askedAt {
				cells = append(cells, l.cell.id)
			}
		}
	}
	return cells
}

// Grace is how much more silence than its TTL a session's sponsors have been asked to allow. One whose TTL covers
// a pressed node's stalls is still told of the period that lets it renew half as often.
func (h *Holder) Grace(now time.Duration, id uint64) time.Duration {
	s := h.session(id)
	if s == nil {
		return 0
	}
	patience := s.patienceAt(now)
	if s.pressed > 0 {
		patience = max(patience, min(s.ttl+period, mostPatience))
	}
	return max(patience-s.ttl, 0)
}

// TimeLeft is how long a session on a lossy way has to show that it works, or else zero. It may be negative.
// One that has come from such a way keeps its time until the cell answers, since the node may have yet to notice the loss.
func (h *Holder) TimeLeft(now time.Duration, id uint64) (left time.Duration) {
	s := h.session(id)
	if s == nil || s.broughtBy == Never && !slices.ContainsFunc(s.panels, func(p *panel) bool { return p.lossy }) {
		return 0
	}
	for _, l := range s.links {
		untried := s.broughtBy != Never && l.arrivedAt != Never && l.answeredAt == Never
		if l.holds && (l.lossy() || untried) && l.workBy != longAgo {
			left = min(cmp.Or(left, Never), cmp.Or(l.workBy-now, -1))
		}
	}
	return left
}

// Trouble is what an operator should know of a node's permits.
type Trouble struct {
	// Cut lists the cells that have answered no touch for so long that their permits are about to run out.
	Cut []group.ID
	// Deaf says that some session's renewals get no answer from its sponsors.
	Deaf bool
}

// Trouble changes nothing.
func (h *Holder) Trouble(now time.Duration) (trouble Trouble) {
	for _, c := range h.cells {
		if len(c.links) > 0 && c.overdue(now-touchEvery/2) {
			trouble.Cut = append(trouble.Cut, c.id)
		}
	}
	trouble.Deaf = slices.ContainsFunc(h.sessions, func(s *session) bool {
		return len(s.panels) > 0 && now-s.newest().at <= touchGap && s.deaf(now)
	})
	return trouble
}
