package sim

import (
	"slices"
	"time"

	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/core/replica/detector"
)

// troubleLingers is how long after its trouble a controller may take to be heard again.
const troubleLingers = 500 * time.Millisecond

// noteTrouble records when each controller was last in a state that could rightly cost it its leases.
func (w *world) noteTrouble() {
	for _, c := range w.controllers {
		for cell := range c.links {
			if k := &c.links[cell]; c.up && !w.blameless(c, cell) {
				k.troubledAt = w.now
			}
		}
	}
}

// blameless reports whether a controller that knows it holds a lease is doing all it must to keep
// it: it reaches a majority, or every voter that runs, or no majority can be reached by anyone.
func (w *world) blameless(c *controller, cell int) bool {
	n, l := &w.network, w.ledgers[cell]
	holds := slices.ContainsFunc(c.holdings, func(h *holding) bool { return h.cell == cell && !h.moving })
	if !holds || !c.running() || !c.site.running() || n.storms > 0 || c.stalled || c.site.cloggedUntil > w.now {
		return false
	}
	voters := l.voters()
	reaches := func(from *site, counts func(*site, int) bool) bool {
		return l.majority(func(s *site) bool { return counts(s, cell) && n.linked(from, s) })
	}
	// A heartbeat that straggles in from before a split tells a voter that it is still in touch.
	haunted := n.ghostAt != 0 && w.now-n.ghostAt < detector.HeardFor
	headless := !haunted && !slices.ContainsFunc(voters, func(s *site) bool { return s.running() && reaches(s, (*site).present) })
	return headless || reaches(c.site, (*site).working) || !slices.ContainsFunc(voters, func(s *site) bool { return s.running() && !n.linked(c.site, s) })
}

// checkExpiry fails if a session has been blameless since before its last confirmed renewal.
func (w *world) checkExpiry(cell int, session lease.Session) {
	c := w.controller(uint64(session.ID))
	if c == nil || session.Held == 0 || session.TTL < w.sessionTTL() || !w.saneClocks() || w.loss > mildLoss {
		return
	}
	if k := c.links[cell]; k.attachment == session.Attachment && k.troubledAt+troubleLingers < k.confirmedAt {
		w.fail(healthyOwners, "%v expired in cell %d; its last confirmed renewal left at %v", c, cell, k.confirmedAt)
	}
}
