package route

import (
	"strings"
	"sync"
	"time"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/stream"
	"example.com/kestrel/internal/wire"
)

// A move needs no parent, so the maps may not know of it. Its old cell sends callers on, unless that is down, or has since
// refused the home's return. The node then asks every cell which homes it serves.

const (
	// redirectPeriod is how often a busy caller looks at what waits for silent cells.
	redirectPeriod = 500 * time.Millisecond
	// A cell that has answered is asked again after this long, if the trouble lasts.
	seekAgainAfter = time.Minute
)

// seeking is what a node remembers of its questions to all cells.
type seeking struct {
	mu         sync.Mutex
	asking     map[group.ID]bool
	answeredAt map[group.ID]time.Time
	// Cells have denied having homes from deniedSince until deniedAt, with no long pause. The caller's lock guards these.
	deniedSince, deniedAt time.Time
}

// redirect runs under the caller's lock.
func (c *Caller) redirect() {
	if time.Since(c.redirectedAt) < redirectPeriod || c.ctx.Err() != nil {
		return
	}
	c.redirectedAt = time.Now()
	if since := c.core.Redirect(); !since.IsZero() {
		c.seek(since)
	}
}

// denied notes that a cell knew nothing of a home that the table gives it. For a new home that passes in a moment.
func (c *Caller) denied() {
	c.with(func() {
		s, now := &c.seeking, time.Now()
		if now.Sub(s.deniedAt) > stream.StrandedAfter {
			s.deniedSince = now
		}
		s.deniedAt = now
		if now.Sub(s.deniedSince) >= stream.StrandedAfter {
			c.seek(s.deniedSince)
		}
	})
}

// seek asks each cell that has not answered since some trouble began. It runs under the caller's lock.
func (c *Caller) seek(since time.Time) {
	if c.config.Strain().Swamped() {
		// The silence is then likely the node's own, and more calls would add to it.
		return
	}
	stats := CellQuery{Query: &wire.Query{Kind: &wire.Query_Stats{Stats: &wire.StatsQuery{}}}}
	for _, cell := range c.config.Table.Cells() {
		if c.seeking.begin(cell, since) {
			c.core.Start(stats.Request(cell), deadlineOf(c.ctx), func(response Response, err error) {
				c.seeking.end(cell, err == nil && c.learnHomes(cell, response))
			})
		}
	}
}

func (c *Caller) learnHomes(cell group.ID, response Response) bool {
	answer, err := response.Answer()
	for _, home := range answer.GetStats().GetHomes() {
		if known, _ := c.config.Table.Home(home.Name); known != cell && home.Phase == wire.HomeState_SERVING {
			c.config.Table.SetHome(strings.Clone(home.Name), cell, home.Epoch)
		}
	}
	return err == nil
}

// begin reports whether a cell is to be asked now.
func (s *seeking) begin(cell group.ID, since time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if at := s.answeredAt[cell]; s.asking[cell] || at.After(since) && time.Since(at) < seekAgainAfter {
		return false
	}
	if s.asking == nil {
		s.asking, s.answeredAt = map[group.ID]bool{}, map[group.ID]time.Time{}
	}
	s.asking[cell] = true
	return true
}

func (s *seeking) end(cell group.ID, answered bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.asking, cell)
	if answered {
		s.answeredAt[cell] = time.Now()
	}
}
