package stream

import "time"

// A remedy is a retry or a dial that nothing but lateness has caused. Each is more work for a fleet that may only be slow,
// so they share one budget, which is kept as a time: it holds remedyBurst of them, and regains one in each remedyPeriod.
// While live replicas answer late, a remedy costs that much more, since it would likely find one that is no faster.
//
// Successes refill it. A retry that is answered gives its cost back, and so does a run of answersPerRemedy other answers.
// So a thousand queries that one voter refuses twice are soon through at another, and a thousand that all refuse cost four a second.
const (
	remedyBurst      = 16
	answersPerRemedy = 10
)

func (c *Caller) remedyCost() time.Duration {
	if c.swamped {
		return 2 * busyWithin
	}
	if c.starved {
		return remedyPeriod + mostSlowness + backOff
	}
	return remedyPeriod + c.slowness.Extra()
}

// spend takes one remedy from the budget, if that leaves so many.
func (c *Caller) spend(reserve int) bool {
	if fullAt := c.now.Add(-remedyBurst * remedyPeriod); c.spentUntil.Before(fullAt) {
		c.spentUntil = fullAt
	}
	if !c.reached(c.spentUntil.Add(time.Duration(reserve+1) * remedyPeriod)) {
		return false
	}
	c.spentUntil = c.spentUntil.Add(c.remedyCost())
	return true
}

// succeed notes an answer, to an attempt that has cost so much.
func (c *Caller) succeed(paid time.Duration) {
	c.spentUntil = c.spentUntil.Add(-paid - remedyPeriod/answersPerRemedy)
	if paid > 0 {
		// Other calls are likely to wait for the budget.
		c.reached(c.now.Add(grain))
	}
}

// onlyLate reports whether a call's next attempt would be a remedy. It is none if the last is known to be over:
// its connection, hub or voter has failed, the group has a new leader, or it was the first to be refused.
func (c *Caller) onlyLate(k *Call) bool {
	switch a := k.last; {
	case a == nil, a.lost, a.hub != "" && !c.starved, a.voter.silent(c.now), a.knownTerm != k.group.term:
		return false
	case k.current == nil:
		return k.refusals > 1
	}
	return true
}
