package cell

import "example.com/kestrel/internal/core/lease"

// PoolRegion names the controllers of one pool in one region.
type PoolRegion struct{ Pool, Region string }

// Holdings counts the records that those hold in the cell.
func (c *Cell) Holdings() map[PoolRegion]int {
	held := map[PoolRegion]int{}
	c.state.Sessions(func(session lease.Session) bool {
		if session.Pool != "" && session.Held > 0 {
			held[PoolRegion{session.Pool, c.Geography.RegionOf(session.Site)}] += session.Held
		}
		return true
	})
	return held
}
