package stream

import (
	"cmp"
	"time"

	"example.com/kestrel/internal/shared/limits"
)

// traffic tells a narrow way from a dead one. Both are silent, since every word waits behind a large message, but
// on the first the connection's bytes keep moving.
type traffic struct {
	// So many bytes had moved to and from a site when it was last looked at.
	site     string
	bytes    int64
	lookedAt time.Time
	// until is how long they account for the silence.
	until time.Time
}

// flows reports whether the connection that the group's answers should come by is busy with other bytes.
func (c *Caller) flows(g *groupState) bool {
	f, s, site := &g.traffic, &g.stream, g.leader
	if len(s.frames) > 0 {
		site = cmp.Or(s.via, s.to.site)
	}
	since := c.now.Sub(f.lookedAt)
	// Only what has moved during this silence counts.
	known := site == f.site && since < 2*flowLasts && !f.lookedAt.Before(s.heardAt)
	if site != "" && (!known || since >= pingPeriod) {
		bytes := c.Network.Moved(site)
		if known {
			credit := max(f.until.Sub(f.lookedAt), 0) + time.Duration(bytes-f.bytes)*time.Second/limits.NarrowestLink
			f.until = f.lookedAt.Add(min(credit, since+flowLasts))
		}
		f.site, f.bytes, f.lookedAt = site, bytes, c.now
	}
	return c.now.Before(f.until)
}
