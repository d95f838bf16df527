package cell

import (
	"slices"
	"strings"

	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/wire"
)

// passOnAsked tells the leader of the undealt records that have been read here. If that is lost they go in their turn.
func (c *Cell) passOnAsked() {
	keys := c.state.TakeAsked()
	if len(keys) == 0 {
		return
	}
	unsettled, _ := c.state.Backlog()
	switch leader := c.Leader(); {
	case c.Leading():
		c.want(keys)
	case leader != "" && (unsettled > 0 || c.Bursting()):
		c.Network.Send(leader, replica.PathRequest, &wire.Envelope{Group: uint64(c.Group), Wanted: keys})
	}
}

// want has some records go first in the next deal, if others are being held back.
func (c *Cell) want(keys []string) {
	for _, key := range keys {
		if c.pace.total > 0 && len(c.wanted) < lease.MaxAsked && !slices.Contains(c.wanted, key) {
			c.wanted = append(c.wanted, strings.Clone(key))
		}
	}
}
