package liveness

import (
	"time"

	"example.com/kestrel/internal/shared/patience"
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
}

// slowness is how much later than usual it may well answer. One late answer may have been a blip.
func (c *candidate) slowness() time.Duration {
	return min(max(c.strikes.Extra()-strike, 0), mostSlowness)
}

func (c *choice) candidate(site string) *candidate {
	if c.known == nil {
		c.known = map[string]*candidate{}
	}
	if c.known[site] == nil {
		c.known[site] = &candidate{askedAt: Never}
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
// from one that is slow to another.
func (c *choice) pick(now time.Duration, candidates []string, late bool) []string {
	c.setTime(now)
	for i, site := range candidates[:max(len(candidates)-1, 0)] {
		slowness := c.slowness(candidates[i:])
		if now-c.candidate(site).askedAt > period/2+slowness {
			continue
		}
		if !late || c.candidate(candidates[i+1]).slowness() > 0 {
			return candidates[:i+1]
		}
		late = false
	}
	return candidates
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
