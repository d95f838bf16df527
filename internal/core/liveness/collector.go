package liveness

import (
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/liveness/relays"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

const (
	// A collector passes renewals on this often. It divides the renewal period, so that a site's
	// renewals all wait equally long.
	collectPeriod = limits.RenewalPeriod / 8
	// A site's answer waits so long for the slowest relay, and then goes as it is.
	answerPatience = 3 * collectPeriod
)

// Collector stands between some sites of a large region and its relays. To a relay it is one site
// with many sessions. It only sorts items into other datagrams, and changes none.
type Collector struct {
	network Network
	roster  group.Roster
	layout  func() *relays.Layout
	relays  choice
	// sessions says which site last renewed each session.
	sessions map[uint64]origin
	sites    map[string]*served
	// waiting are the sites with renewals to pass on, owed those with an answer in the making.
	waiting, owed    []*served
	answerable       bool
	passAt, forgetAt time.Duration
}

type origin struct {
	site   *served
	seenAt time.Duration
}

// served is a site that renews through the collector.
type served struct {
	name     string
	lane     int
	seenAt   time.Duration
	renewals renewals
	// answer gathers what the relays say, until no renewal is awaited or it is answerAt.
	answer   *wire.RenewalMessage
	awaited  []*wire.Renewal
	answerAt time.Duration
}

// NewCollector returns a collector, which costs nothing until a site uses it.
func NewCollector(network Network, roster group.Roster, layout func() *relays.Layout) *Collector {
	return &Collector{
		network: network, roster: roster, layout: layout, relays: choice{},
		sessions: map[uint64]origin{}, sites: map[string]*served{}, passAt: Never,
	}
}

// Collect takes a site's renewals for a lane.
func (c *Collector) Collect(now time.Duration, from string, lane int, renewals []*wire.Renewal) {
	site := c.sites[from]
	if site == nil {
		site = &served{name: from}
		c.sites[from] = site
	}
	site.lane, site.seenAt = lane, now
	for _, renewal := range renewals {
		if len(site.renewals) == 0 {
			c.waiting = append(c.waiting, site)
		}
		site.renewals.add(renewal)
		c.sessions[renewal.Session] = origin{site, now}
	}
}

// Distribute takes a relay's answer.
func (c *Collector) Distribute(now time.Duration, from string, message *wire.RenewalMessage) {
	c.relays.heard(from)
	for _, brief := range message.Briefs {
		if answer := c.answerFor(now, brief.Session, brief.Block); answer != nil {
			answer.Briefs = append(answer.Briefs, brief)
		}
	}
	for _, confirmation := range message.Confirmations {
		if answer := c.answerFor(now, confirmation.Session, confirmation.Cell/blockCells); answer != nil {
			answer.Confirmations = append(answer.Confirmations, confirmation)
		}
	}
	// The node's renewer tells the relay of the voters that it knows. Sites tell it of the others.
	for _, cell := range message.UnknownCells {
		if voters, _ := c.roster.Voters(group.ID(cell)); len(voters) == 0 {
			for _, site := range c.owed {
				if answer := site.answer; len(answer.UnknownCells) < maxUnknownCells && !slices.Contains(answer.UnknownCells, cell) {
					answer.UnknownCells = append(answer.UnknownCells, cell)
				}
			}
		}
	}
}

// answerFor returns the answer that an item for a session and block belongs in, or nil.
func (c *Collector) answerFor(now time.Duration, session, block uint64) *wire.RenewalMessage {
	site := c.sessions[session].site
	if site == nil {
		return nil
	}
	c.owe(now, site)
	site.awaited = slices.DeleteFunc(site.awaited, func(r *wire.Renewal) bool { return r.Session == session && r.Block == block })
	c.answerable = c.answerable || len(site.awaited) == 0
	return site.answer
}

func (c *Collector) owe(now time.Duration, site *served) {
	if site.answer == nil {
		site.answer, site.answerAt, c.owed = &wire.RenewalMessage{Collected: true}, now+answerPatience, append(c.owed, site)
	}
}

// Owes reports whether Advance has work before the time that it last returned.
func (c *Collector) Owes() bool { return c.answerable || c.passAt == Never && len(c.sites) > 0 }

// Advance sends what is due to sites and relays, and returns when to call it next.
func (c *Collector) Advance(now time.Duration) time.Duration {
	if !c.Owes() && now < c.passAt {
		return c.passAt
	}
	c.answerable = false
	c.owed = slices.DeleteFunc(c.owed, func(site *served) bool {
		if len(site.awaited) > 0 && now < site.answerAt {
			return false
		}
		sendAnswer(c.network, site.name, site.answer)
		site.answer, site.awaited = nil, site.awaited[:0]
		return true
	})
	if c.passAt == Never {
		c.passAt = now
	}
	if now >= c.passAt {
		c.passAt = now + collectPeriod - (now-c.passAt)%collectPeriod
		c.pass(now)
		c.forget(now)
	}
	return c.passAt
}

// pass sends the waiting renewals to the relays of their blocks.
func (c *Collector) pass(now time.Duration) {
	type route struct {
		block uint64
		lane  int
	}
	targets, batches := map[route][]target{}, map[string][]*wire.Renewal{}
	for _, site := range c.waiting {
		for _, renewal := range site.renewals {
			key := route{renewal.Block, site.lane}
			if targets[key] == nil {
				targets[key] = c.relays.pick(now, c.layout().ForBlock(key.block, key.lane), 1)
			}
			for _, to := range targets[key] {
				if batches[to.site] = append(batches[to.site], renewal); !renewal.Quiet {
					c.relays.asked(now, to.site)
				}
			}
			if !renewal.Quiet {
				c.owe(now, site)
				site.awaited = append(site.awaited, renewal)
			}
		}
		site.renewals = site.renewals[:0]
	}
	c.waiting = c.waiting[:0]
	for _, relay := range slices.Sorted(maps.Keys(batches)) {
		inDatagrams(batches[relay], func(some []*wire.Renewal) { c.network.ToNode(relay, &wire.RenewalMessage{Renewals: some}) })
	}
}

// forget drops the sites and sessions that have gone silent.
func (c *Collector) forget(now time.Duration) {
	if now < c.forgetAt {
		return
	}
	c.forgetAt = now + forgetAfter
	maps.DeleteFunc(c.sites, func(_ string, site *served) bool { return site.answer == nil && now-site.seenAt > forgetAfter })
	maps.DeleteFunc(c.sessions, func(_ uint64, s origin) bool { return now-s.seenAt > forgetAfter })
	if len(c.sites) == 0 {
		c.passAt = Never
	}
}
