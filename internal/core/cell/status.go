package cell

import "example.com/kestrel/internal/wire"

// Status describes the replica and its view of the cell.
func (c *Cell) Status() *wire.ReplicaStatus {
	status := c.Replica.Status()
	status.FailingOver = c.now < c.burst.overAt || c.deals > 0 || c.Bursting()
	status.Traffic = c.Traffic()
	return status
}
