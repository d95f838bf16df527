package cell

import (
	"cmp"

	"example.com/kestrel/internal/wire"
)

// ration puts a change in the voters' shortage into the log, and reports whether it proposed one. All
// replicas so refuse the same writes, whichever of them has the shortage.
func (c *Cell) ration() bool {
	now, logged := c.Shortage(), c.state.Shortage()
	if c.rationing || now.GetDisk() == logged.GetDisk() && now.GetMemory() == logged.GetMemory() && now.GetSite() == logged.GetSite() {
		return false
	}
	c.rationing = true
	c.propose(&wire.Command{Shortage: cmp.Or(now, &wire.Shortage{})}, 0, func(bool) { c.rationing = false })
	return true
}
