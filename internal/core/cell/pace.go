package cell

import (
	"maps"
	"slices"
	"time"

	"github.com/gammazero/deque"

	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/core/permit"
	"example.com/kestrel/internal/wire"
)

// A large burst is dealt as fast as heirs take up what they have got, and no faster. What waits then waits in the cell, where it has
// no owner yet: the next deal can give it to whichever heir is least behind, and a request can take it at once. Streams and the
// nodes' queues hold one window at most, so nothing waits long behind them. Nothing is ever taken back from an heir.
//
// Say that 33,000 records of 1.3 kB lose their owners. The first deals give out 5,400, which is 180 for each of 30 sites. A site that
// writes those in 0.3 s gets more after 0.3 s. One that takes 3 s gets hardly any more.
//
// The window opens further for three reasons:
//
//   - It grows by what heirs have taken up in the last span. So it doubles with each round trip while those are the limit.
//   - They have taken up hardly anything for a span, so those that hold the window may be stuck.
//   - The burst would not be dealt by paceEnds. A quarter is dealt by half that time, whatever the heirs do.

const (
	// The first window holds so many bytes, and a record counts for pacedOverhead besides its value.
	firstWindowBytes, pacedOverhead = 8 << 20, 256
	// Heirs have stalled if they take up less than one part in stallShare of the first window in a span. It then grows so many times.
	stallShare, stallGrowth = 8, 3
	// That must also last for more than stallDeals commits, or the cell itself is the slow part, and more work would make it slower.
	stallDeals = 3
	// A site that has written nothing weighs as if it had written one part in trustShare of an even share of the first window.
	trustShare = 2
	// The busiest records get one part in busyShare of the first window.
	busyShare = 4
)

// pace is the leader's window for one burst. A new leader has none, and deals all that is left at once.
type pace struct {
	// total is the size of the burst, and zero if there is none.
	total            int
	beganAt, endsAt  time.Duration
	span             time.Duration
	first, least     int
	reviewAt, nextAt time.Duration
	loggedAt         time.Duration
	// lately has how many records had been taken up at the deals of the last span, and at one before.
	lately deque.Deque[takenBy]
	// quietDeals counts the deals in a row that have found hardly anything taken up.
	quietDeals int
	// orphans is how many there were at the last deal, and full says that its window left records over.
	orphans int
	full    bool
}

type takenBy struct {
	at    time.Duration
	count int
}

// reviewPace begins a burst's pace with its expiries, which end so many leases, and ends it once there is no need or no time.
func (c *Cell) reviewPace(expiries []*wire.SessionRound, held int) {
	p := &c.pace
	unsettled, orphans := c.state.Backlog()
	over := c.now >= p.endsAt || c.deals == 0 && held+unsettled == 0 && (orphans == 0 || !p.full)
	// Surveyors move room only for records that a deal has passed over.
	if p.total > 0 && (over || c.scarce) {
		c.logPace("the burst is no longer paced", c.state.Uptake(), 0)
		*p, c.dealAt = pace{}, 0
	}
	if held == 0 || c.scarce || !c.state.Paces() {
		return
	}
	if p.total == 0 {
		first := max(firstWindowBytes/(c.state.MeanValueBytes()+pacedOverhead), 1)
		if held+unsettled <= first+first/4 {
			return
		}
		span := paceSpan + 2*c.QuorumRoundTrip()
		*p = pace{total: unsettled, beganAt: c.now, endsAt: permit.Never, span: span, first: first, least: first, reviewAt: c.now + 2*span}
		c.state.BeginUptake()
	}
	p.total += held
	for _, named := range expiries {
		session, _ := c.state.Session(lease.SessionID(named.Session))
		p.endsAt = min(p.endsAt, c.now+paceEnds-c.silence(session))
	}
	if p.endsAt <= c.now+p.span {
		*p = pace{}
	}
}

// silence is about how long the records of a session that is being ended have been without an owner that can write.
func (c *Cell) silence(session lease.Session) time.Duration {
	if c.register.Blocked(session.ID) {
		return paceEnds
	}
	return max(session.TTL, c.register.Unheard(session.ID))
}

// keepPace gives a deal its window, and returns how many of so many records the deals that are proposed now may reach.
func (c *Cell) keepPace(deal *wire.Deal, expiries []*wire.SessionRound, due int) int {
	p := &c.pace
	if p.total == 0 {
		return due
	}
	p.span = paceSpan + 2*max(c.QuorumRoundTrip(), min(c.LastCommitTime(), slowestPacedCommit))
	uptake := c.state.Uptake()
	window, excused := p.window(c.now, uptake.Written+uptake.Lying), uptake.Earlier+uptake.Lying
	deal.Window = uint32(excused + window)
	if c.now >= max(p.loggedAt, p.beganAt)+paceLogGap {
		c.logPace("dealing a burst", uptake, window)
	}
	if len(expiries) > 0 {
		deal.Busiest = uint32(p.first / busyShare)
	}
	if uptake.Written > uptake.Lying {
		c.weighByUptake(deal.Heirs, uptake.WrittenAt)
		// Without those weights, a window that grew would grow as much for the slowest heir as for any.
		deal.Outstanding = uint32(c.state.Outstanding())
	}
	unsettled, orphans := c.state.Backlog()
	reached := window + max(c.state.Unwritten()-excused, 0) + c.state.Awaited(sessionsOf(expiries)) + len(deal.First)
	if len(expiries) > 0 || orphans > p.orphans {
		// These deals may only settle.
		reached += max(max(due, unsettled)-lease.LargeBurst, 0)
	}
	p.full = orphans != p.orphans || unsettled > 0 || len(expiries) > 0 || c.state.Unwritten() > excused+p.first/2
	p.orphans, p.nextAt = orphans, c.now+paceGap
	return min(due, reached)
}

// logPace says how far a burst has come, and which site is furthest behind.
func (c *Cell) logPace(message string, uptake lease.Uptake, window int) {
	slowest, unwritten := "", 0
	for _, site := range slices.Sorted(maps.Keys(uptake.UnwrittenAt)) {
		if unwritten += uptake.UnwrittenAt[site]; uptake.UnwrittenAt[site] > uptake.UnwrittenAt[slowest] {
			slowest = site
		}
	}
	unsettled, orphans := c.state.Backlog()
	c.pace.loggedAt = c.now
	c.Logger.Info(message, "after", (c.now - c.pace.beganAt).Round(time.Millisecond), "undealt", unsettled+orphans, "unwritten", unwritten,
		"written", uptake.Written, "window", window, "furthest_behind", slowest, "unwritten_there", uptake.UnwrittenAt[slowest])
}

// weighByUptake has each site's part of the window follow what it has written. With equal parts, the burst would end as the slowest
// worked off its last one.
func (c *Cell) weighByUptake(heirs []*wire.Deal_Heir, writtenAt map[string]int) {
	sessions, sites := make([]lease.Session, len(heirs)), map[string]bool{}
	for i, heir := range heirs {
		sessions[i], _ = c.state.Session(lease.SessionID(heir.Session))
		sites[sessions[i].Site] = true
	}
	trust := c.pace.first / (len(sites) * trustShare)
	for i, session := range sessions {
		heirs[i].Weight = uint32(writtenAt[session.Site]) + bySpareTime(trust, session.Load)
	}
}

// window takes how many of the burst's records have been taken up, and returns how many more may be with heirs.
func (p *pace) window(now time.Duration, taken int) int {
	p.lately.PushBack(takenBy{now, taken})
	for p.lately.Len() > 1 && p.lately.At(1).at <= now-p.span {
		p.lately.PopFront()
	}
	lately := max(taken-p.lately.Front().count, 0)
	if p.quietDeals++; lately >= p.first/stallShare {
		p.quietDeals = 0
	}
	if now >= p.reviewAt && p.quietDeals > stallDeals {
		p.quietDeals = 0
		p.least, p.reviewAt = min(p.least*stallGrowth, p.total), now+p.span
	}
	elapsed := float64(now-p.beganAt) / float64(p.endsAt-p.beganAt)
	overdue := int(elapsed*elapsed*float64(p.total)) - taken
	return max(p.least+lately, overdue)
}

// dueAt is when the next deal of a burst may be proposed, if it is only waiting for that.
func (p *pace) dueAt(now time.Duration) time.Duration {
	if p.nextAt > now {
		return p.nextAt
	}
	return permit.Never
}
