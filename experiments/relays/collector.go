package relays

import (
	"maps"
	"slices"
	"time"

	"example.com/kestrel/experiments/relays/roles"
	"example.com/kestrel/experiments/relays/wire"
	"example.com/kestrel/internal/core/group"
)

// Collector stands between some sites of a large region and its relays. To a relay it is one site
// with many sessions. It only sorts items into other datagrams, and changes none.
type Collector struct {
	network Network
	roster  group.Roster
	site    string
	layout  func() *roles.Layout
	// relays has a choice for each relay that is the first of some block in the layout laidOut.
	relays  map[string]*choice
	laidOut *roles.Layout
	haste   haste
	// sessions says which sites have lately renewed each session, the last first.
	sessions map[uint64][]origin
	sites    map[string]*served
	// waiting are the sites with renewals to pass on, owed those with an answer in the making.
	waiting, owed []*served
	beat          beat
	// passAt is when to pass on what waits, and answerAt when the first answer is due.
	passAt, answerAt, forgetAt time.Duration
	// passedAt is the time of the last pass, and paced is set once an answer to it has set the beat.
	passedAt time.Duration
	paced    bool
	// starvedAt is when a relay last said that its cells are, which the sites are told in turn.
	starvedAt time.Duration
	// wakeAt is what Advance last returned.
	wakeAt time.Duration
}

// A session is renewed at its own site, at one where it is a guest, and at one that it moves to.
const mostOrigins = 3

type origin struct {
	site   *served
	seenAt time.Duration
}

// served is a site that renews through the collector.
type served struct {
	name   string
	seenAt time.Duration
	// waitUs is how long its last renewals had to wait for the beat.
	waitUs uint32
	// stampUs came with them. The answer adds the time since seenAt.
	stampUs  uint64
	renewals renewals
	// answer gathers what the relays say. A site that is owed one gets it when no renewal is awaited, or at answerAt.
	// What comes later goes with the next, so a late relay costs the sites no datagram.
	answer   *wire.RenewalMessage
	owed     bool
	awaited  []*wire.Renewal
	answerAt time.Duration
}

// NewCollector returns a collector, which costs nothing until a site uses it.
func NewCollector(network Network, roster group.Roster, site string, layout func() *roles.Layout) *Collector {
	return &Collector{
		network: network, roster: roster, site: site, layout: layout, relays: map[string]*choice{},
		sessions: map[uint64][]origin{}, sites: map[string]*served{},
		passAt: Never, answerAt: Never, wakeAt: Never, passedAt: longAgo, starvedAt: longAgo,
	}
}

// Collect takes a site's renewals.
func (c *Collector) Collect(now time.Duration, from string, message *wire.RenewalMessage) {
	site := c.sites[from]
	if site == nil {
		site = &served{name: from, answer: &wire.RenewalMessage{}}
		c.sites[from] = site
	}
	afterBlip := site.seenAt > 0 && now-site.seenAt > repeatFrom
	site.seenAt, site.waitUs, site.stampUs = now, c.beat.waitUs(now), message.StampUs
	for _, renewal := range message.Renewals {
		// One that has only just missed the beat can still make the relay's.
		if c.passAt = min(c.passAt, c.beat.next(now)); c.beat.since(now) < beatLead/2 {
			c.passAt = min(c.passAt, max(now+gatherFor, c.passedAt+2*gatherFor))
		} else if afterBlip {
			if soon := max(now+gatherFor, c.passedAt+2*beatLead); soon < c.passAt && c.haste.take(now) {
				c.passAt = soon
			}
		}
		if len(site.renewals) == 0 {
			c.waiting = append(c.waiting, site)
		}
		site.renewals.add(renewal)
		others := slices.DeleteFunc(c.sessions[renewal.Session], func(o origin) bool { return o.site == site || now-o.seenAt > forgetAfter })
		c.sessions[renewal.Session] = slices.Insert(others[:min(len(others), mostOrigins-1)], 0, origin{site, now})
	}
}

// Distribute takes a relay's answer.
func (c *Collector) Distribute(now time.Duration, from string, message *wire.RenewalMessage) {
	paces := false
	for _, each := range c.relays {
		each.answered(now, from, message)
		paces = paces || each.paces(from)
	}
	if message.Starved {
		c.starvedAt = now
	}
	if paces && !c.paced && message.WaitUs > 0 {
		c.paced = true
		c.beat.precede(c.passedAt, message.WaitUs)
	}
	for _, brief := range message.Briefs {
		for _, o := range c.sessions[brief.Session] {
			answer := c.answerFor(now, o.site, brief.Session, brief.Block, message.Urgent)
			answer.Briefs = replace(answer.Briefs, brief, func(b *wire.Brief) bool { return b.Session == brief.Session && b.Block == brief.Block })
		}
	}
	for _, confirmation := range message.Confirmations {
		for _, o := range c.sessions[confirmation.Session] {
			answer := c.answerFor(now, o.site, confirmation.Session, confirmation.Cell/blockCells, message.Urgent)
			answer.Confirmations = replace(answer.Confirmations, confirmation, func(other *wire.Confirmation) bool {
				return other.Session == confirmation.Session && other.Cell == confirmation.Cell
			})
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

// replace puts an item in the place of an older one for the same subject, or at the end.
func replace[T any](items []T, item T, same func(T) bool) []T {
	if i := slices.IndexFunc(items, same); i >= 0 {
		items[i] = item
		return items
	}
	return append(items, item)
}

// answerFor returns a site's answer, to which an item for a session and block is about to be added.
func (c *Collector) answerFor(now time.Duration, site *served, session, block uint64, urgent bool) *wire.RenewalMessage {
	if urgent {
		c.owe(now, site)
	}
	site.awaited = slices.DeleteFunc(site.awaited, func(r *wire.Renewal) bool { return r.Session == session && r.Block == block })
	if site.owed && len(site.awaited) == 0 {
		site.answerAt, c.answerAt = now, now
	}
	return site.answer
}

func (c *Collector) owe(now time.Duration, site *served) {
	if !site.owed {
		site.owed, site.answerAt, c.owed = true, now+answerPatience, append(c.owed, site)
		c.answerAt = min(c.answerAt, site.answerAt)
	}
}

// Owes reports whether Advance has work before the time that it last returned.
func (c *Collector) Owes() bool { return min(c.passAt, c.answerAt) < c.wakeAt }

// Advance sends what is due to sites and relays, and returns when to call it next.
func (c *Collector) Advance(now time.Duration) time.Duration {
	if now >= c.answerAt {
		c.answer(now)
	}
	if now >= c.passAt {
		c.pass(now)
		c.forget(now)
	}
	c.wakeAt = min(c.passAt, c.answerAt)
	return c.wakeAt
}

func (c *Collector) answer(now time.Duration) {
	c.answerAt = Never
	c.owed = slices.DeleteFunc(c.owed, func(site *served) bool {
		if now < site.answerAt {
			c.answerAt = min(c.answerAt, site.answerAt)
			return false
		}
		site.answer.Collected, site.answer.WaitUs, site.answer.Starved = true, site.waitUs, now-c.starvedAt < starvedFor
		if site.stampUs != 0 {
			site.answer.StampUs = site.stampUs + uint64(min(now-site.seenAt, period+answerPatience)/time.Microsecond)
			site.stampUs = 0
		}
		sendAnswer(c.network, site.name, site.answer)
		site.answer, site.owed, site.awaited = &wire.RenewalMessage{}, false, site.awaited[:0]
		return true
	})
}

// pass sends the waiting renewals to the relays of their blocks.
func (c *Collector) pass(now time.Duration) {
	c.passAt, c.passedAt, c.paced = Never, now, false
	if layout := c.layout(); layout != c.laidOut {
		c.laidOut = layout
		clear(c.relays)
	}
	firsts, byFirst := map[uint64]string{}, map[string][]*wire.Renewal{}
	for _, site := range c.waiting {
		c.owe(now, site)
		for _, renewal := range site.renewals {
			if firsts[renewal.Block] == "" {
				firsts[renewal.Block] = c.firstRelay(renewal.Block)
			}
			byFirst[firsts[renewal.Block]] = append(byFirst[firsts[renewal.Block]], renewal)
		}
		site.awaited, site.renewals = append(site.awaited, site.renewals...), site.renewals[:0]
	}
	c.waiting = c.waiting[:0]
	for _, first := range slices.Sorted(maps.Keys(byFirst)) {
		c.relays[first].route(now, byFirst[first], func(relay string, some []*wire.Renewal) {
			sendRenewals(c.network, relay, &wire.RenewalMessage{StampUs: stamp(now)}, some)
		})
	}
}

// firstRelay names the choice for a block, which it makes if need be.
func (c *Collector) firstRelay(block uint64) string {
	candidates := candidatesOr(c.site, c.laidOut.ForBlock(block))
	if c.relays[candidates[0]] == nil {
		c.relays[candidates[0]] = &choice{}
		c.relays[candidates[0]].rank(candidates)
	}
	return candidates[0]
}

// forget drops the sites and sessions that have gone silent.
func (c *Collector) forget(now time.Duration) {
	if now < c.forgetAt {
		return
	}
	c.forgetAt = now + forgetAfter
	maps.DeleteFunc(c.sites, func(_ string, site *served) bool { return !site.owed && now-site.seenAt > forgetAfter })
	maps.DeleteFunc(c.sessions, func(_ uint64, origins []origin) bool { return now-origins[0].seenAt > forgetAfter })
}
