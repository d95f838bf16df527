package cell

import (
	"iter"

	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/wire"
)

// Past is [lease.State.Past].
func (c *Cell) Past(query *wire.WatchQuery, maxBytes int) *wire.Answer {
	return c.state.Past(query, maxBytes)
}

// LastChanges returns the past changes that no checkpoint has saved, or nil. It is for a replica that is being deleted.
func (c *Cell) LastChanges() iter.Seq[replica.ChangeBlock] {
	blocks, _ := c.state.TakeChanges()
	return blocks
}
