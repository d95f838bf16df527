package cell

import (
	"cmp"
	"slices"
	"time"

	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/wire"
)

const (
	// A deal names at least this many heirs of a pool, if it has them, and more if they lack room.
	heirsPerPool = 64
	// An heir beside an owner that is cut off counts as so many tiers further off, and one whose own path is narrow as twice that.
	slowTiers = 1 << 16
	// At most this many deals are on their way through the log. Records beyond them wait for the first writes of all the others.
	maxDeals = 64
	// Deals may find no heir for orphans, and are then repeated. So at most this many are tried at once.
	maxOrphansDealt = 16 * lease.DealRecords
	// The log names this many of the sites whose owners expire together.
	loggedSites = 4
	// roomPatience lets a surveyor find that its first promise of room is unused, and make another.
	roomPatience = 10 * time.Second
)

// warden is the leader's part: it proposes expiries, deals and recalls.
type warden struct {
	deals            int
	recalling        bool
	dealAt, recallAt time.Duration
	recallPace       recallPace
	// checksDue has when the heirs of each owner that is cut off are next to be checked, and checkAt when to look for more.
	checksDue map[lease.SessionID]time.Duration
	checkAt   time.Duration
	// placedAt is when no record last waited for an heir.
	placedAt time.Duration
}

// judge proposes whatever is due, and reports whether anything was.
func (c *Cell) judge() bool {
	command, held := c.dueExpiries()
	unsettled, orphans := c.state.Backlog()
	if orphans == 0 {
		c.placedAt = c.now
	}
	due := 0
	if len(command.Expire) > 0 {
		due = held
	}
	if c.deals == 0 && (unsettled > 0 || orphans > 0 && c.now >= c.dealAt) {
		due += unsettled + min(orphans, maxOrphansDealt)
	}
	if due > 0 {
		c.dealAt = c.now + dealRetry
		// With nothing to settle and nobody to take an orphan, a deal would only grow the log.
		if deal := c.deal(due, held+unsettled > 0); len(deal.Heirs) > 0 || held+unsettled > 0 {
			command.Deal = deal
		} else {
			c.dealAt = c.now + replica.TickPeriod/2
		}
	}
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
		return false
	}
	c.submit(command)
	if command.Deal != nil {
		for due -= lease.DealRecords; due > 0 && c.deals < maxDeals; due -= lease.DealRecords {
			c.submit(&wire.Command{Deal: command.Deal})
		}
	}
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
	if c.now < c.checkAt || c.Starved {
		return nil
	}
	c.checkAt = c.now + replica.TickPeriod/2
	due := map[lease.SessionID]time.Duration{}
	for _, owner := range c.cutOwners() {
		if due[owner.ID] = cmp.Or(c.checksDue[owner.ID], c.now+checkAfter); due[owner.ID] <= c.now {
			owners, due[owner.ID], c.checkAt = append(owners, uint64(owner.ID)), c.now+checkLasts, c.now+checkPause
		}
	}
	c.checksDue = due
	return owners
}

// deal names live sessions with room, nearest to this leader first, so that their first writes
// cross no other wide-area link than the quorum's. Of those that are as near, the sites of voters that
// the cell cannot do without come last: if new records were too much for such a machine, the cell would stop.
func (c *Cell) deal(records int, anyPool bool) *wire.Deal {
	type candidate struct {
		lease.Session
		tier uint32
	}
	var candidates []candidate
	here := c.Geography.RegionOf(c.Site)
	cutSites, indispensable := c.sitesWithCutOwners(), c.Indispensable()
	c.state.Sessions(func(session lease.Session) bool {
		if session.Room > 0 && (anyPool || c.state.Orphans(session.Pool) > 0) && c.stands(session, fit) {
			distance := c.Geography.RoundTrip(here, c.Geography.RegionOf(session.Site))
			tier := 2 * uint32(distance/tierWidth)
			if slices.Contains(indispensable, session.Site) {
				tier++
			}
			if c.comesLast(session.ID) {
				tier += 2 * slowTiers
			} else if cutSites[session.Site] {
				tier += slowTiers
			}
			candidates = append(candidates, candidate{session, tier})
		}
		return true
	})
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Or(cmp.Compare(a.tier, b.tier), b.Room-a.Room) })
	// Orphans that outlast a deal may need an heir with more room or other key prefixes, so then all are named.
	deal, all := &wire.Deal{Patient: c.now-c.placedAt < roomPatience}, !anyPool || c.state.Contested()
	named, room := map[string]int{}, map[string]int{}
	for _, heir := range candidates {
		if all || named[heir.Pool] < heirsPerPool || room[heir.Pool] < records {
			deal.Heirs = append(deal.Heirs, &wire.Deal_Heir{Session: uint64(heir.ID), Tier: heir.tier})
			named[heir.Pool]++
			room[heir.Pool] += heir.Room
		}
	}
	deal.Abridged = len(deal.Heirs) < len(candidates)
	return deal
}
