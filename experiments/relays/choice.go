package relays

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"example.com/kestrel/experiments/relays/wire"
)

// choice picks the one relay or collector that gets a renewal. Another may replace it, and none is ever added:
// each relay in use sends digests to every voter, so a second one doubles the work of a fleet that is already late.
type choice struct {
	// candidates are in their order of rank, which is the same for all senders.
	candidates []*candidate
	inUse      *candidate
	probedAt   time.Duration
	// last are the newest renewals, and send is how they went.
	last []*wire.Renewal
	send func(site string, renewals []*wire.Renewal)
}

type candidate struct {
	site string
	// askedAt is when it was first asked since it last answered, or Never. triedAt is when it was last asked.
	askedAt, triedAt time.Duration
	// trip is its longest recent round trip as of answeredAt.
	trip, answeredAt time.Duration
	// stranded and served are what it last said of its cells: that they do not answer it, or that they do.
	stranded, served bool
	// starvedAt is when it last said that most of its cells are short of processor time.
	starvedAt time.Duration
}

func newCandidate(site string) *candidate {
	return &candidate{site: site, askedAt: Never, triedAt: longAgo, answeredAt: longAgo, starvedAt: longAgo}
}

func (c *candidate) starved(now time.Duration) bool { return now-c.starvedAt < starvedFor }

func (c *candidate) prompt() bool { return c.trip <= period/2 }

// silent reports whether an answer is overdue. One that has lately been slow has longer.
func (c *candidate) silent(now time.Duration) bool {
	return now-c.askedAt > period/2+min(2*c.trip, mostSlowness)
}

func (c *candidate) asked(now time.Duration) {
	c.askedAt = min(c.askedAt, now)
	c.triedAt = now
}

// rank replaces the candidates, and keeps what is known of those that stay.
func (c *choice) rank(sites []string) {
	before := *c
	c.candidates = nil
	for _, site := range sites {
		known := before.find(site)
		if known == nil {
			known = newCandidate(site)
		}
		c.candidates = append(c.candidates, known)
	}
	c.inUse = c.candidates[0]
}

func (c *choice) find(site string) *candidate {
	for _, each := range c.candidates {
		if each.site == site {
			return each
		}
	}
	return nil
}

// best returns the first candidate that answers, reaches its cells, and is not far slower than another.
// With round trips of 400 ms at all four, that is the first. With 1 s at the first and 1 ms at the second, it is the second.
func (c *choice) best(now time.Duration) *candidate {
	answering := slices.DeleteFunc(slices.Clone(c.candidates), func(each *candidate) bool {
		return each.silent(now) || each.answeredAt == longAgo
	})
	if len(answering) == 0 {
		// The fault may be the sender's own.
		return c.inUse
	}
	quickest := Never
	for _, each := range answering {
		quickest = min(quickest, each.trip)
	}
	answering = slices.DeleteFunc(answering, func(each *candidate) bool { return each.trip > slowerBy*quickest+mostSlowness })
	first := answering[0]
	if !first.stranded {
		return first
	}
	// It takes a relay three beats to find that it is stranded too. So the others take turns until one is served.
	next := first
	for _, each := range c.candidates {
		switch {
		case each == first, each.silent(now), !each.prompt():
		case each.served:
			return each
		case each.stranded && now-each.answeredAt < forgetAfter:
		case next == first || each.triedAt < next.triedAt:
			next = each
		}
	}
	return next
}

// paces reports whether a site's answers may set the beat. A late one's would only shift it to and fro, and each shift costs renewals.
func (c *choice) paces(site string) bool { return c.inUse.site == site && c.inUse.prompt() }

// searching reports whether the one in use has replaced a stranded one, and is not yet known to do better.
func (c *choice) searching() bool {
	return !c.inUse.served && slices.ContainsFunc(c.candidates, func(each *candidate) bool { return each.stranded })
}

// route sends renewals to the best candidate, and any probe that is due.
func (c *choice) route(now time.Duration, renewals []*wire.Renewal, send func(site string, renewals []*wire.Renewal)) {
	c.inUse, c.last, c.send = c.best(now), renewals, send
	probed := c.probe(now)
	c.sendLast(now)
	switch {
	case probed == nil:
	case probed.stranded:
		// Only a digest can show that its cells answer again.
		trial := proto.CloneOf(renewals[0])
		trial.Searching = true
		send(probed.site, []*wire.Renewal{trial})
	default:
		send(probed.site, nil)
	}
}

func (c *choice) sendLast(now time.Duration) {
	for _, renewal := range c.last {
		renewal.Searching = c.searching()
	}
	c.inUse.asked(now)
	c.send(c.inUse.site, c.last)
}

// probe returns a candidate that might be better than the one in use, if it is time to ask one.
func (c *choice) probe(now time.Duration) *candidate {
	others := c.candidates
	if c.inUse.prompt() && !c.inUse.silent(now) {
		others = others[:slices.Index(others, c.inUse)]
	}
	var next *candidate
	for _, each := range others {
		if each != c.inUse && (next == nil || each.triedAt < next.triedAt) {
			next = each
		}
	}
	if next == nil {
		return nil
	}
	// A silent one stays in use only while no other has answered. One lost probe must not then cost more than a beat.
	urgent := c.inUse.silent(now) && (next.triedAt == longAgo || c.inUse.silent(now-period))
	if !urgent && now-max(c.probedAt, next.triedAt) < probeEvery {
		return nil
	}
	c.probedAt = now
	next.asked(now)
	return next
}

// answered takes an answer from a relay or a collector.
func (c *choice) answered(now time.Duration, site string, answer *wire.RenewalMessage) {
	from := c.find(site)
	if from == nil || from.triedAt == longAgo {
		// It answers another choice, and what it says is older than any silence that this one is about to find.
		return
	}
	if answer.StampUs != 0 {
		faded := from.trip - min(from.trip/2, (now-from.answeredAt)/tripFadeShare)
		from.trip = max(faded, now-time.Duration(answer.StampUs)*time.Microsecond)
	}
	from.askedAt, from.answeredAt = Never, now
	if answer.Starved {
		from.starvedAt = now
	}
	if answer.Stranded || answer.Served {
		// A relay that is slow itself has not yet read what its cells have said.
		from.stranded, from.served = answer.Stranded && from.prompt(), answer.Served
	}
	if from != c.inUse {
		// Silence beside a prompt alternative is a death, and the renewals that it has cost cannot wait for the next.
		if c.inUse.silent(now) && from.prompt() && now-c.inUse.triedAt < period/2 && c.best(now) == from {
			c.inUse = from
			c.sendLast(now)
		}
		return
	}
	if from.prompt() && !from.stranded && !c.searching() {
		// What was learnt of its stand-ins in a bad spell must not keep them from the next.
		for _, each := range c.candidates[slices.Index(c.candidates, from)+1:] {
			*each = *newCandidate(each.site)
		}
	}
}

// stamp is a time as a message carries it, for the answer to repeat. It is never zero.
func stamp(now time.Duration) uint64 { return uint64(now/time.Microsecond) + 1 }

// haste rations the sends that do not wait for the beat. A blip needs a few, and a busy fleet would ask for one all the time.
type haste struct{ spentTo time.Duration }

func (h *haste) take(now time.Duration) bool {
	if h.spentTo >= now+(hasteBurst-1)*hasteEvery {
		return false
	}
	h.spentTo = max(h.spentTo, now) + hasteEvery
	return true
}
