package cell

import (
	"cmp"
	"maps"
	"time"

	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/wire"
)

// Waiters are checked only while the suspects hold at most so many leases. A burst has no time to spare for it.
const mostLeasesChecked = 64

// checks is when the leader has the paths of heirs tested, so that those that no grant would reach fail together.
type checks struct {
	// due has when the heirs of each owner that is cut off are next to be checked, and nextAt when to look for more.
	due    map[lease.SessionID]time.Duration
	nextAt time.Duration
	// waitersAt has when the waiters of each missing owner were checked, for checkLasts.
	waitersAt map[lease.SessionID]time.Duration
}

// checkWaiters tests the queues of owners that their sponsors miss, and reports whether it has proposed that.
//
// A waiter takes 7 s to fail, and the next as long, unless they do so together. After an owner's TTL and patience there is time for only one.
// Standbys are left out, since one that fails a check is passed over at once.
func (c *Cell) checkWaiters() bool {
	if !c.burst.near || c.burst.records > mostLeasesChecked {
		return false
	}
	maps.DeleteFunc(c.checks.waitersAt, func(_ lease.SessionID, at time.Duration) bool { return c.now-at >= checkLasts })
	command := &wire.Command{}
	c.suspectOwners(func(owner lease.Session) bool {
		_, checked := c.checks.waitersAt[owner.ID]
		if !checked && !c.stands(owner, heard) && c.state.WorthCheckingWaiters(owner.ID) {
			c.checks.waitersAt[owner.ID] = c.now
			command.CheckHeirsOf = append(command.CheckHeirsOf, uint64(owner.ID))
		}
		return true
	})
	if len(command.CheckHeirsOf) == 0 {
		return false
	}
	c.state.Sessions(func(session lease.Session) bool {
		if session.Room > 0 {
			command.LastHeirs = append(command.LastHeirs, uint64(session.ID))
		}
		return true
	})
	c.submit(command)
	return true
}

// sitesWithCutOwners finds where an owner renews and gets nothing else through. A standby there may well share
// that fault, and nothing would show it before a grant had failed to reach it.
func (c *Cell) sitesWithCutOwners() map[string]bool {
	sites := map[string]bool{}
	for _, owner := range c.cutOwners() {
		sites[owner.Site] = true
	}
	return sites
}

func (c *Cell) cutOwners() (owners []lease.Session) {
	c.suspectOwners(func(session lease.Session) bool {
		if c.register.Blocked(session.ID) {
			owners = append(owners, session)
		}
		return true
	})
	return owners
}

// heirsToCheck names the owners whose checks are due. In a starved cell many seem so, and checks would add to the load.
func (c *Cell) heirsToCheck() (owners []uint64) {
	if c.now < c.checks.nextAt || c.Starved {
		return nil
	}
	c.checks.nextAt = c.now + replica.TickPeriod/2
	due := map[lease.SessionID]time.Duration{}
	for _, owner := range c.cutOwners() {
		if due[owner.ID] = cmp.Or(c.checks.due[owner.ID], c.now+checkAfter); due[owner.ID] <= c.now {
			owners, due[owner.ID], c.checks.nextAt = append(owners, uint64(owner.ID)), c.now+checkLasts, c.now+checkPause
		}
	}
	c.checks.due = due
	return owners
}
