package permit

import (
	"slices"
	"time"

	"example.com/kestrel/internal/shared/limits"
)

// This file chooses how long to wait once a session's belief has ended.
//
// A cell blames no session for time in which it could not commit. All patience for load comes out of one budget, the
// session's permit, unless the session shows that it is alive and reachable. Promise 3 then owes nobody a grant.
// The expiry's own commit comes out of that budget first.

// mayBlame reports whether a session's silence is its own fault.
func (r *Register) mayBlame(e *entry, withdrawn bool, commitTime time.Duration) bool {
	if r.burstHoldsTouchOf(e) {
		return false
	}
	spent := r.now >= r.budgetEnds(e)
	// A withdrawal may have a touch on its heels, unless the session itself has said that its writes are blocked.
	awaitsTouch := withdrawn && !spent && !r.Blocked(e.id)
	hadItsChance := withdrawn && r.servedThroughWithdrawal(e, commitTime) || !awaitsTouch && r.servedWhileDue(e)
	hadItsChance = hadItsChance || spent && r.withdrawalIsTooLate(e)
	if !spent {
		return hadItsChance && !e.contested(r.now) && !r.mayHoldTouchOf(e)
	}
	return hadItsChance && !r.holdsTouchOf(e)
}

// budgetEnds is when the session's permits run out, but for the time that an expiry takes. One that seems sound has
// a whole permit from its attach, and from the cell's return.
func (r *Register) budgetEnds(e *entry) time.Duration {
	ends := e.permitsEnd()
	if e.unsoundSince(r.now) == Never && !e.byHomes {
		ends = max(ends, max(e.attachedAt, r.returnedAt)+permitTime)
	} else if r.awaitsReturnOf(e) {
		ends = max(ends, r.returnedAt+permitTime)
	}
	return ends - r.early
}

// forSlowDisks is how much sooner than on sound disks an expiry must be proposed.
func (r *Register) forSlowDisks() time.Duration { return r.early - limits.MostEmbargo }

// withdrawalIsTooLate reports whether two sponsors' warnings must do for their withdrawals. With a TTL of 10 s they warn after 1 s,
// and withdraw after 10. An expiry that waited for that, or for a new leader's 4 s of service, would take slow disks past 15 s.
func (r *Register) withdrawalIsTooLate(e *entry) bool {
	if r.forSlowDisks() == 0 || r.Dark == nil {
		return false
	}
	return r.now-touchEvery >= e.missedSince(r.now) && r.Dark(e.id)
}

// awaitsReturnOf reports whether a starved cell has given the session no permit since its own return. The controller may
// be going from node to node, so a withdrawal says nothing of it yet.
func (r *Register) awaitsReturnOf(e *entry) bool {
	return r.Starved && max(e.attachedAt, e.touchedAt) < r.returnedAt
}

// unsoundSince is missedSince for any two sponsors, also if no permit names their supports.
func (e *entry) unsoundSince(now time.Duration) time.Duration {
	first, second := Never, Never
	for _, n := range e.notices {
		// One sponsor withdraws all its numbers at once.
		if n.withdrawn && n.at >= e.aliveAt && n.at != first {
			first, second = min(first, n.at), min(second, max(first, n.at))
		}
	}
	return min(second, e.missedSince(now))
}

// mayHoldTouchOf reports whether the session's next touch may be waiting for a processor. One that its sponsors miss
// has 3 s to show otherwise, unless most others' touches wait too.
func (r *Register) mayHoldTouchOf(e *entry) bool {
	missedSince := e.missedSince(r.now)
	switch {
	case r.Starved && r.late > max(r.timely, fewLate), r.awaitsReturnOf(e):
		return true
	case r.Starved && missedSince == Never && r.now < max(e.attachedAt, r.returnedAt)+permitTime:
		return true
	case !r.Swamped || !r.DelaysTouches():
		return false
	}
	return r.late > r.timely || r.now-touchEvery < missedSince || max(e.heardAt, e.touchedAt)-touchEvery > missedSince
}

// holdsTouchOf reports whether the fault is shown to be the fleet's load. The cell is starved, and either the session's node
// is so like most others, or several nodes that lose no packets have lately been late.
func (r *Register) holdsTouchOf(e *entry) bool {
	shared := e.starved && 2*r.timelyStarved >= r.timely || r.crowdWasLate()
	return r.Starved && shared && r.showsLife(e) && r.now-min(e.dueAt, e.excusedSince) < longestExcuse
}

func (r *Register) crowdWasLate() bool { return r.now-r.crowdLateAt < permitTime }

// burstHoldsTouchOf reports whether the session's touch likely waits behind a burst: its sponsors hear it, and several other nodes'
// are late too. A cell need not be short of processor time for that. It waits only the 3 s that promise 3 leaves after a permit.
func (r *Register) burstHoldsTouchOf(e *entry) bool {
	shared := r.Bursting && r.now-r.crowdLateAt < touchEvery
	return shared && e.seen && e.unsoundSince(r.now) == Never && r.now < e.aliveAt+permitTime+touchEvery-r.forSlowDisks()
}

// showsLife needs a session that has reached the cell since this replica began to serve. It must have sent a touch
// within a permit's time. On a full machine that delays touches, it is enough that its sponsors have not missed it for 3 s.
// They hear a node that has lost only TCP for good, so that says nothing while the others' touches come in time.
func (r *Register) showsLife(e *entry) bool {
	touched := r.now-e.aliveAt < permitTime-r.forSlowDisks()
	mayWait := r.Swamped && (r.DelaysTouches() || r.crowdWasLate())
	heard := r.now-touchEvery < e.unsoundSince(r.now)
	return e.seen && (touched || mayWait && heard)
}

// DelaysTouches reports whether a touch that is missing may only be waiting: most are missing, or in the last 10 s one has
// come over 2 s late. A cell that saves all the others in time has no such excuse, however short of time its machines are.
func (r *Register) DelaysTouches() bool { return r.late > r.timely || r.now-r.lateTouchAt < permitTime }

// judgeSelf counts the late sessions that their sponsors do not miss. If they are many, the fault is likely the cell's.
// If none is in time there is no heir either, and service counts anew, for about a minute.
func (r *Register) judgeSelf() {
	r.late, r.timely, r.timelyStarved = 0, 0, 0
	allLate, unmissed := true, 0
	var lateNodes []uint64
	for _, e := range r.order {
		isLate := r.now > e.dueAt+r.lateAfter
		allLate = allLate && isLate
		if e.missedSince(r.now) != Never {
			continue
		}
		unmissed++
		if !isLate && e.starved {
			r.timelyStarved++
		}
		if !isLate {
			r.timely++
		} else if r.now >= e.lossyUntil {
			r.late++
			if node := e.newest().holder; len(lateNodes) <= fewLate && !slices.Contains(lateNodes, node) {
				lateNodes = append(lateNodes, node)
			}
		}
	}
	if len(lateNodes) > fewLate {
		r.crowdLateAt = r.now
	}
	if !allLate || unmissed <= fewLate {
		return
	}
	r.service.restart()
	for _, e := range r.order {
		if r.now-e.dueAt < longestExcuse {
			e.servedWhenDue = Never
		}
	}
}

// servedWhileDue reports whether the cell has served for long enough to have saved the session's next touch. A node that
// hears the cell may always act on the last answer: after an outage, its stale touch comes first and a good one next.
func (r *Register) servedWhileDue(e *entry) bool {
	served := r.served - e.servedWhenDue
	return served >= settleTime && (r.served-e.servedWhenHeard >= 2*touchGap || r.now-e.dueAt-served < touchEvery)
}

// outageOf is downSinceDue, and stays so for 4 s after a touch has ended that. The touch may have been another node's.
func (r *Register) outageOf(e *entry) time.Duration {
	if down := r.downSinceDue(e); down >= e.outage || r.now >= e.outageToldUntil {
		e.outage = down
		e.outageToldUntil = r.now + settleTime
	}
	return e.outage
}

// downSinceDue is for how long the session's next touch has been due in vain, unless it has had its chance all the same.
// A replica that has just started cannot know. Time that a starved cell excuses counts too, or the session's node would ask
// for no more, and it could never work again.
func (r *Register) downSinceDue(e *entry) time.Duration {
	switch {
	case r.now < r.unsureUntil && e.touchedAt == 0:
		return Longest
	case r.servedWhileDue(e) && r.holdsTouchOf(e):
		e.excusedSince = min(e.excusedSince, e.dueAt)
		return max(r.now-max(e.touchedAt, e.attachedAt)-permitTime, 0)
	case r.servedWhileDue(e):
		return 0
	}
	return max(r.now-e.dueAt-r.servedSinceDue(e), 0)
}

// servedThroughWithdrawal reports whether the cell could have saved the touch that a node sends when it loses its sponsors.
func (r *Register) servedThroughWithdrawal(e *entry, commitTime time.Duration) bool {
	lostAt := e.lostAt(e.newestNamed())
	last := e.notices[slices.IndexFunc(e.notices, func(n notice) bool { return n.until == lostAt })]
	if !e.sharesSilence(last) {
		return false
	}
	served := r.served - last.served
	// That touch must first find a new leader, unless the node has gone with the old one.
	interrupted := !r.serving || r.resumedAt > lostAt-min(e.ttl, limits.DefaultTTL)
	if interrupted && served < touchGap && r.Dark != nil && !r.Dark(e.id) {
		return false
	}
	actedOnAnswer := r.served-e.servedWhenHeard >= touchGap || max(e.heardAt, e.touchedAt) <= lostAt
	if r.now >= r.budgetEnds(e) && last.at > r.outOfTouchAt {
		return actedOnAnswer
	}
	// An election takes less than touchEvery and a slow commit. A cell that has been down for 5 s around the withdrawal was likely
	// cut off itself, and waits for 2 s. A trial is under way by then, so no more is needed than any node takes to find a leader.
	down := r.now - last.servedAt - served
	return actedOnAnswer && served >= min(down-touchEvery-commitTime, touchEvery)
}
