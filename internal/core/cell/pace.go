package cell

import (
	"time"

	"github.com/gammazero/deque"

	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/core/permit"
	"example.com/kestrel/internal/wire"
)

// A large burst is dealt as fast as heirs write what they have got, and no faster. What waits then waits in the cell, where it has
// no owner yet: the next deal can give it to whichever heir is least behind, and a request can take it at once. Streams and the
// nodes' queues hold one window at most, so nothing waits long behind them. Nothing is ever taken back from an heir.
//
// Say that 33,000 records of 1.3 kB lose their owners. The first deals give out 5,400, which is 180 for each of 30 sites. A site that
// writes those in 0.3 s gets more after 0.3 s. One that takes 3 s gets hardly any more.
//
// The window opens further for three reasons:
//
//   - It grows by what heirs have written in the last span. So it doubles with each round trip while those are the limit.
//   - They have written hardly anything for a span. A controller need not write what it inherits.
//   - The burst would not be dealt by paceEnds. A quarter is dealt by half that time, whatever the heirs do.

const (
	// The first window holds so many bytes, and a record counts for pacedOverhead besides its value.
	firstWindowBytes, pacedOverhead = 8 << 20, 256
	// Heirs have stalled if they write less than one part in stallShare of the first window in a span. It then grows so many times.
	stallShare, stallGrowth = 8, 3
	// A site that has written nothing weighs as if it had written one part in trustShare of an even share of the first window.
	trustShare = 2
)

// pace is the leader's window for one burst. A new leader has none, and deals all that is left at once.
type pace struct {
	// total is the size of the burst, and zero if there is none.
	total            int
	beganAt, endsAt  time.Duration
	span             time.Duration
	first, least     int
	reviewAt, nextAt time.Duration
	// base is how many records were unwritten before the burst.
	base int
	// written counts the burst's first writes, and writtenAt each site's. lately has that count at the deals of the last span, and at one before.
	written   int
	writtenAt map[string]int
	lately    deque.Deque[writtenBy]
	// orphans is how many there were at the last deal, and full says that its window left records over.
	orphans int
	full    bool
}

type writtenBy struct {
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
		*p = pace{
			total: unsettled, beganAt: c.now, endsAt: permit.Never, span: span, first: first, least: first, reviewAt: c.now + 2*span,
			base: c.state.Unwritten(), writtenAt: map[string]int{},
		}
		c.state.TakeFirstWrites(func(string, int) {})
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
	c.state.TakeFirstWrites(func(site string, count int) {
		p.written += count
		p.writtenAt[site] += count
	})
	window := p.window(c.now)
	deal.Window = uint32(p.base + window)
	c.weigh(deal.Heirs)
	unsettled, orphans := c.state.Backlog()
	reached := window + c.state.Awaited(sessionsOf(expiries)) + len(deal.First)
	if len(expiries) > 0 || orphans > p.orphans {
		// These deals may only settle.
		reached += max(max(due, unsettled)-lease.LargeBurst, 0)
	}
	p.full = orphans != p.orphans || unsettled > 0 || len(expiries) > 0 || c.state.Unwritten() > p.base+p.first/2
	p.orphans, p.nextAt = orphans, c.now+paceGap
	return min(due, reached)
}

// weigh has each site's part of the window follow what it has written. With equal parts, the burst would end as the slowest
// worked off its last one.
func (c *Cell) weigh(heirs []*wire.Deal_Heir) {
	p := &c.pace
	if p.written == 0 {
		return
	}
	sites, distinct := make([]string, len(heirs)), map[string]bool{}
	for i, heir := range heirs {
		session, _ := c.state.Session(lease.SessionID(heir.Session))
		sites[i], distinct[session.Site] = session.Site, true
	}
	for i, heir := range heirs {
		heir.Weight = uint32(p.writtenAt[sites[i]] + p.first/(len(distinct)*trustShare) + 1)
	}
}

// window is how many of the burst's records may be unwritten.
func (p *pace) window(now time.Duration) int {
	p.lately.PushBack(writtenBy{now, p.written})
	for p.lately.Len() > 1 && p.lately.At(1).at <= now-p.span {
		p.lately.PopFront()
	}
	lately := p.written - p.lately.Front().count
	if now >= p.reviewAt && lately < p.first/stallShare {
		p.least, p.reviewAt = min(p.least*stallGrowth, p.total), now+p.span
	}
	elapsed := float64(now-p.beganAt) / float64(p.endsAt-p.beganAt)
	overdue := int(elapsed*elapsed*float64(p.total)) - p.written
	return max(p.least+lately, overdue)
}

// dueAt is when the next deal of a burst may be proposed, if it is only waiting for that.
func (p *pace) dueAt(now time.Duration) time.Duration {
	if p.nextAt > now {
		return p.nextAt
	}
	return permit.Never
}
