package liveness

import (
	"slices"
	"time"

	"example.com/kestrel/internal/shared/patience"
	"example.com/kestrel/internal/wire"
)

// choice picks the relays or collectors to send to.
type choice struct {
	known map[string]*candidate
	now   time.Duration
}

type candidate struct {
	// askedAt is when it was first asked since it last answered, or Never.
	askedAt time.Duration
	// strikes grows by one strike for each late answer.
	strikes patience.Patience
	// strandedAt is when it last said that no cell answers it, and servedAt that one does.
	strandedAt, servedAt time.Duration
	// starvedAt is when it last said that most of its cells are short of processor time.
	starvedAt time.Duration
}

func newCandidate() *candidate {
	return &candidate{askedAt: Never, strandedAt: longAgo, servedAt: longAgo, starvedAt: longAgo}
}

func (c *candidate) stranded(now time.Duration) bool {
	return c.strandedAt > c.servedAt && now-c.strandedAt < lateFor
}

func (c *candidate) starved(now time.Duration) bool { return now-c.starvedAt < starvedFor }

// slowness is how much later than usual it may well answer. One late answer may have been a blip.
func (c *candidate) slowness() time.Duration {
	return min(max(c.strikes.Extra()-strike, 0), mostSlowness)
}

func (c *choice) candidate(site string) *candidate {
	if c.known == nil {
		c.known = map[string]*candidate{}
	}
	if c.known[site] == nil {
		c.known[site] = newCandidate()
	}
	return c.known[site]
}

func (c *choice) setTime(now time.Duration) {
	for _, each := range c.known {
		each.strikes.Pass(now - c.now)
	}
	c.now = now
}

// pick returns the candidates up to the best one that answers, or if late the second best. The silent
// ones go on being asked, so each is back in use as soon as it answers. Nothing is gained by turning
// from one that is slow to another, or from one whose cells are starved.
func (c *choice) pick(now time.Duration, candidates []string, late bool) []string {
	c.setTime(now)
	for i, site := range candidates[:max(len(candidates)-1, 0)] {
		if asked := c.candidate(site); now-asked.askedAt > period/2+asked.slowness() {
			continue
		}
		answering := c.candidate(site)
		if answering.stranded(now) && answering.slowness() == 0 {
			return c.goRound(now, candidates, i)
		}
		if !late || answering.starved(now) || c.candidate(candidates[i+1]).slowness() > 0 {
			return candidates[:i+1]
		}
		late = false
	}
	return candidates
}

// goRound passes a relay that reaches no cell, and is not just slow. There is no time to try the others one by one, so all are
// asked until one is served. One that is stranded too is left alone for a while, which is what spares
// a region that is cut off as a whole.
func (c *choice) goRound(now time.Duration, candidates []string, stranded int) []string {
	picked := slices.Clone(candidates[:stranded+1])
	for _, site := range candidates[stranded+1:] {
		next := c.candidate(site)
		if next.stranded(now) {
			continue
		}
		if picked = append(picked, site); now-next.servedAt < gapAfter {
			break
		}
	}
	return picked
}

// slowness is what the first candidate shares with its stand-in.
func (c *choice) slowness(candidates []string) time.Duration {
	if len(candidates) < 2 {
		return 0
	}
	return min(c.candidate(candidates[0]).slowness(), c.candidate(candidates[1]).slowness())
}

func (c *choice) asked(now time.Duration, site string) {
	asked := c.candidate(site)
	asked.askedAt = min(asked.askedAt, now)
}

// answered takes an answer from a relay or a collector.
func (c *choice) answered(now time.Duration, site string, answer *wire.RenewalMessage) {
	c.heard(now, site)
	known := c.known[site]
	if known == nil {
		return
	}
	if answer.Starved {
		known.starvedAt = now
	}
	switch {
	case answer.Stranded:
		known.strandedAt = now
	case answer.Served:
		known.servedAt = now
	}
}

func (c *choice) heard(now time.Duration, site string) {
	heard := c.known[site]
	if heard == nil {
		return
	}
	if now-heard.askedAt > period/2 {
		c.setTime(now)
		heard.strikes.Add(strike, mostStrikes*strike)
	}
	heard.askedAt = Never
}

// haste rations the sends that do not wait for the beat. A blip needs a few, and a busy fleet would ask for one all the time.
type haste struct{ spentTo time.Duration }

func (h *haste) take(now time.Duration) bool {
	if h.spentTo >= now+(hasteBurst-1)*hasteEvery {
		return false
	}
	h.spentTo = max(h.spentTo, now) + hasteEvery
	return true
}
