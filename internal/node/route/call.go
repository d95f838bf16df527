package route

import (
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/wire"
)

const (
	// lateAfter, on top of the round trip to the replica, is when an answer is late enough to ask
	// who is alive. It covers a quorum's round trip.
	lateAfter = 300 * time.Millisecond
	// resendAfter is when a request is taken for lost though its replica answers pings, as happens
	// when a queue on its way overflows. It doubles with each attempt that is still open.
	resendAfter     = 1500 * time.Millisecond
	resendBulkAfter = 10 * time.Second
	// A large request, or one with a large answer, gets largePatience more unless its replica is dead.
	largeCommandBytes = 64 << 10
	largePatience     = 3 * time.Second
	// nudgeAfter is how long a live replica may take over news that is known to exist.
	nudgeAfter = 300 * time.Millisecond
	// farWait is the longest that a query is parked at a replica other than the nearest, so that
	// its successor soon returns there.
	farWait = 3 * time.Second
	// busyFor is how long an overloaded group is tried before the request is refused.
	busyFor = time.Second
)

// attempt is one copy of a request on its way to one replica.
type attempt struct {
	id    uint64
	call  *call
	voter *voter
	// term is the group's as known when the attempt left, or zero if it was not known.
	term                     uint64
	sentAt, lateAt, resendAt time.Time
	// lost says that the connection to the replica broke while the attempt was open.
	lost bool
}

// call is a request that is repeated until one of its attempts is answered.
type call struct {
	group    *groupState
	request  *wire.Request
	lane     transport.Lane
	deadline time.Time
	// only, if set, is the one site that may answer.
	only         string
	sparesLeader bool
	// command is set if the call carries operations.
	command *command
	// finish runs once, under the caller's lock.
	finish func(k *call, site string, reply *wire.Reply, err error)

	// open holds the unanswered attempts. The newest is current unless a later one was turned down.
	open    []*attempt
	current *attempt
	// undecided says that a replica answered UNKNOWN.
	undecided            bool
	busySince, notBefore time.Time
	finished             bool

	// The first attempt needs no memory but this. For room, see [encodeEnvelope].
	first     attempt
	firstOpen [1]*attempt
	room      []byte
}

// ambiguous reports whether an attempt other than those answered OK may take effect.
func (k *call) ambiguous() bool {
	return (len(k.request.Command) > 0 || k.request.Wish != nil) && (k.undecided || len(k.open) > 0)
}

// penalty ranks voters for the next attempt: untried ones first, and direct ones before detours.
func (k *call) penalty(v *voter) int {
	penalty := 0
	if v.via != "" {
		penalty++
	}
	for _, a := range k.open {
		if a.voter == v {
			penalty += 2
		}
	}
	return penalty
}

func (c *Caller) start(k *call, now time.Time) {
	k.group.calls = append(k.group.calls, k)
	c.advance(k, now)
}

func (c *Caller) end(k *call, site string, reply *wire.Reply, err error) {
	if k.finished {
		return
	}
	k.finished = true
	for _, a := range k.open {
		delete(c.attempts, a.id)
	}
	if i := slices.Index(k.group.calls, k); i >= 0 {
		k.group.calls = slices.Delete(k.group.calls, i, i+1)
	}
	k.finish(k, site, reply, err)
}

func (c *Caller) giveUp(k *call, reason string) {
	c.end(k, "", nil, failure(k.ambiguous(), "%s %s", k.group.id, reason))
}

// review looks again at every call to a group.
func (c *Caller) review(g *groupState, now time.Time) {
	for _, k := range slices.Clone(g.calls) {
		c.advance(k, now)
	}
}

// advance does what is due for a call, and sets the timer for what comes next.
func (c *Caller) advance(k *call, now time.Time) {
	if k.command != nil && !k.finished && !now.Before(k.deadline) && k.ambiguous() {
		c.lapse(k.command, now)
	}
	switch {
	case k.finished:
		return
	case c.closed:
		c.giveUp(k, "had not answered when the node stopped")
		return
	case !now.Before(k.deadline):
		c.giveUp(k, "has no reachable majority, or did not answer in time")
		return
	case now.Before(k.notBefore):
		c.wake(k.notBefore, now)
		return
	}
	g, stuck, patience := k.group, false, k.group.lag.patience(now)
	if k.current == nil || c.hopeless(k.current, now) {
		stuck = !c.dispatch(k, now)
	}
	switch {
	case stuck:
		c.probe(g, true, now)
	case now.Before(k.current.lateAt.Add(patience)):
		c.wake(k.current.lateAt.Add(patience), now)
	default:
		c.suspect(g, k.current.voter, now)
	}
	c.wake(k.deadline, now)
}

// hopeless reports whether an attempt is no longer worth waiting for.
func (c *Caller) hopeless(a *attempt, now time.Time) bool {
	k, g := a.call, a.call.group
	if a.lost {
		return true
	}
	if k.only != "" {
		return !now.Before(a.resendAt)
	}
	if a.term != 0 && a.term != g.term && a.voter.site != g.leader && !k.request.Stale {
		return true
	}
	return (!now.Before(a.resendAt.Add(g.lag.patience(now))) || a.voter.silent(now)) && g.mayRepeat(a) && a.worthRepeating(now)
}

// worthRepeating holds back the copy of a large command, or of a query that a page of grants
// answers. Pings queue behind those, so a replica that is busy with them seems silent, and in a
// failover each copy would add the whole burst again. The group's other replicas know better.
func (a *attempt) worthRepeating(now time.Time) bool {
	request, v := a.call.request, a.voter
	if request.WaitMs == 0 && len(request.Command) < largeCommandBytes {
		return true
	}
	// A replica that answers a later message, but not the query, has nothing to say or never got it.
	overtaken := request.WaitMs > 0 && v.heardAt.After(a.lateAt)
	return overtaken || v.missedAt.After(a.sentAt) || !now.Before(a.resendAt.Add(largePatience))
}

// mayRepeat lets only a group's oldest command be repeated on a mere suspicion, until that has
// been seen to help. Each copy costs the group a log entry, so repeating them all would bury a
// group that is only slow.
func (g *groupState) mayRepeat(a *attempt) bool {
	isCommand := func(k *call) bool { return len(k.request.Command) > 0 }
	return !isCommand(a.call) || g.rescuedAt.After(a.sentAt) || g.calls[slices.IndexFunc(g.calls, isCommand)] == a.call
}

// dispatch makes a new attempt if some replica is of use.
func (c *Caller) dispatch(k *call, now time.Time) bool {
	g := k.group
	v := c.pick(k, now)
	if k.only != "" {
		v = g.voter(k.only)
	}
	if v == nil {
		return false
	}
	c.recheck(k, v, now)
	if k.request.Stale && v.roundTrip > g.voters[0].roundTrip {
		k.request.WaitMs = min(k.request.WaitMs, uint32(farWait.Milliseconds()))
	}
	a, room := &k.first, k.room
	if a.call == nil {
		k.open, k.room = k.firstOpen[:0], nil
	} else {
		a = &attempt{}
	}
	*a = attempt{id: c.newID(), call: k, voter: v, sentAt: now}
	k.request.Id = a.id
	if !c.send(g, v.site, c.way(k, v), k.lane, k.request, room) {
		v.restUntil = now.Add(restTime)
		return false
	}
	if g.fresh(now) {
		a.term = g.term
	}
	patience := resendAfter
	if k.lane == transport.LaneBulk {
		patience = resendBulkAfter
	}
	due := now.Add(v.roundTrip + time.Duration(k.request.WaitMs)*time.Millisecond)
	a.lateAt, a.resendAt = due.Add(lateAfter), due.Add(patience<<min(len(k.open), 2))
	c.attempts[a.id] = a
	k.open, k.current = append(k.open, a), a
	return true
}

func (c *Caller) answered(a *attempt, reply *wire.Reply, now time.Time) {
	k := a.call
	rescued := len(k.request.Command) > 0 && k.open[0] != a
	k.open = slices.DeleteFunc(k.open, func(other *attempt) bool { return other == a })
	switch reply.Outcome {
	case wire.Reply_OK:
		// Only commands are timed, since a parked query takes as long as its news does.
		if g := k.group; len(k.request.Command) > 0 && g.quickest > 0 && a.term == g.term {
			g.lag.observe(now.Sub(a.sentAt)-g.quickest, now)
		}
		if c.end(k, a.voter.site, reply, nil); rescued {
			k.group.rescuedAt = now
			c.review(k.group, now)
		}
		return
	case wire.Reply_INVALID:
		// Every attempt holds the same request, so none of them applies.
		c.end(k, "", nil, fmt.Errorf("%w: %s", ErrInvalid, reply.Body))
		return
	case wire.Reply_UNAVAILABLE, wire.Reply_NO_REPLICA:
		if k.only != "" {
			c.giveUp(k, "is no longer served by "+k.only)
			return
		}
	case wire.Reply_BUSY:
		if k.busySince.IsZero() {
			k.busySince = now
		}
		if now.Sub(k.busySince) >= busyFor && !k.ambiguous() {
			c.giveUp(k, "is overloaded")
			return
		}
		k.notBefore = now.Add(restTime + now.Sub(k.busySince)/2)
	default:
		k.undecided = true
		a.voter.restUntil = now.Add(sweepGrain)
	}
	if k.current == a {
		k.current = nil
	}
	c.advance(k, now)
}

// nudge stops a parked query from waiting out its time at a replica that lags or is dead.
func (c *Caller) nudge(k *call, now time.Time) {
	a := k.current
	if k.finished || a == nil {
		return
	}
	if late := now.Add(a.voter.roundTrip + restTime); late.Before(a.lateAt) {
		a.lateAt, a.resendAt = late, late.Add(nudgeAfter<<min(len(k.open)-1, 4))
		c.wake(late, now)
	}
}
