package cell

import (
	"time"

	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/wire"
)

// The log names this many of the sites whose owners expire together.
const loggedSites = 4

// warden is the leader's part: it proposes expiries, deals and recalls.
type warden struct {
	deals            int
	recalling        bool
	dealAt, recallAt time.Duration
	recallPace       recallPace
	checks           checks
	// placedAt is when no record last waited for an heir.
	placedAt time.Duration
	pace     pace
	// wanted has the keys that the next deal is to begin with.
	wanted []string
}

// judge proposes whatever is due, and reports whether anything was.
func (c *Cell) judge() bool {
	// An expiry would leave nobody waiting for its owner, so this goes ahead of any.
	checked := c.checkWaiters()
	command, held := c.dueExpiries()
	deals := c.addDeal(command, held)
	if !c.recalling && c.now >= c.recallAt {
		c.recallAt = c.now + replica.TickPeriod/2
		c.recallPace.begin(c.now, c.Short() || c.Bursting())
		command.Recalls = c.state.PlanRecalls(&c.recallPace, c.standsByID(fit), c.standsByID(steady))
	}
	command.CheckHeirsOf = c.heirsToCheck()
	if len(command.CheckHeirsOf) > 0 {
		command.LastHeirs = c.register.NarrowSessions()
	}
	if command.Deal == nil && len(command.Expire)+len(command.Recalls)+len(command.CheckHeirsOf) == 0 {
		return checked
	}
	c.submit(command)
	c.repeatDeal(command.Deal, deals-1)
	return true
}

func (c *Cell) submit(command *wire.Command) {
	c.explain(command.Expire)
	_, orphansBefore := c.state.Backlog()
	failovers := c.state.Failovers()
	if held, sites := c.owners(command.Expire); held > 0 {
		c.Logger.Info("sessions silent", "sessions", len(command.Expire), "leases", held, "at", sites[:min(len(sites), loggedSites)],
			"why", c.register.Why(c.firstOwner(command.Expire)))
	}
	if command.Deal != nil {
		c.deals++
	}
	c.recalling = c.recalling || len(command.Recalls) > 0
	embargoUntil := time.Duration(0)
	for _, named := range command.Expire {
		embargoUntil = max(embargoUntil, c.ending[lease.SessionID(named.Session)])
	}
	c.propose(command, embargoUntil, func(bool) {
		// If the command was lost, the next review finds its sessions again.
		for _, named := range command.Expire {
			delete(c.ending, lease.SessionID(named.Session))
		}
		if command.Deal != nil {
			c.deals--
			if _, orphans := c.state.Backlog(); orphans != orphansBefore || orphans == 0 {
				c.dealAt = 0
			}
		}
		c.recalling = c.recalling && len(command.Recalls) == 0
		if len(command.Expire) > 0 && c.state.Failovers() > failovers {
			c.Logger.Info("sessions expired", "sessions", len(command.Expire))
		}
	})
}

// owners returns how many leases the sessions hold, and the sites of those that hold any.
func (c *Cell) owners(sessions []*wire.SessionRound) (held int, sites []string) {
	for _, named := range sessions {
		if session, _ := c.state.Session(lease.SessionID(named.Session)); session.Held > 0 {
			held, sites = held+session.Held, append(sites, session.Site)
		}
	}
	return held, sites
}

// firstOwner is the first of some sessions that holds leases.
func (c *Cell) firstOwner(sessions []*wire.SessionRound) lease.SessionID {
	for _, named := range sessions {
		if session, _ := c.state.Session(lease.SessionID(named.Session)); session.Held > 0 {
			return session.ID
		}
	}
	return 0
}

// expiryNear reports whether an owner is missed by its sponsors, or says that its writes are blocked.
func (c *Cell) expiryNear() bool {
	near := false
	c.suspectOwners(func(session lease.Session) bool {
		near = !c.stands(session, heard) || c.register.Blocked(session.ID)
		return !near
	})
	return near
}
