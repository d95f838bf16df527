package relays

import (
	"maps"
	"slices"
	"time"

	"example.com/kestrel/experiments/relays/wire"
	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/shared/limits"
)

// Voter times the silence of every session of one cell. It has its own copy of the sessions, so that
// it can answer renewals while the cell's replica is busy.
type Voter struct {
	timers map[lease.SessionID]*timer
	// order has the timers in the order of their sessions' IDs.
	order []*timer
	rolls map[uint64]*heldRoll
	// clock runs only while silence counts, and so never faster than real time.
	clock, now time.Duration
	// counted is how long the clock has been running without a break.
	counted time.Duration
	// uncounted is how much time the clock has missed since it last ran.
	uncounted time.Duration
	// noticeLag is how long it takes the voter to notice that it has lost touch.
	noticeLag time.Duration
	// unservedAt is when the cell last had no leader that could commit or, if starved, no session that reached one.
	unservedAt time.Duration
	// The last spell without such a leader was from leaderlessSince to leaderlessAt. The last that was an outage ended at outageAt.
	leaderlessSince, leaderlessAt, outageAt time.Duration
	// known is the applied index at which the voter started; sessions from before it get grace.
	known         uint64
	lateness      lateness
	leaderStarved bool
	regions       map[string]*region
	// provenSince is the earliest of the sessions that were proven at the last report, or Never.
	provenSince time.Duration
	// sender is the region of the digest being heard.
	sender   *region
	stranded bool
}

type heldRoll struct {
	rows []row
	// timers has the timer that each row had when it was last called.
	timers   []*timer
	calledAt time.Duration
}

type timer struct {
	Session
	// sequence is that of the last renewal that was taken, and latest of the newest that was heard.
	sequence, latest uint64
	// These are on the voter's clock. No acknowledgement of this voter's extends a belief past
	// deadline. provenAt is the time of the session's last proven renewal.
	deadline, provenAt time.Duration
	// owesProofSince is provenAt without any grace, which is part of the time for a proof and does not add to it.
	owesProofSince time.Duration
	// newUntil is the real time up to which a session that has just attached by itself may lack its first proof.
	newUntil time.Duration
	// homeCameAt is when a home last arrived with the session.
	homeCameAt time.Duration
	// grantedAt is when it was last sent a grant while it was proven.
	grantedAt time.Duration
	// ungraced is the deadline that it was last allowed, without any grace.
	ungraced ends
	// believesUntil is the deadline in real time, and blips what the clock has missed in them since provenAt.
	believesUntil, blips time.Duration
	// adoption is set until anything but homes' arrivals has a say in them.
	adoption *adoption
	// region last named the session.
	region *region
	// unproven and slow say that its newest renewal was, and trusted that it was proven or excused.
	unproven, slow, trusted bool
	// provenSince is when its last run of proven renewals began, on the voter's clock, and reachedSince
	// that of renewals which were proven or only slow.
	provenSince, reachedSince time.Duration
	// lateAt is the real time of its last renewal that was later than is usual for it.
	lateAt time.Duration
	// returnedAt is the real time at which it was first heard after a long silence.
	returnedAt time.Duration
	// staleAt is the real time of its last renewal that was proven, and not believed since it may have been delayed.
	staleAt time.Duration
	// shakyAt is the real time of its last renewal that was unproven, or followed a long gap.
	shakyAt time.Duration
	// usual is the time between its renewals, or zero.
	usual time.Duration
	// heardAt is the real time of the last renewal that was taken, and distrustedAt of the last that was not.
	heardAt, distrustedAt time.Duration
	// reported is the last round in which the voter reported the session.
	reported uint64
	// warned is the last round in which it warned of the session, whose deadline was then warnedOf.
	warned   uint64
	warnedOf time.Duration
	dropped  bool
}

// NewVoter starts a voter. Sessions attached up to the log index known predate it.
func NewVoter(known uint64, noticeLag, now time.Duration) *Voter {
	return &Voter{
		timers: map[lease.SessionID]*timer{}, rolls: map[uint64]*heldRoll{}, regions: map[string]*region{},
		known: known, noticeLag: noticeLag, now: now, unservedAt: longAgo, leaderlessAt: longAgo, outageAt: longAgo,
	}
}

// SetTime moves the voter's clock, and returns its reading, which is later if it has seen a later time.
// It comes before any other call.
func (v *Voter) SetTime(now time.Duration, inTouch bool) time.Duration {
	now = max(now, v.now)
	if inTouch {
		step := min(now-v.now, maxStep)
		v.clock, v.counted, v.uncounted = v.clock+step, v.counted+step, v.uncounted+now-v.now-step
		v.noteBlip()
	} else {
		// The silence since the last word from the majority was the voter's own, not the sessions'.
		back := min(v.counted, v.noticeLag)
		v.clock, v.counted, v.uncounted = v.clock-back, 0, v.uncounted+back+now-v.now
	}
	v.lateness.pass(now - v.now)
	for _, r := range v.regions {
		r.sessions.Pass(now - v.now)
		r.whole.Pass(now - v.now)
	}
	v.now = now
	return now
}

// noteBlip ends a pause or a time out of touch. A short one leaves the majority in reach, and so counts against the bound on a failover.
// It does so in a starved cell too, or a voter that keeps pausing would never reach a deadline.
func (v *Voter) noteBlip() {
	if v.uncounted > 0 {
		for _, t := range v.order {
			t.blips += min(v.uncounted, mostBlip)
		}
	}
	v.uncounted = 0
}

// Overdue tells the voter that it was woken so much later than it had asked to be.
func (v *Voter) Overdue(by time.Duration) { v.lateness.add(by) }

// Starved reports whether the voter is short of processor time.
func (v *Voter) Starved() bool { return v.lateness.lasts() }

// CellStarved reports whether the voter or its leader has.
func (v *Voter) CellStarved() bool { return v.Starved() || v.leaderStarved }

// SetLeaderStarved tells the voter whether its leader is short of processor time.
func (v *Voter) SetLeaderStarved(starved bool) { v.leaderStarved = starved }

// Leaderless tells the voter that its cell has no leader that can commit.
func (v *Voter) Leaderless() {
	if v.now-v.leaderlessAt >= servedAfter {
		v.leaderlessSince = v.now
	}
	if v.unservedAt, v.leaderlessAt = v.now, v.now; v.now-v.leaderlessSince >= outageAfter {
		v.outageAt = v.now
	}
}

// Strand says whether the voter is cut off from a leader that works. What it cannot vouch for then stays so,
// and it does not echo that: the session would count as proven, although its controller is never confirmed.
func (v *Voter) Strand(stranded bool) { v.stranded = stranded }

// allow gives a session at least its TTL from now, and as much more as the bound on a failover leaves room for.
func (v *Voter) allow(t *timer, more time.Duration) {
	more, t.adoption = max(min(more, limits.MaximumTTL-t.TTL), 0), nil
	t.deadline, t.believesUntil = max(t.deadline, v.clock+t.TTL+more), max(t.believesUntil, v.now+t.TTL+more)
	if t.ungraced = t.ungraced.later(v.after(t.TTL)); more > 0 {
		t.prove(v.clock)
		t.provenAt = max(t.provenAt, v.clock+more)
	}
}

// Copy brings the voter's sessions up to date with all that the cell has, in the order of their IDs.
func (v *Voter) Copy(sessions func(visit func(Session) bool)) {
	for _, t := range v.order {
		t.dropped = true
	}
	before := v.order
	v.order = make([]*timer, 0, len(before))
	sessions(func(session Session) bool {
		v.order = append(v.order, v.update(session))
		return true
	})
	for _, t := range before {
		if t.dropped && v.timers[t.ID] == t {
			delete(v.timers, t.ID)
		}
	}
}

func (v *Voter) update(session Session) *timer {
	t := v.timers[session.ID]
	owed := longAgo
	if t != nil && t.Attachment == session.Attachment {
		owed = t.believesUntil
		if session.Held > t.Held && session.Newest > t.Newest && !t.unproven {
			t.grantedAt = v.clock
		}
	} else {
		t = &timer{deadline: longAgo, provenAt: v.clock + firstTrust, owesProofSince: v.clock, homeCameAt: longAgo, grantedAt: longAgo, heardAt: v.now, distrustedAt: longAgo, lateAt: longAgo, returnedAt: longAgo, staleAt: longAgo, shakyAt: v.now}
		t.TTL, v.timers[session.ID] = session.TTL, t
		if v.allow(t, grace); session.Attachment <= v.known {
			t.heardAt = longAgo
		} else {
			t.newUntil = v.now + grace
		}
	}
	adopted := t.adoption
	if t.Idle && !session.Idle {
		// A first record starts the TTL again, unless that would let one that has died with its last owner outlast the bound.
		t.deadline = max(t.deadline, min(v.clock, t.deadline+limits.MaximumTTL-2*t.TTL)+t.TTL)
	}
	if t.ArrivedAt < session.ArrivedAt {
		// Another move must wait until the session has found its way here.
		t.heardAt = longAgo
		v.allow(t, grace)
	}
	if t.AdoptedAt != session.AdoptedAt {
		v.adopt(t, session, adopted, owed)
	}
	v.deduct(t, session.Arrivals)
	t.Session, t.dropped = session, false
	return t
}

// Hear takes a digest from a region, and sends its answers under the given header. Unless the voter is
// vouching, they are all echoes.
func (v *Voter) Hear(region string, digest *wire.Digest, vouching bool, header *wire.DigestAck, send func(*wire.DigestAck)) {
	v.sender = v.region(region)
	v.sender.heardAt = v.clock
	acks := newAcknowledger(header, send)
	for i, id := range digest.Sessions[:min(len(digest.Sessions), len(digest.Sequences), len(digest.Unproven))] {
		_, slow := slices.BinarySearch(digest.Slow, uint32(i))
		acks.list(v.hear(row{session: id, sequence: digest.Sequences[i], weak: digest.Unproven[i], slow: slow}, vouching, new(*timer)))
	}
	for _, call := range digest.Calls {
		acks.answer(v.hearCall(call, vouching, acks))
	}
	acks.flush()
}

// hear answers one renewal. It keeps the session's timer in kept, to save looking it up again.
func (v *Voter) hear(renewal row, vouching bool, kept **timer) row {
	if *kept == nil || (*kept).dropped {
		*kept = v.timers[lease.SessionID(renewal.session)]
	}
	answer, t := row{session: renewal.session, sequence: renewal.sequence, weak: true}, *kept
	if t == nil {
		return answer
	}
	answer.standing, t.region = standing{t.Attachment, t.Newest, t.Barrier}, v.sender
	unable := !vouching || t.reported == t.Round || t.warned == t.Round
	if unable && v.stranded {
		answer.sequence = 0
	}
	if t.latest = max(t.latest, renewal.sequence); t.overtaken(renewal) {
		return answer
	}
	v.weigh(t, renewal)
	switch {
	case renewal.sequence <= t.sequence:
	case v.distrusts(t):
		t.distrustedAt = v.now
		return answer
	default:
		v.timeGap(t)
		t.sequence, t.deadline, t.believesUntil, t.heardAt = renewal.sequence, v.clock+t.TTL, v.now+t.TTL, v.now
	}
	answer.weak = unable
	return answer
}

// hearCall hears each renewal that a call stands for. Answers that differ from the roll are listed.
func (v *Voter) hearCall(call *wire.RollCall, vouching bool, acks *acknowledger) *wire.RollAnswer {
	answer := &wire.RollAnswer{Call: hashCall(call)}
	if rows := rowsOf(call.Roll); rows != nil && v.rolls[call.Name] == nil {
		maps.DeleteFunc(v.rolls, func(_ uint64, held *heldRoll) bool { return v.now-held.calledAt > forgetAfter })
		v.rolls[call.Name] = &heldRoll{rows: rows, timers: make([]*timer, len(rows))}
	}
	held := v.rolls[call.Name]
	if answer.Unknown = held == nil; answer.Unknown {
		return answer
	}
	held.calledAt = v.now
	for i, called := range calledRows(held.rows, call) {
		renewal := called
		renewal.slow = hasBit(call.Slow, i)
		renewal.weak = renewal.slow
		if item := v.hear(renewal, vouching, &held.timers[i]); item != called {
			answer.Except = setBit(answer.Except, i)
			acks.list(item)
		}
	}
	return answer
}

// Unheard is how long ago the session attached or renewed, or zero if this voter does not know.
func (v *Voter) Unheard(session lease.SessionID) time.Duration {
	if t := v.timers[session]; t != nil && t.heardAt != longAgo {
		return v.now - t.heardAt
	}
	return 0
}

// HeardWithin reports whether the session attached or renewed that recently.
func (v *Voter) HeardWithin(session lease.SessionID, period time.Duration) bool {
	t := v.timers[session]
	return t != nil && v.now-t.heardAt <= period
}

// Fit reports whether the session may be given records: it has renewed that recently, and as far as the
// voter can tell it could act on them. Attaching shows neither.
func (v *Voter) Fit(session lease.SessionID, period time.Duration) bool {
	return v.HeardWithin(session, period) && v.timers[session].trusted && v.timers[session].reaches()
}

// Excused reports whether the session is fit only because others are late too.
func (v *Voter) Excused(session lease.SessionID) bool {
	t := v.timers[session]
	return t != nil && t.trusted && t.unproven
}

// Steady reports whether the session's renewals have been proven, with no long gap, for a while.
func (v *Voter) Steady(session lease.SessionID) bool {
	t := v.timers[session]
	return t != nil && t.heardAt-t.shakyAt >= steadyFor
}

// CutOff reports whether the session is still heard, and says that it gets nothing else through.
func (v *Voter) CutOff(session lease.SessionID) bool {
	t := v.timers[session]
	return t != nil && t.unproven && !t.slow && v.now-max(t.heardAt, t.distrustedAt) < forgetAfter
}

// New reports whether the session has only just attached, and has not been proven yet. Until an answer has reached its
// site, the renewals of a healthy one say that it is cut off. One that a home has brought along is not new.
func (v *Voter) New(session lease.SessionID) bool {
	t := v.timers[session]
	return t != nil && v.now < t.newUntil
}
