package order

import "time"

// shares has, for each load, how long a chore waits and how long its turn then lasts. A failover is waited out for as
// long as one may take. What lasts longer is something else, such as a controller that flaps, and leaves half of the time.
var shares = [...]struct{ wait, turn time.Duration }{
	Full:        {250 * time.Millisecond, 250 * time.Millisecond},
	Late:        {750 * time.Millisecond, 250 * time.Millisecond},
	FailingOver: {15 * time.Second, 15 * time.Second},
}

// longestGap is the most that the time between two questions adds to a wait. A chore that asks seldom cannot know that it was all one failover.
const longestGap = 2 * time.Second

// Chore paces one job of the last class. The job asks before each step, and asks again at its next tick if the answer is no.
// It so takes only spare time, and yet never starves. The zero value is ready.
//
// On a late node, a job that asks all the time from 0 s may work from 0.75 to 1 s, from 1.75 to 2 s, and so on.
// A failover at 0.8 s stops it at once.
type Chore struct {
	// It has waited so long under load, as of askedAt.
	load            Load
	waited, askedAt time.Duration
	// Its turn lasts until turnEnds, unless the load rises.
	turnEnds time.Duration
}

// May reports whether the job may take a step now.
func (c *Chore) May(now time.Duration, load Load) bool {
	before := *c
	*c = Chore{load: load, askedAt: now}
	switch {
	case load == Spare:
		return true
	case before.load == Spare, load == FailingOver && before.load != FailingOver:
		return false
	case now < before.turnEnds:
		c.turnEnds = before.turnEnds
		if load < before.load {
			c.turnEnds = min(c.turnEnds, now+shares[load].turn)
		}
		return true
	}
	c.waited = before.waited + min(now-max(before.askedAt, before.turnEnds), longestGap)
	if c.waited < shares[load].wait {
		return false
	}
	c.waited = 0
	c.turnEnds = now + shares[load].turn
	return true
}
