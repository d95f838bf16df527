package liveness

import "time"

const (
	// A relay or collector that has ignored so many sends in a row is passed over for relayRest.
	relayPatience = 10
	relayRest     = 30 * time.Second
)

// choice picks the relays or collectors to send to, by which of them answer.
type choice map[string]*health

type health struct {
	unanswered int
	// askedAt is the time of the last send that was counted.
	askedAt, restsUntil time.Duration
	// doubted is set from when the node is passed over, or is new in the topology, until it answers.
	doubted bool
}

// target is where one lane's renewals go.
type target struct {
	site string
	lane int
}

func (c choice) of(site string) *health {
	if c[site] == nil {
		c[site] = &health{askedAt: -Never / 2}
	}
	return c[site]
}

// doubtNew keeps sites that the topology has just named, and that may not be running yet, from
// displacing those in use.
func (c choice) doubtNew(sites []string) {
	for _, site := range sites {
		if c[site] == nil {
			c.of(site).doubted = true
		}
	}
}

// pick fills the lanes from the candidates, best first. Each of the first candidates has a lane of
// its own, which a stand-in takes over. One that is in doubt is tried beside its stand-in, or a pair
// that is down would interrupt the renewals after every rest.
func (c choice) pick(now time.Duration, candidates []string, lanes int) []target {
	var targets []target
	var vacant []int
	for i, site := range candidates {
		if i < lanes {
			vacant = append(vacant, i)
		} else if len(vacant) == 0 {
			break
		}
		h := c.of(site)
		if h.unanswered >= relayPatience {
			h.unanswered, h.restsUntil, h.doubted = 0, now+relayRest, true
		}
		if now >= h.restsUntil {
			last := len(vacant) - 1
			if targets = append(targets, target{site, vacant[last]}); !h.doubted {
				vacant = vacant[:last]
			}
		}
	}
	if len(targets) == 0 && len(candidates) > 0 {
		// With every candidate silent the fault is likely here, so none is held against them.
		for _, site := range candidates {
			delete(c, site)
		}
		return c.pick(now, candidates, lanes)
	}
	return targets
}

// asked notes a send that calls for an answer. Sends in quick succession count as one.
func (c choice) asked(now time.Duration, site string) {
	if h := c.of(site); now-h.askedAt >= minSendGap {
		h.unanswered, h.askedAt = h.unanswered+1, now
	}
}

func (c choice) heard(site string) {
	if h := c[site]; h != nil {
		h.unanswered, h.doubted = 0, false
	}
}
