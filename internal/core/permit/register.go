package permit

import (
	"slices"
	"time"

	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// A session has at most so many permits, and notices of so many supports. Further permits merge into one that
// names none, and further notices are dropped. Either only costs speed.
const mostPermits, mostNotices = 8, 16

// Register is one replica's account of its cell's permits.
type Register struct {
	// Starved says that the cell is short of processor time, and Swamped that its machine is full as well.
	Starved, Swamped bool
	// Bursting says that a failover's records are passing through the cell, and touches may queue behind them.
	Bursting bool
	// Dark, if set, reports whether the voters at a session's site, or else in its region, have fallen silent.
	Dark    func(lease.SessionID) bool
	entries map[lease.SessionID]*entry
	// order has them in the order of their IDs, as of the last Copy.
	order []*entry
	// departed has what may still be believed of attachments that have ended. A frozen home's leases outlast theirs.
	departed map[lease.SessionID]*departure
	// Until unsureUntil, another voter may know of earlier ends than this one.
	unsureUntil time.Duration
	now         time.Duration
	// The replica last heard a majority at inTouchAt, and none at outOfTouchAt.
	inTouchAt, outOfTouchAt time.Duration
	// away says that it has not served since it started, or was cut off for 3 s. Only then does promise 3 count anew.
	away bool
	// A touch last came late at lateTouchAt, and those of over fewLate nodes were last overdue at crowdLateAt.
	lateTouchAt, crowdLateAt time.Duration
	// Of the sessions that seem sound, so many were late and timely at the last judging.
	late, timely, timelyStarved int
	// lateAfter is how long a touch may be overdue. A replica sees none until it is applied, which takes slow disks longer.
	lateAfter time.Duration
	// early is how long before the end of a belief its expiry must be proposed, to be saved in time. It comes out of all patience.
	early time.Duration
	// saves has, oldest first, when the recent entries with touches were logged.
	saves []save
	// served adds up the time for which the cell has been serving.
	served  time.Duration
	service service
	// servedAt is when it last did. It last began to at resumedAt, and after being away at returnedAt.
	servedAt, resumedAt, returnedAt time.Duration
	serving                         bool
}

type entry struct {
	id lease.SessionID
	// The entry accounts for all that the log has given the attachment up to the index through.
	attachment, through uint64
	// byHomes says that only homes have attached the session, and that no touch has given it time.
	byHomes         bool
	ttl, attachedAt time.Duration
	// permits has the newest last.
	permits  []saved
	notices  []notice
	sendings []sending
	sponsors []string
	contest  contest
	// These stand for permits that this replica has not seen.
	brought      []brought
	assumedUntil time.Duration
	// The next touch is due at dueAt, when the cell had served for servedWhenDue. That is Never until then.
	dueAt, servedWhenDue time.Duration
	// The first touch after that which came too stale to be of use was logged at heardAt, or longAgo. The cell had served
	// for servedWhenHeard when it answered that, or any good one.
	heardAt, servedWhenHeard time.Duration
	// touchedAt is when the last good touch was logged. The last that asked for any time was answered at answeredAt.
	touchedAt, answeredAt time.Duration
	// The last touch of any kind had left by aliveAt. Until lossyUntil, lost packets explain any lateness.
	aliveAt, lossyUntil time.Duration
	// seen says that it was not just replayed, and starved is what it said of its node.
	seen, starved bool
	// excusedSince is when the first touch was due that a starved cell has excused since the session last earned its time, or Never.
	excusedSince time.Duration
	// Its nodes are told of an outage of the cell until outageToldUntil.
	outage, outageToldUntil time.Duration
	// provenUntil is when the session's touches stop showing that it could act on a grant.
	provenUntil     time.Duration
	narrow, dropped bool
}

// saved is a permit as a cell knows it.
type saved struct {
	names []uint64
	ends  time.Duration
	// holder and number are those of its touch, or zero.
	holder, number uint64
}

// notice is a sponsor's warning, which stands until a time, or its withdrawal, after which belief ends at that time.
type notice struct {
	support            uint64
	withdrawn, blocked bool
	at, until          time.Duration
	// toldAt is when the sponsor last repeated it.
	toldAt time.Duration
	// Another withdrawal that names the same round may show that belief ends sooner.
	round      uint64
	beliefEnds time.Duration
	// served is how long the cell had served by then, and servedAt when it last had.
	served, servedAt time.Duration
}

// Verdict says that a session may be ended.
type Verdict struct {
	Session lease.SessionID
	// BeliefEnds is at most a hold away. No heir may act before it.
	BeliefEnds time.Duration
	// Withdrawn says that the newest permit has lost its supports. Otherwise it has run out.
	Withdrawn bool
	// SaidToEnd is the same end by each sponsor's own word, which is later by the ways to it and from it.
	SaidToEnd time.Duration
}

// Standing is what a cell makes of a session as an heir. Each includes those before it.
type Standing uint8

const (
	// Missing sessions have sponsors that miss them.
	Missing Standing = iota
	// Present ones have not lately shown that their writes pass.
	Present
	// Fit ones may be given records.
	Fit
	// Steady ones have been attached for a while, and may have their own records back.
	Steady
)

// NewRegister returns an empty register.
func NewRegister(now time.Duration) *Register {
	return &Register{
		entries: map[lease.SessionID]*entry{}, departed: map[lease.SessionID]*departure{}, unsureUntil: longAgo,
		now: now, servedAt: now, resumedAt: longAgo, inTouchAt: now, away: true,
		outOfTouchAt: longAgo, lateTouchAt: longAgo, crowdLateAt: longAgo, lateAfter: 2 * touchGap, early: limits.MostEmbargo,
	}
}

// SetTime comes before the calls of that time, which must have been read after their entries and messages came.
// A cell serves while it has a leader that can commit.
func (r *Register) SetTime(now time.Duration, inTouch, serving bool) {
	assert(now >= r.now, "time does not go back")
	// A longer step was a pause, in which touches may have come that are still unread. Half of it counts, up to touchGap.
	step := max(min(now-r.now, period+gather), min((now-r.now)/2, touchGap))
	if now/touchGap != r.now/touchGap {
		r.dropDepartures()
	}
	r.now = now
	if inTouch {
		r.inTouchAt = now
	} else {
		r.away = r.away || r.outOfTouchAt-r.inTouchAt >= touchEvery
		r.outOfTouchAt = now
	}
	if serving && r.serving {
		r.served += step
	}
	// An outage is noticed up to 2 s late, so after a long one no earlier service counts.
	if serving && !r.serving && now-r.servedAt >= settleTime {
		r.service.restart()
		for _, e := range r.order {
			e.servedWhenDue = Never
		}
	}
	if serving && !r.serving {
		if r.away {
			r.returnedAt = now
		}
		r.away = false
		r.resumedAt = now
	}
	if serving {
		r.servedAt = now
	}
	r.serving = serving
	r.service.note(now, r.served)
}

// newest is the last permit that the session's node is known to have had.
func (e *entry) newest() saved {
	assert(len(e.permits) > 0, "a session has a permit, if only one that has run out")
	newest := e.permits[len(e.permits)-1]
	if newest.holder == 0 && len(e.brought) > 0 {
		return e.brought[len(e.brought)-1].saved
	}
	return newest
}

// newestNamed is the newest permit that names supports, if there is one.
func (e *entry) newestNamed() saved {
	for _, permit := range slices.Backward(e.permits) {
		if permit.names != nil {
			return permit
		}
	}
	return e.newest()
}

func (e *entry) expect(dueAt time.Duration) {
	e.dueAt = dueAt
	e.servedWhenDue = Never
	e.heardAt = longAgo
}

// Touch takes one session's part of a touch as it is applied. The replica has had the entry since loggedAt.
// It returns the times that [wire.Touched] describes.
func (r *Register) Touch(session lease.Session, touch *wire.Touch, part *wire.Touch_Session, loggedAt time.Duration) (leftMs, downMs uint32) {
	assert(loggedAt <= r.now, "an entry is logged before it is applied")
	e := r.entry(session)
	down := r.outageOf(e)
	e.through = max(e.through, session.Touched)
	sentBy := e.byNumber(touch, r.byAnchor(session.Touched, part, loggedAt))
	permit := saved{ends: sentBy + withDrift(milliseconds(part.LastsMs)), holder: touch.Holder, number: touch.Number}
	if len(part.Supports) == sponsorCount {
		permit.names = slices.Clone(part.Supports)
		e.noteSponsors(touch)
		e.replace(&permit, sentBy+withDrift(max(e.ttl, milliseconds(part.TtlMs))))
	}
	e.permits = slices.DeleteFunc(e.permits, func(old saved) bool { return old.ends <= r.now })
	e.add(permit)
	e.narrow = part.Narrow
	if part.LastsMs > 0 {
		e.answeredAt = r.now
		e.byHomes = false
	}
	if milliseconds(part.LastsMs) > sparedTime {
		e.excusedSince = Never
	}
	e.seen = r.resumedAt != longAgo
	e.starved = part.Starved
	e.aliveAt = max(e.aliveAt, sentBy)
	if part.Starved {
		e.lossyUntil = longAgo
	} else if part.Lossy {
		e.lossyUntil = r.now + limits.RequestTimeout
	}
	if loggedAt-max(e.touchedAt, e.attachedAt) > touchEvery+r.lateAfter && r.now >= e.lossyUntil {
		r.lateTouchAt = r.now
	}
	if e.heardAt == longAgo && loggedAt > e.dueAt {
		e.heardAt = loggedAt
		e.servedWhenHeard = r.served
	}
	// One with little left is from a node that hears no answer, or for a controller whose writes fail. It buys no more waiting.
	if lasts := sentBy + milliseconds(part.LastsMs) - loggedAt; lasts >= trialTime-period {
		e.notices = slices.DeleteFunc(e.notices, func(n notice) bool {
			return !n.withdrawn && !n.blocked && n.at <= loggedAt || r.now-n.until > 2*Longest
		})
		e.expect(min(loggedAt+intervalFor(e.ttl), permit.ends-settleTime))
		e.touchedAt = loggedAt
		e.servedWhenHeard = r.served
		e.provenUntil = r.now + max(lasts-trialTime, touchEvery+period)
	}
	return uint32(max(e.permitsEnd()-r.now, 0).Milliseconds()), uint32(min(down, time.Hour).Milliseconds())
}

// replace lets a permit with supports stand for the earlier ones of its node, which has confirmed nothing without
// those supports since it asked. So a permit without supports, given at 0 s and replaced at 1 s, delays no failover after 2.8 s.
func (e *entry) replace(permit *saved, believedUntil time.Duration) {
	for i, old := range e.permits {
		if old.holder == permit.holder && old.number < permit.number {
			permit.ends = max(permit.ends, old.ends)
			e.permits[i].ends = min(old.ends, believedUntil)
		}
	}
}

// add keeps a permit, in place of any of its node's that ends whenever this one does.
func (e *entry) add(permit saved) {
	e.permits = slices.DeleteFunc(e.permits, func(old saved) bool {
		merges := old.holder == permit.holder && permit.covers(old)
		if merges {
			permit.ends = max(permit.ends, old.ends)
			permit.number = max(permit.number, old.number)
		}
		return merges
	})
	if len(e.permits) == mostPermits {
		e.permits[1] = saved{ends: max(e.permits[0].ends, e.permits[1].ends)}
		e.permits = e.permits[1:]
	}
	e.permits = append(e.permits, permit)
}

// covers reports whether nobody believes on an older permit once this one has lost two supports. The permit
// (a, b, c) covers (a, b, 0), which needed both a and b.
func (p saved) covers(old saved) bool {
	return slices.EqualFunc(p.names, old.names, func(name, oldName uint64) bool { return name == oldName || oldName == 0 })
}

// Hear takes a sponsor's notice.
func (r *Register) Hear(withdrawal *wire.Withdrawal) {
	count := len(withdrawal.Sessions)
	if len(withdrawal.Supports) != count || len(withdrawal.LeftUs) != count {
		return
	}
	if withdrawal.Retracted {
		r.forget(withdrawal)
		return
	}
	for i, session := range withdrawal.Sessions {
		e := r.entries[lease.SessionID(session)]
		// If the backbone was down, everyone was silent, and an heir would have done no better.
		if e == nil || withdrawal.Supports[i] == 0 || !withdrawal.Blocked && r.now-r.outOfTouchAt < min(e.ttl, limits.DefaultTTL) {
			continue
		}
		until := r.now + time.Duration(withdrawal.LeftUs[i])*time.Microsecond
		news := notice{support: withdrawal.Supports[i], withdrawn: !withdrawal.Warning, blocked: withdrawal.Blocked, at: r.now, toldAt: r.now, until: until, served: r.served, servedAt: r.servedAt}
		news.beliefEnds = until
		if news.withdrawn && len(withdrawal.Rounds) == count {
			news.round = withdrawal.Rounds[i]
		}
		e.note(news)
		e.dateRound(news.round)
	}
}

func (e *entry) note(news notice) {
	i := slices.IndexFunc(e.notices, func(n notice) bool { return n.support == news.support })
	switch {
	case i < 0 && len(e.notices) == mostNotices:
		e.notices = append(e.notices[1:], news)
	case i < 0:
		e.notices = append(e.notices, news)
	case !e.notices[i].withdrawn:
		// A withdrawal keeps the reason of its warning, which bears on the choice of heirs.
		if news.withdrawn && news.at < e.notices[i].until {
			news.blocked = e.notices[i].blocked
		}
		e.notices[i] = news
	case news.withdrawn:
		e.notices[i].toldAt = news.toldAt
	}
}

// second returns the second earliest time that the notices give for the permit's supports.
func (e *entry) second(permit saved, timeOf func(notice) time.Duration) time.Duration {
	first, second := Never, Never
	for _, name := range permit.names {
		for _, n := range e.notices {
			if n.support == name {
				at := timeOf(n)
				first, second = min(first, at), min(second, max(first, at))
			}
		}
	}
	return second
}

// lostAt is when two of a permit's supports are over, each by its own sponsor's word, or Never.
func (e *entry) lostAt(permit saved) time.Duration {
	return e.second(permit, func(n notice) time.Duration {
		if n.withdrawn {
			return n.until
		}
		return Never
	})
}

// missedSince is when two sponsors had said that the session is silent, or Never.
func (e *entry) missedSince(now time.Duration) time.Duration {
	if len(e.notices) == 0 {
		return Never
	}
	return e.second(e.newestNamed(), func(n notice) time.Duration {
		if n.withdrawn && (n.at > e.touchedAt || e.newest().names != nil) || !n.withdrawn && now < n.until {
			return n.at
		}
		return Never
	})
}

// Judge returns the sessions that may be ended, and when there may next be more.
// It must be called about once a period, and after each withdrawal.
//
// An expiry may take commitTime to be saved, and promise 3 has about 3 s for that. So where it takes 6 s, a permit is
// judged 3 s before its end. A touch that has come by then is ahead of the expiry in the log, and voids it.
func (r *Register) Judge(commitTime time.Duration) (verdicts []Verdict, next time.Duration) {
	next = Never
	r.lateAfter = max(2*touchGap, commitTime)
	r.judgeSelf()
	r.early = min(max(commitTime-touchEvery, limits.MostEmbargo), LongestHold)
	for _, e := range r.order {
		if r.now >= e.dueAt && e.servedWhenDue == Never {
			e.servedWhenDue = r.service.by(e.dueAt, r.served)
		}
		// A touch is due at least settleTime before its permit ends, so most permits need not be read.
		if at := e.dueAt + settleTime - r.early; len(e.notices) == 0 && r.now < min(e.dueAt, at) {
			next = min(next, at)
			continue
		}
		verdict := Verdict{Session: e.id}
		verdict.BeliefEnds, verdict.Withdrawn = e.beliefEnds(nil)
		if at := e.judgeAt(verdict.BeliefEnds, r.early); r.now < at {
			next = min(next, at)
		} else if r.mayBlame(e, verdict.Withdrawn, commitTime) {
			verdict.SaidToEnd = verdict.BeliefEnds
			if verdict.Withdrawn {
				verdict.SaidToEnd = max(verdict.BeliefEnds, e.lostAt(e.newestNamed()))
			}
			verdicts = append(verdicts, verdict)
		}
	}
	return verdicts, next
}

// judgeAt leaves a node time to act on its last answer, since an early expiry would be ahead of that touch in the log.
// With a belief that ends at 10 s and an answer at 7 s, it is 7.4 s and not 6.
func (e *entry) judgeAt(beliefEnds, early time.Duration) time.Duration {
	return min(max(beliefEnds-early, e.answeredAt+2*period), beliefEnds-limits.MostEmbargo)
}

// Len counts the sessions.
func (r *Register) Len() int { return len(r.order) }

// Standing is Missing for a session that is not attached.
func (r *Register) Standing(session lease.SessionID) Standing {
	e := r.entries[session]
	switch {
	case e == nil || e.missedSince(r.now) != Never:
		return Missing
	case r.now >= e.provenUntil:
		return Present
	case r.now-e.attachedAt < 2*touchGap:
		return Fit
	}
	return Steady
}

// Narrow reports whether the session's node has said that its links drop large packets.
func (r *Register) Narrow(session lease.SessionID) bool {
	e := r.entries[session]
	return e != nil && e.narrow
}

// NarrowSessions lists those of which Narrow is true, in order.
func (r *Register) NarrowSessions() (sessions []uint64) {
	for _, e := range r.order {
		if e.narrow {
			sessions = append(sessions, uint64(e.id))
		}
	}
	return sessions
}

// Blocked reports whether two sponsors hear the session say that its writes are blocked.
func (r *Register) Blocked(session lease.SessionID) bool {
	e := r.entries[session]
	return e != nil && Never != e.second(e.newestNamed(), func(n notice) time.Duration {
		if n.blocked && (n.withdrawn || r.now < n.until) {
			return n.at
		}
		return Never
	})
}

// Unheard is about how long a session has been silent, or its touch overdue. It is zero for a healthy one.
func (r *Register) Unheard(session lease.SessionID) time.Duration {
	e := r.entries[session]
	if e == nil {
		return 0
	}
	unheard := max(r.now-e.dueAt, 0)
	if lostAt := e.lostAt(e.newest()); lostAt != Never {
		return max(unheard, r.now-lostAt+e.ttl)
	}
	if since := e.missedSince(r.now); since != Never {
		return max(unheard, r.now-since+min(e.ttl, limits.DefaultTTL)-holdFor(e.ttl)-warnAhead)
	}
	return unheard
}
