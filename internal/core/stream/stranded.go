package stream

import (
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/wire"
)

// Redirect looks at what waits for cells without a leader, which cannot say that a home has left them. If the map now has the
// home elsewhere, its operations go there, and its calls end so that their callers can. An operation that may yet apply stays.
//
// It returns since when the latest of the cells that still keep something waiting has been silent, or zero if there is none,
// and the homes that wait for those.
func (c *Caller) Redirect() (silentSince time.Time, homes []string) {
	var moved []*Operation
	for _, g := range c.groups {
		if g.fresh(c.now) {
			g.strandedAt = time.Time{}
			continue
		}
		waiting := map[string]bool{}
		left := func(home string) bool {
			cell, known := c.Map.Home(home)
			if known && cell == g.id {
				waiting[home] = true
			}
			return known && cell != g.id
		}
		for _, k := range slices.Clone(g.calls) {
			if left(k.Home) {
				c.giveUp(k, "no longer has the home")
			}
		}
		g.queue.drop(func(op *Operation) bool {
			// The map names a frozen home's old cell, on purpose.
			goes := left(op.Home) && op.open == 0 && op.search.lead.GetPhase() != wire.HomeState_FROZEN
			if goes {
				op.search = HomeSearch{Home: op.Home}
				moved = append(moved, op)
			}
			return goes
		})
		switch {
		case len(waiting) == 0:
		case g.strandedAt.IsZero() || g.strandedAt.Before(g.ledAt):
			// The node may only have had no reason to call the cell.
			g.strandedAt = c.now
		case c.now.Sub(g.strandedAt) >= StrandedAfter:
			homes = append(homes, slices.Sorted(maps.Keys(waiting))...)
			if g.strandedAt.After(silentSince) {
				silentSince = g.strandedAt
			}
		}
	}
	slices.SortFunc(moved, bySubmission)
	c.route(moved)
	return silentSince, homes
}
