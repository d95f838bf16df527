package client

import (
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/shared/sleep"
)

// A waiter steps aside once its echo has been missing for stepAsideAfter. The record moves about 3 s after the check.
const stepAsideAfter = 1500 * time.Millisecond

// heirCheck finds out whether a grant would reach a standby or a waiter. It uses a connection of its own, since on
// the session's a page that cannot cross would stop the small writes too. The session's lock guards it.
type heirCheck struct {
	// since is when the check began, or zero if its echo has come back.
	since   time.Time
	running bool
	// aside has the keys whose queues the session has left for it.
	aside map[string]bool
}

// failing lasts for a failover's time, in which the session inherits last.
func (c *heirCheck) failing() bool {
	waited := time.Since(c.since)
	return limits.RenewalPeriod < waited && waited < limits.RequestTimeout
}

// keepsOut reports whether the session must not yet queue for a key again.
func (c *heirCheck) keepsOut(key string) bool { return c.aside[key] && c.failing() }

// checkPath needs the lock.
func (s *Session) checkPath(l *link, page *kestrelv1.EventsResponse) {
	c, bytes := &s.heirCheck, int(page.GetCheckBytes())
	if bytes == 0 {
		return
	}
	if !c.running {
		*c = heirCheck{since: time.Now(), running: true, aside: map[string]bool{}}
		go s.echoUntilChecked(l, min(bytes, longestEchoBytes))
	}
	if began, cell := c.since, page.GetCursor().GetCell(); page.ChecksWaiter {
		time.AfterFunc(stepAsideAfter-time.Since(began), func() { s.stepAside(cell, began) })
	}
}

// echoUntilChecked sends one echo, and more for as long as a waiter has stepped aside.
func (s *Session) echoUntilChecked(l *link, bytes int) {
	for again := true; again; {
		lost := s.leavesEchoApart(l.life, l.node, bytes)
		linked := !lost || sleep.For(l.life, retryPause)
		s.mu.Lock()
		c := &s.heirCheck
		// The next link may take another path.
		if !lost || !linked && len(c.aside) > 0 {
			c.since = time.Time{}
		}
		again = len(c.aside) > 0 && c.failing()
		c.running = again
		s.unlock()
	}
}

// stepAside leaves a cell's queues if a check is still without its echo. A grant that cannot
// cross would keep the record from the next in line, and cost the session its other leases.
func (s *Session) stepAside(cell uint64, checkBegan time.Time) {
	s.mu.Lock()
	defer s.unlock()
	c, a := &s.heirCheck, s.attachments[cell]
	if a == nil || !c.running || !c.since.Equal(checkBegan) {
		return
	}
	for waiting := range a.queued {
		c.aside[waiting.key] = true
		waiting.restart()
	}
}
