package gateway

import (
	"sync"
	"time"

	"example.com/kestrel/internal/core/permit"
	"example.com/kestrel/internal/core/strain"
)

const (
	mostScouts = 4
	scoutFor   = permit.OverdueAfter
)

// scouts decides which sessions are told that their node is blocked. Each then reads through all its neighbours, and
// all would find the same. So on a full machine a few take turns to look, and the rest are told once one has left.
type scouts struct {
	mu        sync.Mutex
	turns     [mostScouts]turn
	escapedAt time.Time
}

type turn struct {
	session uint64
	ends    time.Time
}

func (c *scouts) admit(session uint64, node strain.Reading, now time.Time) bool {
	if !node.Full {
		return true
	}
	if node.Swamped() {
		// The answers are likely here and unread.
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if now.Sub(c.escapedAt) < scoutFor {
		return true
	}
	var free *turn
	for i, t := range c.turns {
		if !now.Before(t.ends) {
			free = &c.turns[i]
		} else if t.session == session {
			return true
		}
	}
	if free != nil {
		*free = turn{session, now.Add(scoutFor)}
	}
	return free != nil
}

// escaped says that a session which was told has found a better node.
func (c *scouts) escaped(now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.escapedAt = now
}
