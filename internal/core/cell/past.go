package cell

import (
	"iter"
	"time"

	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/wire"
)

// feedPause is the longest that feeds wait for a burst. They then run for as long, so a flapping controller cannot stop them.
const feedPause = 2 * time.Second

func (c *Cell) pauseFeeds() {
	if c.burst.near && c.now > c.feedsResumeAt+feedPause {
		c.feedsResumeAt = c.now + feedPause
	}
	c.state.FeedsWait = c.now < c.feedsResumeAt
}

// Past is [lease.State.Past].
func (c *Cell) Past(query *wire.WatchQuery, maxBytes int) *wire.Answer {
	return c.state.Past(query, maxBytes)
}

// LastChanges returns the past changes that no checkpoint has saved, or nil. It is for a replica that is being deleted.
func (c *Cell) LastChanges() iter.Seq[replica.ChangeBlock] {
	blocks, _ := c.state.TakeChanges()
	return blocks
}
