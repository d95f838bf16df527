package standbys

import (
	"cmp"
	"maps"
	"net"
	"slices"
	"time"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/placement"
	"example.com/kestrel/internal/core/standby"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/wire"
)

// census is a cell's latest account of its pools, and the one before.
type census struct {
	pools, before map[string]*wire.Stats_Pool
	homes         []*wire.HomeState
	// owed names the controllers to which records are to fail back.
	owed []string
	// at is when the cell last answered, and ledAt when it last did so with a leader.
	at, ledAt time.Time
	// resting says that the cell need only be asked in its turn.
	resting bool
	// starved says that its leader was short of processor time.
	starved bool
	// The cell is led in one region, and then in the one that succeeds it.
	leads, succeeds string
	// The voters are at these sites, on these machines.
	voters, machines []string
	// providedAt is when the regions of its other voters last had heirs for all of each pool. It is empty if this is one of them.
	providedAt map[string]time.Time
	// provided says that they have now.
	provided map[string]bool
	// filledAt is since when each pool has had records.
	filledAt map[string]time.Time
}

// waits reports whether a pool has records that need an heir.
func waits(pool *wire.Stats_Pool) bool { return pool.Orphans > 0 || len(pool.Waiting) > 0 }

func (c census) waits() bool { return slices.ContainsFunc(slices.Collect(maps.Values(c.pools)), waits) }

// settled reports whether nearer regions provide for all of some pools, and leave a region nothing to do.
// A pool that has no records in the cell is not provided for, and may get some at any time.
func (c census) settled(pools map[string]bool, region string) bool {
	for name := range pools {
		pool := c.pools[name]
		standsBy := func(share *wire.Stats_Pool_Share) bool {
			return share.Region == region && (share.Heirs > 0 || standby.Resident(int(share.Held), int(pool.Records)))
		}
		if !c.provided[name] || slices.ContainsFunc(pool.Shares, standsBy) || slices.ContainsFunc(pool.Rooms, (*wire.Stats_Pool_Room).GetDraining) {
			return false
		}
	}
	return len(c.owed) == 0
}

// place adds to a census where the cell's voters are now.
func (v *Surveyor) place(cell group.ID, c census) census {
	c.voters, _ = v.config.Caller.Table().Voters(cell)
	c.leads, c.succeeds = placement.Succession(v.config.Topology(), c.voters)
	c.machines = nil
	for _, site := range c.voters {
		c.machines = append(c.machines, machineOf(v.config.Topology(), site))
	}
	return c
}

// machineOf names the host of a site's node.
func machineOf(fleet *topology.Topology, name string) string {
	site, _ := fleet.Site(name)
	host, _, _ := net.SplitHostPort(site.PeerAddr)
	return cmp.Or(host, name)
}

func (v *Surveyor) record(cell group.ID, stats *wire.Stats, response route.Response) {
	fleet, now := v.config.Topology(), time.Now()
	c := census{pools: map[string]*wire.Stats_Pool{}, homes: stats.GetHomes(), owed: stats.GetOwed(), at: now, starved: response.Starved}
	for _, pool := range stats.GetPools() {
		c.pools[pool.Name] = pool
	}
	c = v.place(cell, c)
	here := fleet.RegionOf(v.config.Site)
	c.resting = here != c.leads && here != c.succeeds && stats.GetOrphans() == 0 && !c.waits()
	var near []string
	for _, site := range c.voters {
		near = append(near, fleet.RegionOf(site))
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	last := v.cells[cell]
	c.before, c.ledAt = last.pools, last.ledAt
	if response.Leader != "" {
		c.ledAt = now
	}
	if !slices.Contains(near, here) {
		c.noteProvision(near, last)
	}
	c.filledAt = map[string]time.Time{}
	for name, pool := range c.pools {
		if pool.Records > 0 {
			c.filledAt[name] = cmp.Or(last.filledAt[name], now)
		}
	}
	v.cells[cell], v.heardAt = c, now
}

// noteProvision works out for which pools the near regions, but for the cell's own, have heirs enough.
func (c *census) noteProvision(near []string, last census) {
	c.providedAt, c.provided = map[string]time.Time{}, map[string]bool{}
	for name, pool := range c.pools {
		room, heirs := 0, 0
		for _, share := range pool.Shares {
			if share.Region != c.leads && slices.Contains(near, share.Region) {
				room += int(share.Room)
				heirs += int(share.Heirs)
			}
		}
		c.providedAt[name] = last.providedAt[name]
		// The nearer regions lose none of their time because the cell was asked rarely.
		if unseen := c.at.Sub(last.at); last.provided[name] && unseen > restPeriod {
			c.providedAt[name] = last.at.Add(min(unseen, settledPeriod) - restPeriod)
		}
		if heirs > 0 && standby.Shortfall(int(pool.Records), room, heirs) == 0 {
			c.providedAt[name], c.provided[name] = c.at, true
		}
	}
}
