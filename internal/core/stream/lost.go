package stream

import "time"

// Refused says that a site's machine has refused a connection, so that its node is likely not running. Nothing
// that waits for it need first be late. Its next answer, by any way, undoes this.
func (c *Caller) Refused(site string) {
	for _, g := range c.groups {
		v := g.voter(site)
		if v == nil || v.unfit || v.via != "" {
			continue
		}
		v.unfit = true
		if len(g.stream.frames) > 0 && g.stream.to == v {
			// The voter that is asked will tell of the next leader.
			c.probe(g, v)
		}
		c.desert(g, v)
		c.review(g)
	}
}

// desert takes the subscriptions from a voter that is said to be lost. They would wait there in silence, and learn of
// it only once a grant was late. A ping then keeps them away for as long as it goes unanswered.
func (c *Caller) desert(g *groupState, v *voter) (deserted bool) {
	for _, u := range g.subscriptions {
		if u.voter == v {
			c.leave(u)
			deserted = true
		}
	}
	if deserted {
		c.ping(g, v)
	}
	return deserted
}

// reconsider has the subscriptions at replicas beyond a round trip look for the best one, and renew there.
func (c *Caller) reconsider(g *groupState, beyond time.Duration) {
	for _, u := range g.subscriptions {
		if u.voter != nil && u.voter.roundTrip > beyond {
			u.reviewAt = c.now
		}
	}
}
