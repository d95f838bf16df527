package cell

import (
	"cmp"
	"slices"
	"time"

	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/core/liveness"
	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

const (
	// A deal names at least this many heirs of a pool, if it has them, and more if they lack room.
	heirsPerPool = 64
	// An heir that is slow, or beside an owner that is cut off, counts as so many tiers further off, which puts it behind all others.
	slowTiers = 1 << 16
	// At most this many deals are on their way through the log.
	maxDeals = 16
	// A session has at most this many leases recalled at once, which makes planned moves gradual.
	openRecalls = 128
	// The log names this many of the sites whose owners expire together.
	loggedSites = 4
)

// warden is the leader's part: it proposes expiries, keeps, deals and recalls.
type warden struct {
	cases map[lease.SessionID]*silenceCase
	// reopened is set when a case has changed since the last look.
	reopened         bool
	deals            int
	recalling        bool
	dealAt, recallAt time.Duration
	// checksDue has when the heirs of each owner that is cut off are next to be checked, and checkAt when to look for more.
	checksDue map[lease.SessionID]time.Duration
	checkAt   time.Duration
}

// silenceCase is what the voters have reported of one session in one round.
type silenceCase struct {
	round uint64
	// silentAt has, for each voter that reports, when any belief on its word ends.
	silentAt map[string]time.Duration
	// heardAgain is set when a voter that reported wants to acknowledge the session again.
	heardAgain bool
	proposed   bool
	// noted is set while the log has the session as lapsing, or is about to.
	noted bool
}

// onSilence takes a report that was made no later than a time.
func (c *Cell) onSilence(from string, at time.Duration, report *wire.Silence) {
	if n := len(report.Silent); len(report.SilentRounds) != n || len(report.SilentLeftUs) != n || len(report.Heard) != len(report.HeardRounds) {
		return
	}
	for i, id := range report.Silent {
		if found := c.caseOf(id, report.SilentRounds[i]); found != nil {
			ends := at + time.Duration(report.SilentLeftUs[i])*time.Microsecond
			// A later warning may allow more time than an earlier one.
			if earlier, reported := found.silentAt[from]; !reported || ends < earlier || ends > at+limits.MostHold {
				found.silentAt[from] = ends
			}
		}
	}
	for i, id := range report.Heard {
		if found := c.caseOf(id, report.HeardRounds[i]); found != nil {
			found.heardAgain = true
			delete(found.silentAt, from)
		}
	}
}

// beliefEnds is the earliest time by which a majority of the reports say that a session has stopped
// believing, or Never if they are no majority or that is further off than within.
func (c *Cell) beliefEnds(found *silenceCase, within time.Duration) time.Duration {
	ends := liveness.Never
	for _, by := range found.silentAt {
		if by < ends && by <= c.now+within && c.Majority(func(site string) bool { at, reported := found.silentAt[site]; return reported && at <= by }) {
			ends = by
		}
	}
	return ends
}

// caseOf is nil unless the session is in that round.
func (c *Cell) caseOf(id, round uint64) *silenceCase {
	session, attached := c.state.Session(lease.SessionID(id))
	if !attached || session.Round != round {
		return nil
	}
	if len(c.cases) > 2*limits.CellSessions {
		// Only a leader closes cases. Reports are repeated, so forgetting them all costs little.
		clear(c.cases)
	}
	if found := c.cases[session.ID]; found == nil || found.round != round {
		c.cases[session.ID] = &silenceCase{round: round, silentAt: map[string]time.Duration{}}
	}
	c.reopened = true
	return c.cases[session.ID]
}

// judge proposes whatever is due, and reports whether anything was.
func (c *Cell) judge() bool {
	command, held := c.verdicts()
	unsettled, orphans := c.state.Backlog()
	due := 0
	if len(command.Expire) > 0 {
		due = held
	}
	if c.deals == 0 && (unsettled > 0 || orphans > 0 && c.now >= c.dealAt) {
		due += unsettled + orphans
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
		command.Recalls = c.state.PlanRecalls(openRecalls, c.standsByID(fit), c.standsByID(steady))
	}
	command.CheckHeirsOf = c.heirsToCheck()
	if command.Deal == nil && len(command.Expire)+len(command.Keep)+len(command.Lapsing)+len(command.Recalls)+len(command.CheckHeirsOf) == 0 {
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

// verdicts returns the expiries, keeps and lapses that are due, and how many leases the expiries end.
func (c *Cell) verdicts() (command *wire.Command, held int) {
	if c.obeysPermits() {
		return c.dueExpiries()
	}
	command = &wire.Command{}
	if !c.reopened {
		return command, 0
	}
	c.reopened = false
	open := map[lease.SessionID]*silenceCase{}
	c.state.Sessions(func(session lease.Session) bool {
		found := c.cases[session.ID]
		if found == nil || found.round != session.Round {
			return true
		}
		open[session.ID] = found
		named := &wire.SessionRound{Session: uint64(session.ID), Round: found.round}
		switch {
		case found.proposed:
		case c.beliefEnds(found, limits.MostHold) != liveness.Never:
			// A warning counts once it is as near as a report would be.
			named.Namesake = uint64(c.state.Namesake(session.ID, c.standsByID(fit)))
			found.proposed, command.Expire, held = true, append(command.Expire, named), held+session.Held
		case found.heardAgain:
			found.proposed, command.Keep = true, append(command.Keep, named)
		case !found.noted:
			if ends := c.beliefEnds(found, session.TTL); ends != liveness.Never {
				named.SilentMs = uint32((c.now + session.TTL - ends).Milliseconds())
				found.noted, command.Lapsing = true, append(command.Lapsing, named)
			}
		}
		return true
	})
	c.cases = open
	return command, held
}

func (c *Cell) submit(command *wire.Command) {
	c.explain(command.Expire)
	_, orphansBefore := c.state.Backlog()
	failovers := c.state.Failovers()
	if held, sites := c.owners(command.Expire); held > 0 {
		c.Logger.Info("sessions silent", "sessions", len(command.Expire), "leases", held, "at", sites[:min(len(sites), loggedSites)])
	}
	if command.Deal != nil {
		c.deals++
	}
	c.recalling = c.recalling || len(command.Recalls) > 0
	heldUntil := time.Duration(0)
	for _, named := range command.Expire {
		id := lease.SessionID(named.Session)
		ends := c.ending[id]
		if !c.obeysPermits() {
			ends = c.beliefEnds(c.cases[id], limits.MostHold)
			c.noteExpiry(id, ends)
		}
		heldUntil = max(heldUntil, ends)
	}
	c.propose(command, heldUntil, func(applied bool) {
		// If the command was lost, the repeated reports open its cases again.
		for _, named := range slices.Concat(command.Expire, command.Keep) {
			delete(c.ending, lease.SessionID(named.Session))
			if found := c.cases[lease.SessionID(named.Session)]; found != nil {
				found.proposed = false
			}
		}
		for _, named := range command.Lapsing {
			if found := c.cases[lease.SessionID(named.Session)]; found != nil && !applied {
				found.noted = false
			}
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

// expiryNear reports whether an owner has gone unheard, or says that it is cut off when it should have been proven.
func (c *Cell) expiryNear() bool {
	near := false
	c.state.Sessions(func(session lease.Session) bool {
		near = session.Held > 0 && (!c.stands(session, heard) || c.witness.cutOff(session.ID) && !c.witness.isNew(session.ID))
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
	c.state.Sessions(func(session lease.Session) bool {
		if session.Held > 0 && c.cutOff(session.ID) {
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
// cross no other wide-area link than the quorum's.
func (c *Cell) deal(records int, anyPool bool) *wire.Deal {
	type candidate struct {
		lease.Session
		tier uint32
	}
	var candidates []candidate
	here := c.Geography.RegionOf(c.Site)
	cutSites := c.sitesWithCutOwners()
	c.state.Sessions(func(session lease.Session) bool {
		if session.Room > 0 && (anyPool || c.state.Orphans(session.Pool) > 0) && c.stands(session, fit) {
			distance := c.Geography.RoundTrip(here, c.Geography.RegionOf(session.Site))
			tier := uint32(distance / tierWidth)
			if c.comesLast(session.ID) || cutSites[session.Site] {
				tier += slowTiers
			}
			candidates = append(candidates, candidate{session, tier})
		}
		return true
	})
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Or(cmp.Compare(a.tier, b.tier), b.Room-a.Room) })
	// Orphans that outlast a deal may need an heir with more room or other key prefixes, so then all are named.
	deal, all := &wire.Deal{}, !anyPool || c.state.Contested()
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
