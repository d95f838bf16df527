package route

import (
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/stream"
	"example.com/kestrel/internal/wire"
)

// A move needs no parent, so the maps may not know of it. Its old cell sends callers on, unless that is down, or has since
// refused the home's return. The node then has a canvasser ask every cell which homes it serves.

const (
	// redirectPeriod is how often a busy caller looks at what waits for silent cells, and the least time between two questions.
	redirectPeriod = 500 * time.Millisecond
	// While a trouble lasts, its questions go to the next canvasser after each seekTurn.
	seekTurn = 6 * time.Second
)

// seeking is what a node remembers of the homes that it cannot reach. The caller's lock guards it.
type seeking struct {
	// homes wait for the next question, which may be asked at askAt unless one is under way.
	homes  map[string]bool
	askAt  time.Time
	asking bool
	// Cells have denied having homes from deniedSince until deniedAt, with no long pause.
	deniedSince, deniedAt time.Time
}

// redirect runs under the caller's lock.
func (c *Caller) redirect() {
	if time.Since(c.redirectedAt) < redirectPeriod || c.ctx.Err() != nil {
		return
	}
	c.redirectedAt = time.Now()
	if since, homes := c.core.Redirect(); !since.IsZero() {
		c.seek(since, homes...)
	}
}

// denied notes that a cell knew nothing of a home that the table gives it. For a new home that passes in a moment.
func (c *Caller) denied(home string) {
	c.with(func() {
		s, now := &c.seeking, time.Now()
		if now.Sub(s.deniedAt) > stream.StrandedAfter {
			s.deniedSince = now
		}
		s.deniedAt = now
		if now.Sub(s.deniedSince) >= stream.StrandedAfter {
			c.seek(s.deniedSince, home)
		}
	})
}

// seek asks where some homes have been since some trouble began. It runs under the caller's lock.
func (c *Caller) seek(since time.Time, homes ...string) {
	s, now := &c.seeking, time.Now()
	// A swamped node's silence is likely its own, and more calls would add to it.
	if c.config.Strain().Swamped() || c.ctx.Err() != nil {
		return
	}
	if s.homes == nil {
		s.homes = map[string]bool{}
	}
	for _, home := range homes {
		s.homes[home] = true
	}
	if s.asking || now.Before(s.askAt) {
		return
	}
	question := &wire.Canvass{Homes: slices.Collect(maps.Keys(s.homes)), TroubledMs: uint32(now.Sub(since).Milliseconds())}
	s.homes, s.askAt, s.asking = nil, now.Add(redirectPeriod), true
	c.lookups.Go(func() {
		c.canvass(c.ctx, question, int(now.Sub(since)/seekTurn), func(answer *wire.Canvass) { c.learnHomes(answer.Places) })
		c.mu.Lock()
		defer c.mu.Unlock()
		s.asking = false
	})
}

func (c *Caller) learnHomes(places []*wire.Canvass_Place) {
	for _, place := range places {
		if known, _ := c.config.Table.Home(place.Home); known != group.ID(place.Cell) {
			c.config.Table.SetHome(place.Home, group.ID(place.Cell), place.Epoch)
		}
	}
}
