package client

import (
	"time"

	"example.com/kestrel/internal/shared/limits"
)

// heirCheck finds out whether a grant would reach a standby. It uses a connection of its own, since on
// the session's a page that cannot cross would stop the small writes too. The session's lock guards it.
type heirCheck struct {
	// since is when the last echo left, or zero if it has come back.
	since   time.Time
	running bool
}

// failing lasts for a failover's time, in which the session inherits last.
func (c *heirCheck) failing() bool {
	waited := time.Since(c.since)
	return limits.RenewalPeriod < waited && waited < limits.RequestTimeout
}

// checkPath needs the lock.
func (s *Session) checkPath(l *link, bytes int) {
	c := &s.heirCheck
	if bytes == 0 || c.running {
		return
	}
	c.running = true
	c.since = time.Now()
	go func() {
		lost := s.leavesEchoApart(l.life, l.node, min(bytes, longestEchoBytes))
		s.mu.Lock()
		defer s.unlock()
		c.running = false
		if !lost {
			c.since = time.Time{}
		}
	}()
}
