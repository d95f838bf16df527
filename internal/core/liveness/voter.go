package liveness

import (
	"maps"
	"time"

	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/wire"
)

const (
	// Never is later than any time.
	Never = time.Duration(1<<63 - 1)
	// A longer gap between two looks at the clock was a pause, and counts as only this much silence.
	maxStep = 300 * time.Millisecond
	// A session gets this much longer to be heard after a voter starts, and after its first leases
	// arrive from another cell, because its controller must first find the way here.
	grace = 3 * time.Second
)

// Sessions is a cell's applied state.
type Sessions interface {
	Session(id lease.SessionID) (lease.Session, bool)
	Sessions(visit func(lease.Session) bool)
}

// Voter times the silence of every session of one cell.
type Voter struct {
	sessions Sessions
	timers   map[lease.SessionID]*timer
	rolls    map[uint64]*heldRoll
	// scanned has the timers in the order of the last report.
	scanned []*timer
	// clock runs only while silence counts, and so never faster than real time.
	clock, now time.Duration
	// counted is how long the clock has been running without a break.
	counted time.Duration
	// noticeLag is how long it takes the voter to notice that it has lost touch.
	noticeLag time.Duration
	// known is the applied index at which the voter started; sessions from before it get grace.
	known    uint64
	lateness lateness
}

type heldRoll struct {
	rows []row
	// timers has the timer that each row had when it was last called.
	timers   []*timer
	calledAt time.Duration
}

type timer struct {
	attachment, adoptedAt, arrivedAt, sequence uint64
	// deadline is on the voter's clock, heardAt in real time.
	deadline, heardAt time.Duration
	// reported is the last round in which the voter reported the session.
	reported uint64
	// session is whose timer this is, until it is dropped.
	session lease.SessionID
	dropped bool
}

// NewVoter starts a voter. Sessions attached up to the log index known predate it.
func NewVoter(sessions Sessions, known uint64, noticeLag, now time.Duration) *Voter {
	return &Voter{
		sessions: sessions, timers: map[lease.SessionID]*timer{}, rolls: map[uint64]*heldRoll{},
		known: known, noticeLag: noticeLag, now: now,
	}
}

// SetTime moves the voter's clock. It comes before any other call made at a later time.
func (v *Voter) SetTime(now time.Duration, inTouch bool) {
	if inTouch {
		step := min(now-v.now, maxStep)
		v.clock, v.counted = v.clock+step, v.counted+step
	} else {
		// The silence since the last word from the majority was the voter's own, not the sessions'.
		v.clock, v.counted = v.clock-min(v.counted, v.noticeLag), 0
	}
	v.lateness.pass(now - v.now)
	v.now = now
}

// Overdue tells the voter that it was woken so much later than it had asked to be.
func (v *Voter) Overdue(by time.Duration) { v.lateness.add(by) }

// Restart gives every session a full TTL again. Acknowledgements made under one set of voters are
// no promise about another, so the new set must outwait them.
func (v *Voter) Restart() {
	for id, t := range v.timers {
		if session, attached := v.sessions.Session(id); attached {
			t.deadline = max(t.deadline, v.clock+session.TTL)
		}
	}
}

// timer returns a session's timer, brought up to date. If that is the likely one, which may be nil,
// it need not be looked up.
func (v *Voter) timer(session lease.Session, likely *timer) *timer {
	t := likely
	if t == nil || t.dropped || t.session != session.ID {
		t = v.timers[session.ID]
	}
	if t == nil || t.attachment != session.Attachment {
		v.drop(session.ID)
		t = &timer{session: session.ID, attachment: session.Attachment, deadline: v.clock + session.TTL, heardAt: v.now}
		if session.Attachment <= v.known {
			t.deadline, t.heardAt = t.deadline+grace, -Never/2
		}
		v.timers[session.ID] = t
	}
	if t.adoptedAt != session.AdoptedAt {
		t.adoptedAt, t.deadline = session.AdoptedAt, max(t.deadline, v.clock+session.TTL)
	}
	if t.arrivedAt < session.ArrivedAt {
		t.arrivedAt, t.deadline = session.ArrivedAt, v.clock+session.TTL+grace
	}
	return t
}

func (v *Voter) drop(id lease.SessionID) {
	if t := v.timers[id]; t != nil {
		t.dropped = true
		delete(v.timers, id)
	}
}

// Hear takes a digest and sends its answers under the given header. Unless the voter is vouching,
// it answers only probes.
func (v *Voter) Hear(digest *wire.Digest, vouching bool, header *wire.DigestAck, send func(*wire.DigestAck)) {
	acks := newAcknowledger(header, send)
	for i, id := range digest.Sessions[:min(len(digest.Sessions), len(digest.Sequences))] {
		if item, answered := v.hear(id, digest.Sequences[i], vouching, new(*timer)); answered {
			acks.list(item)
		}
	}
	for _, call := range digest.Calls {
		acks.answer(v.hearCall(call, vouching, acks))
	}
	acks.flush()
}

// hear takes one renewal or probe, and returns the answer if there is to be one. It keeps the
// session's timer in kept.
func (v *Voter) hear(id, sequence uint64, vouching bool, kept **timer) (row, bool) {
	session, attached := v.sessions.Session(lease.SessionID(id))
	item := row{session: id, standing: standing{session.Attachment, session.Newest, session.Barrier}}
	if !attached || sequence == 0 {
		return item, true
	}
	t := v.timer(session, *kept)
	if *kept = t; sequence > t.sequence {
		t.sequence, t.deadline, t.heardAt = sequence, v.clock+session.TTL, v.now
	}
	item.sequence = sequence
	return item, vouching && t.reported != session.Round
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
		item, answered := v.hear(called.session, called.sequence, vouching, &held.timers[i])
		if answered && item == called {
			continue
		}
		except(answer, i)
		if answered {
			acks.list(item)
		}
	}
	return answer
}

// Report returns what the leader should know, whether any of it is new, and how soon more may be.
// The voter is bound by the report from this moment, whether or not it is delivered.
func (v *Voter) Report() (report *wire.Silence, isNew bool, next time.Duration) {
	report, next = &wire.Silence{}, Never
	attached := 0
	v.sessions.Sessions(func(session lease.Session) bool {
		if attached == len(v.scanned) {
			v.scanned = append(v.scanned, nil)
		}
		t := v.timer(session, v.scanned[attached])
		v.scanned[attached] = t
		attached++
		left := t.deadline + v.lateness.allowance(session.TTL) - v.clock
		switch {
		case left <= 0 || t.reported == session.Round && v.clock >= t.deadline:
			isNew, t.reported = isNew || t.reported != session.Round, session.Round
			report.Silent, report.SilentRounds = append(report.Silent, uint64(session.ID)), append(report.SilentRounds, session.Round)
		case t.reported == session.Round:
			report.Heard, report.HeardRounds = append(report.Heard, uint64(session.ID)), append(report.HeardRounds, session.Round)
		default:
			next = min(next, left)
		}
		return true
	})
	if len(v.timers) > attached {
		for id := range v.timers {
			if _, found := v.sessions.Session(id); !found {
				v.drop(id)
			}
		}
	}
	return report, isNew, next
}

// HeardWithin reports whether the session attached or renewed that recently.
func (v *Voter) HeardWithin(session lease.Session, period time.Duration) bool {
	return v.now-v.timer(session, nil).heardAt <= period
}
