package replica

import (
	"cmp"
	"slices"
	"time"

	"example.com/kestrel/internal/core/replica/detector"
)

// A failover goes at the pace of the quickest voters that can carry it. See journal/six-voters.md.
//
// Before the election, a tired voter leaves the lead and the heirs' values to a fresher one of its region. In the burst,
// a leader with a voter to spare passes over its slowest follower: heirs send it no copies, it gets no log, and its
// subscribers go elsewhere. It catches up afterwards, from the log.
//
// Say that the spread is 1-2-2, that B1 leads B2, C1 and C2, and that C2 still lacks an entry 0.4 s after its commit. The other three save the rest of
// the burst. If C1 then falls silent, or commits stand still, C2 is sent its backlog at once.

// tiredness is how short of processor time a replica's node is.
type tiredness = uint32

const (
	fresh tiredness = iota
	onFullMachine
	late
	starved
)

// passing is a replica's part in that.
type passing struct {
	// tiredness stays as it is while the leader is missed, so that all candidates compare the same figures.
	tiredness tiredness
	// A follower serves no subscribers before asideUntil.
	asideUntil time.Duration
	// held is the site that a leader passes over, since heldAt. It does so to one follower in a burst, and has if tried is set.
	held   string
	heldAt time.Duration
	tried  bool
}

// noteTiredness runs at each tick.
func (r *Replica) noteTiredness() {
	s := &r.passing
	missed := !r.Leading() && !r.detector.LedWithin(detector.LateAfter)
	if (missed || r.now-r.election.termAt < dealTakes) && r.outpaced() {
		s.asideUntil = r.now + asideFor
	}
	if missed {
		return
	}
	if r.standsAside() && r.Bursting() {
		s.asideUntil = r.now + burstLull
	}
	switch {
	case r.FleetFormat() < Format080:
		// A voter of 0.7.0 would go by rank alone, and wait for this one.
	case r.Starved:
		s.tiredness = starved
	case r.Strained():
		s.tiredness = late
	case r.Full:
		s.tiredness = onFullMachine
	default:
		s.tiredness = fresh
	}
}

// fresherThanOwn is positive if a peer of the same region is less tired than this replica, and negative if it is more.
func (r *Replica) fresherThanOwn(p *peer) int {
	if !r.sameRegion(p.Site, r.Site) {
		return 0
	}
	return cmp.Compare(r.passing.tiredness, p.Heartbeat.Tiredness)
}

// outpaced reports whether heirs wait at this replica, whose work is late, while a neighbour's is not.
func (r *Replica) outpaced() bool {
	return len(r.survivors) > 0 && r.Strained() && slices.ContainsFunc(r.peers, func(p *peer) bool {
		return r.sameRegion(p.Site, r.Site) && p.Heartbeat.Tiredness < late && !p.Heartbeat.Lagging && r.couldLead(p)
	})
}

// standsAside reports whether a follower leaves its subscribers to the others.
func (r *Replica) standsAside() bool {
	return r.leader != r.identity.Replica && r.now < r.passing.asideUntil || r.passedOver()
}

// passedOver reports whether the leader keeps the log from this replica.
func (r *Replica) passedOver() bool {
	leader := r.peer(r.detector.LastLeader())
	return leader != nil && leader.Heartbeat.PassedOver && r.detector.LedWithin(detector.HeardFor)
}

// reviewPassing runs at the end of each of a leader's cycles.
func (r *Replica) reviewPassing() {
	s := &r.passing
	if p := r.peer(s.held); p != nil && !r.mayHold(p) {
		s.held = ""
		p.appends.Hold(false)
	}
	if !r.Bursting() {
		s.tried = false
		return
	}
	if s.tried {
		return
	}
	if p := r.slowestFollower(); p != nil && r.spares(p) {
		s.held, s.heldAt, s.tried = p.Site, r.now, true
		p.passedOver, p.heartbeatDue = true, true
		p.appends.Hold(true)
		r.Logger.Info("passing over a slow voter until the failover is done", "voter", p.Site)
	}
}

// endPassing is for a replica that begins or ceases to lead.
func (r *Replica) endPassing() {
	r.passing.held, r.passing.tried = "", false
	for _, p := range r.peers {
		p.passedOver = false
		p.appends.Hold(false)
	}
}

func (r *Replica) mayHold(p *peer) bool {
	pending := r.proposals.pending
	standsStill := len(pending) > 0 && r.now-max(pending[0].since, r.steering.progressAt) > heldInVain
	return r.Bursting() && r.now-r.passing.heldAt < heldAtMost && !standsStill && r.spares(p)
}

// spares reports whether the group has a sound majority without a peer.
func (r *Replica) spares(p *peer) bool {
	return len(r.membership.Outgoing) == 0 && r.membership.Majority(func(replica uint64, site string) bool {
		return site != p.Site && r.surelySound(replica, site)
	})
}

// slowestFollower is the voter that is furthest behind, if that is too far or first writes queue, or the only one whose work is late.
func (r *Replica) slowestFollower() *peer {
	var last, tired *peer
	alone := true
	for _, p := range r.peers {
		if !r.membership.Votes(p.Heartbeat.Replica) || !r.sound(p.Heartbeat.Replica, p.Site) || p.following.saved == 0 || r.isWitness(p) {
			continue
		}
		if last == nil || p.following.saved < last.following.saved {
			last = p
		}
		if p.Heartbeat.Tiredness >= late {
			tired, alone = p, tired == nil
		}
	}
	switch {
	case last != nil && r.lackedFor(last.following.saved) > passedOverAfter+r.distance(last.Site)-r.steering.quorumRoundTrip:
		return last
	case alone && tired != nil:
		return tired
	case r.awaitsCopiedFrames() && r.now-r.proposals.pending[0].since > passedOverAfter+r.steering.quorumRoundTrip:
		// All are slow, so bytes are the limit, and a copy less saves a fifth of them.
		return last
	}
	return nil
}
