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
	// So many records are worth spreading by the heirs' spare time. Fewer cost any one machine little.
	manyRecords = 1024
	// An heir's share would be nothing at this load, which is a little above any that a node reports.
	boundlessLoad = 120
	// roomPatience lets a surveyor find that its first promise of room is unused, and make another.
	roomPatience = 10 * time.Second
)

// addDeal gives a command the deal that is due, if any, and returns how many such deals are. The command's expiries end so many leases.
func (c *Cell) addDeal(command *wire.Command, held int) (deals int) {
	unsettled, orphans := c.state.Backlog()
	if orphans == 0 {
		c.placedAt = c.now
	}
	c.reviewPace(command.Expire, held)
	due := held
	if c.deals == 0 && c.now >= c.pace.nextAt && (unsettled > 0 || orphans > 0 && (c.now >= c.dealAt || c.pace.full)) {
		due += unsettled + min(orphans, maxOrphansDealt)
	}
	if due == 0 {
		return 0
	}
	c.dealAt = c.now + dealRetry
	deal := c.deal(due, held+unsettled > 0, c.vicinitiesOf(sessionsOf(command.Expire)))
	if len(deal.Heirs) == 0 && held+unsettled == 0 {
		// With nothing to settle and nobody to take an orphan, a deal would only grow the log.
		c.dealAt, c.pace.full = c.now+replica.TickPeriod/2, false
		return 0
	}
	command.Deal = deal
	deal.First, c.wanted = c.wanted, nil
	due = c.keepPace(deal, command.Expire, due)
	return (due + lease.DealRecords - 1) / lease.DealRecords
}

// bySpareTime scales a weight by a node's load. A machine that is 30% busy gets 75% of it, one at 90% gets 25%, and a late node 8%.
func bySpareTime(weight, load int) uint32 {
	return uint32(int64(weight)*int64(max(boundlessLoad-load, 1))/boundlessLoad) + 1
}

func sessionsOf(expiries []*wire.SessionRound) (ids []lease.SessionID) {
	for _, named := range expiries {
		ids = append(ids, lease.SessionID(named.Session))
	}
	return ids
}

// repeatDeal proposes so many more of a deal.
func (c *Cell) repeatDeal(deal *wire.Deal, times int) {
	if times <= 0 {
		return
	}
	// The first has been encoded.
	deal.First, deal.Busiest = nil, 0
	for ; times > 0 && c.deals < maxDeals; times-- {
		c.submit(&wire.Command{Deal: deal})
	}
}

// deal names live sessions with room, nearest to this leader first, so that their first writes
// cross no other wide-area link than the quorum's. Of those that are as near, the sites of voters that
// the cell cannot do without come last: if new records were too much for such a machine, the cell would stop.
func (c *Cell) deal(records int, anyPool bool, near vicinities) *wire.Deal {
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
		if c.joinVicinity(near, heir.Session, heir.tier) || all || named[heir.Pool] < heirsPerPool || room[heir.Pool] < records {
			entry := &wire.Deal_Heir{Session: uint64(heir.ID), Tier: heir.tier}
			if records >= manyRecords && c.state.Paces() {
				entry.Weight = bySpareTime(heir.Capacity, heir.Load)
			}
			deal.Heirs = append(deal.Heirs, entry)
			named[heir.Pool]++
			room[heir.Pool] += heir.Room
		}
	}
	deal.Vicinities = near.withHeirs(records)
	deal.Abridged = len(deal.Heirs) < len(candidates)
	return deal
}
