package cell

import (
	"time"

	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/wire"
)

// explain adds to expiries what only this leader knows of them, for the cell's history.
func (c *Cell) explain(expiries []*wire.SessionRound) {
	if len(expiries) == 0 {
		return
	}
	silent, heard := map[string]uint32{}, map[string]bool{c.Geography.RegionOf(c.Site): true}
	for _, peer := range c.Replica.Status().Peers {
		if peer.Witness {
			// Its silence shows late.
			continue
		}
		if region := c.Geography.RegionOf(peer.Site); peer.SilentMs < uint64(c.Scaled(voterGoneAfter).Milliseconds()) {
			heard[region] = true
		} else {
			silent[region]++
		}
	}
	for _, named := range expiries {
		session, _ := c.state.Session(lease.SessionID(named.Session))
		named.SilentMs = uint32(c.state.Unheard(session.ID).Milliseconds())
		if region := c.Geography.RegionOf(session.Site); !heard[region] {
			named.SilentVoters = silent[region]
		}
	}
}

// TakeFailoverTimes returns how long each failover took that has ended since the last call. Only
// the leader tells, so that each counts once.
func (c *Cell) TakeFailoverTimes() []time.Duration {
	if took := c.state.TakeFailoverTimes(); c.Leading() {
		return took
	}
	return nil
}
