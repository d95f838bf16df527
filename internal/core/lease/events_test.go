package lease

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"example.com/kestrel/internal/wire"
)

// A mirror that applies a watch's events must see each one change the record, and miss no change.
func TestEachEventIsOneChange(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c, mirror := newCell(t), map[string]event{}
		for seen, steps := 0, 0; steps < 300; steps++ {
			c.command(drawCommand(t, c))
			h := c.homes["h"]
			for ; seen < h.events.len(); seen++ {
				e := *h.events.at(seen)
				before := mirror[e.key]
				if e.kind == wire.Event_OWNER && e.owner != "" {
					require.Greater(t, e.fence, before.fence, "%s is granted", e.key)
				} else {
					require.NotEmpty(t, before.owner, "%s has no owner before %v", e.key, e.kind)
					require.Equal(t, before.fence, e.fence, e.key)
				}
				if mirror[e.key] = e; e.kind == wire.Event_DELETE {
					delete(mirror, e.key)
				}
			}
			for key, r := range c.records {
				// The lease of a session that has ended is reported when it is settled.
				if h.serving() && (r.owner.session == nil || r.held()) {
					require.Equal(t, r.ownerName(), mirror[key].owner, key)
				}
			}
		}
	})
}
