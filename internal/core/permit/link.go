package permit

import (
	"slices"
	"time"

	"example.com/kestrel/internal/wire"
)

// link is a session's dealings with one cell.
type link struct {
	session     *session
	cell        *cell
	holds, gone bool
	// toldNarrow is what its last touch said of the node's links.
	toldNarrow bool
	// panel has the sponsors that its next permit should name, or is nil if the cell's regions are not known.
	panel *panel
	// permits has, oldest first, those that the node has asked for and that may still matter.
	permits []*held
	// sole is the panel of its permit, if it has just one, which is granted and names supports.
	sole *panel
	// provenAt is the time of the last renewal that did not say that its writes here are blocked.
	provenAt time.Duration
	// The last touch left at sentAt. The cell last answered one at answeredAt, which is Never until then.
	sentAt, answeredAt time.Duration
	// On a lossy way it asks for no time beyond workBy, which only a sign of work puts off.
	workBy time.Duration
	// Until sparedUntil it may make up for an outage of the cell.
	sparedUntil time.Duration
	// outage is the longest that the cell has told of since the session last gained time.
	outage time.Duration
	// overtook says that its last touch passed a write that has been waiting since before a loss.
	overtook bool
	// arrivedAt is when the session came from another node, or Never. It has been confirmed without a break since believedSince.
	arrivedAt, believedSince time.Duration
	// plannedAt is since when it has held or awaited leases, or Never.
	plannedAt time.Duration
	// pause is how long to leave after a touch. It grows while they bring no permit.
	pause time.Duration
	// outdated says that its permits cover fewer renewals than the node's clock would have it.
	outdated bool
	anchors  anchors
	// openings is as in a confirmation.
	openings uint64

	attachment, newest, barrier, goneAt uint64
	confirmed                           renewal
	inDoubt                             bool
}

// held is a permit as its node knows it.
type held struct {
	// panel is nil if it names no supports.
	panel *panel
	names [sponsorCount]uint64
	// Its touch left at sentAt, behind any that had been waiting since an earlier time.
	since, sentAt, ends time.Duration
	state               touchState
	start               start
	// trial says that it is short because the node may be deaf.
	trial bool
}

type touchState uint8

const (
	// unknown is a touch that has had no answer in its time. It may have been saved, or may yet be.
	unknown touchState = iota
	underWay
	granted
)

// supported is the newest renewal that two of the permit's supports have answered.
func (p *held) supported() uint64 {
	var answered [sponsorCount]uint64
	for i, b := range p.panel.backings {
		if b.number == p.names[i] {
			answered[i] = b.sequence
		}
	}
	return middle(answered[0], answered[1], answered[2])
}

// falters reports whether there is a permit, and its supports cannot be relied on.
func (p *held) falters() bool { return p != nil && p.panel != nil && p.panel.failing }

// losesSupports reports whether there is a permit, and two of its supports may soon be withdrawn.
func (p *held) losesSupports() bool {
	return p.falters() || p != nil && p.panel != nil && p.supported()+2 <= p.panel.echoed
}

// lagsBehind reports whether a stand-in, which the permit does not name, has answered two renewals that its own supports have not.
// It has then lost one support and is losing another, though its panel does not fail.
func (p *held) lagsBehind(next held) bool {
	return p.panel != nil && p.panel == next.panel && p.names != next.names && p.supported()+2 <= p.panel.echoed
}

// outdatedBy reports whether a permit lacks a support. It would end with the next withdrawal, while two sponsors still answer.
// Only one stand-in's can wait for the next touch: a sponsor that has died withdraws nothing, and its cells have a failover to do.
func (p *held) outdatedBy(next held) bool {
	changed := 0
	for i, name := range p.names {
		if name == next.names[i] {
			continue
		}
		changed++
		if changed >= 2 || name == 0 || next.panel == nil || next.panel.backings[i].lane.at == 0 {
			return true
		}
	}
	return false
}

// latest is the last permit that the link has or awaits, or nil.
func (l *link) latest() *held { return l.latestOf(func(*held) bool { return true }) }

func (l *link) latestOf(counts func(*held) bool) *held {
	for _, p := range slices.Backward(l.permits) {
		if p.state != unknown && counts(p) {
			return p
		}
	}
	return nil
}

// prune drops the permits that can confirm nothing more, and hold back none that can.
func (l *link) prune(now time.Duration) {
	for len(l.permits) > 1 && l.permits[0].state != underWay {
		first := l.permits[0]
		replaced := slices.ContainsFunc(l.permits[1:], func(p *held) bool {
			return p.state == granted && p.ends >= first.ends && (p.panel != nil || first.panel == nil)
		})
		if first.state == granted && first.ends > now && !replaced {
			return
		}
		l.permits = slices.Delete(l.permits, 0, 1)
	}
}

// lossy needs no second loss once a touch has overtaken a write. Links that flap look like one outage at first.
func (l *link) lossy() bool { return l.panel != nil && (l.panel.lossy || l.overtook) }

func (l *link) narrow() bool { return l.panel != nil && l.panel.narrow }

// earned is when a permit must end, by what the controller has said. A guest's writes take another way than its touches.
func (l *link) earned() time.Duration {
	s := l.session
	if s.guest {
		return min(l.provenAt+max(trialTime, s.ttl+touchGap), l.visitEnds())
	}
	return l.provenAt + lengthFor(s.ttl)
}

// shown is when a permit must end, by what the cell's answers have shown of the way there and back. So a node whose
// touches arrive and whose answers do not, last answered at 0 s, can get no permit beyond 13 s.
func (l *link) shown(now time.Duration) time.Duration {
	ttl := l.session.ttl
	switch {
	case l.lossy() && l.arrivedAt != Never && len(l.anchors) == 0:
		// The cell cannot date a first touch, which may be seconds on its way.
		return now
	case l.lossy() && min(l.arrivedAt, l.answeredAt) != Never:
		return l.workBy
	case l.answeredAt != Never:
		return l.answeredAt + intervalFor(ttl) + lengthFor(ttl)
	case l.arrivedAt != Never:
		return min(l.arrivedAt+trialTime, l.workBy)
	case l.attachment == 0:
		return min(l.cell.askedAt, now) + trialTime
	}
	return min(l.cell.askedAt, now) + lengthFor(ttl)
}

// wish returns the permit that the link would ask for now, or false if it should wait for its sponsors.
func (l *link) wish(now time.Duration) (held, bool) {
	ttl, p, latest := l.session.ttl, l.panel, l.latest()
	wish := held{ends: max(min(l.earned(), l.shown(now)), now)}
	trial := held{ends: min(wish.ends, now+trialTime), trial: true}
	if p == nil || p.failing {
		if l.hears(latest) {
			return wish, true
		}
		return trial, latest == nil || latest.panel != nil
	}
	given := 0
	for i, b := range p.backings {
		wish.names[i] = b.number
		if b.number != 0 {
			given++
		}
	}
	impatient := now-p.madeAt >= unsupportedAfter(ttl)/2
	switch {
	case given == sponsorCount, given == sponsorCount-1 && impatient:
		wish.panel = p
		return wish, true
	case latest.falters():
		return trial, true
	case latest != nil && latest.panel != nil:
		wish.panel = latest.panel
		wish.names = latest.names
		return wish, true
	}
	if latest == nil {
		l.session.lend(&trial)
	}
	return trial, latest == nil
}

// lend has a link's first permit name supports that the session has for other cells, while its own sponsors have yet to answer.
// Those others are told of every new link. An owner that dies as it is handed its first record there is so missed as soon as any.
func (s *session) lend(first *held) {
	for _, p := range s.panels {
		names := [sponsorCount]uint64{p.backings[0].number, p.backings[1].number, p.backings[2].number}
		if !p.failing && !slices.Contains(names[:], 0) {
			*first = held{panel: p, names: names, ends: first.ends}
			return
		}
	}
}

// hears reports whether anything has come since a trial was asked for, from the cell or from two sponsors.
func (l *link) hears(latest *held) bool {
	switch {
	case latest == nil || latest.panel != nil:
		return false
	case latest.state == granted || !latest.trial:
		return true
	}
	return l.panel != nil && l.panel.echoed > 0 && l.panel.echoedAt > latest.sentAt
}

// gain is how much a touch would be worth now, in intervals. It is due at one.
func (l *link) gain(now time.Duration, narrow bool) (held, float64) {
	s := l.session
	if now < l.sentAt+l.pause || now-s.newest().at > touchGap {
		return held{}, 0
	}
	wish, ready := l.wish(now)
	latest := l.latest()
	if wish.panel != nil && l.attachment != 0 {
		// If the supports have outlived a trial, their permit goes on as if there had been none.
		latest = l.latestOf(func(p *held) bool { return !p.trial })
	}
	useful := wish.ends > now+touchGap
	recent := now-l.sentAt+gather < touchGap
	revived := l.sentAt <= l.believedSince+period && l.believedSince+period < now
	switch {
	case !ready:
		return wish, 0
	case latest == nil:
		return wish, 1
	case !useful && latest.state == underWay:
		return wish, 0
	case useful && (l.outdated || wish.panel == nil && l.outrun(now, latest)):
		return wish, 1
	case useful && wish.panel == nil && latest.panel != nil:
		// An owner's trial races the withdrawals and its own doubt. A standby has nothing to lose by either.
		if l.holds {
			return wish, 1
		}
		return wish, float64(now-l.sentAt+gather) / float64(intervalFor(s.ttl))
	case recent && wish.panel == nil && latest.trial && latest.ends > now+touchEvery:
		// The sponsors may be back before a trial needs extending.
		return wish, 0
	case (!recent || revived) && latest.state == granted && l.lossy() && l.earned() > now+touchGap:
		// Even one that asks for nothing can show that the session works.
		return wish, 1
	case !recent && latest.state == granted && l.earned() >= latest.ends+intervalFor(s.ttl):
		// The last answer may allow no more than the link has, and then only another can.
		return wish, 1
	case useful && !recent && latest.state == granted && latest.ends < now+touchEvery && wish.ends > latest.ends+period:
		// Short permits are renewed sooner.
		return wish, 1
	case useful && wish.panel != nil && latest.panel == nil && l.attachment != 0:
		return wish, 1
	case useful && l.holds && latest.falters():
		// Its sponsors have been changed, and the former ones are about to withdraw.
		return wish, 1
	case useful && l.holds && latest.lagsBehind(wish):
		return wish, 1
	case useful && !recent && (latest.outdatedBy(wish) && l.holds || (narrow || s.narrow) != l.toldNarrow):
		return wish, 1
	}
	// Renewals come a little early or late, and the touch should not slip to the next for that.
	return wish, float64(wish.ends-latest.ends+gather) / float64(intervalFor(s.ttl))
}

// answered notes the cell's answer to a touch.
//
// An owner gives up its writes when it falls into doubt or moves. On a lossy way, late answers could so revive it for ever,
// and it would see no write saved. There a session must have worked: it has believed since before anything that now waits
// was sent, and so has had its earlier writes answered. If the wait began at 0 s, it may ask for up to 11 s.
// If its writes have waited only since 4 s, however slow the touch was, it may ask for up to 14 s.
//
// One that has too little left to believe can show no work. A prompt answer will do for that once the way mends.
// A narrow way passes small packets all along, and jams at the next large one, so there a prompt answer shows nothing.
func (l *link) answered(now time.Duration, asked *held, said times) {
	s := l.session
	isNew := l.answeredAt == Never && l.arrivedAt == Never
	worked := l.believes(now) && l.believedSince+period < asked.since
	if l.answeredAt == Never && l.arrivedAt != Never && s.broughtBy == Never {
		l.workBy = min(l.workBy, asked.sentAt+said.left)
	}
	l.outage = max(l.outage, said.down)
	before := max(l.workBy, l.sparedUntil)
	if l.outlives(now, asked, s.broughtBy) {
		l.sparedUntil = now + sparedTime
	}
	switch {
	case s.guest:
		l.workBy = min(asked.since+trialTime, l.visitEnds())
	case worked && l.lossy():
		l.workBy = max(l.workBy, asked.since+touchGap+lengthFor(s.ttl), now-said.unwritten+permitTime)
	case !l.lossy() || l.mends(now) && now-asked.since < touchGap:
		l.workBy = max(l.workBy, asked.since+touchGap+lengthFor(s.ttl))
	case isNew || l.outlives(now, asked, l.workBy):
		l.workBy = max(l.workBy, now+l.timeToShowWork())
	}
	if max(l.workBy, l.sparedUntil) > max(before, now+trialTime) {
		l.outage = 0
	}
	l.answeredAt = now
	l.anchors.add(anchor{said.index, asked.sentAt, now - asked.sentAt, asked.start})
}

// mends excuses a client that passes no time on even on a narrow way, since it brings no belief with which to show work.
func (l *link) mends(now time.Duration) bool {
	return l.panel.mends(now) && (!l.narrow() || l.session.broughtBy == Never)
}

// timeToShowWork has room for a whole TTL on a narrow way, which may never mend.
func (l *link) timeToShowWork() time.Duration {
	if l.narrow() {
		return max(sparedTime, l.session.ttl+2*touchGap)
	}
	return sparedTime
}

// outlives reports whether the session is still attached after its time was up, and an outage of the cell is why.
// After one as short as an election, the cell may just be about to end it.
//
// A narrow way often has the leader behind it too, and a starved one takes 10 s to replace. That is the same fault, and the same 15 s.
func (l *link) outlives(now time.Duration, asked *held, workBy time.Duration) bool {
	if l.narrow() && l.outage < permitTime {
		return false
	}
	return l.outage >= 2*touchEvery && now > workBy || l.outage >= 2*touchGap && asked.sentAt-2*touchGap > workBy
}

// visitEnds is how long a guest has to work: what its own node has left it, unless the cell has been down meanwhile.
func (l *link) visitEnds() time.Duration { return max(l.session.broughtBy, l.sparedUntil) }

// believes allows for what the controller takes off its deadline, and as much again.
func (l *link) believes(now time.Duration) bool {
	ttl := l.session.ttl
	if now < l.session.broughtBelief {
		return true
	}
	return l.confirmed.sequence > 0 && now < l.confirmed.at+ttl-2*ttl/driftShare
}

// reattach voids the permits. A touch that is under way may yet be saved for the new attachment.
func (l *link) reattach(attachment uint64) {
	if l.attachment != 0 {
		l.arrivedAt = Never
	}
	l.attachment = attachment
	for _, p := range l.permits {
		if p.state == granted {
			p.state = unknown
		}
	}
	l.noteSole()
	l.confirmed = renewal{}
	l.answeredAt = Never
	l.newest = 0
	l.barrier = 0
	l.openings = 0
}

// advance finds the newest renewal that a permit covers, and reports whether that is news. A touch that names supports
// replaces the permits before it once it is saved. So from its sending on they count only with those supports too.
func (l *link) advance(now time.Duration) (news bool) {
	s := l.session
	if !l.believes(now) {
		l.believedSince = now
	}
	supported := s.newest().sequence
	for _, p := range slices.Backward(l.permits) {
		if p.panel != nil {
			supported = min(supported, p.supported())
		}
		if p.state != granted {
			continue
		}
		for _, r := range slices.Backward(s.renewals) {
			if r.sequence <= l.confirmed.sequence {
				break
			}
			if r.sequence <= supported && p.covers(r, s) {
				l.confirmed = r
				news = true
			}
		}
	}
	return news
}

func (l *link) describe(into *wire.Confirmation) *wire.Confirmation {
	assert(l.confirmed.sequence == 0 || l.attachment != 0, "only an attached session is confirmed")
	*into = wire.Confirmation{
		Session: l.session.id, Cell: uint64(l.cell.id), Attachment: l.attachment, Sequence: l.confirmed.sequence,
		Newest: l.newest, Barrier: l.barrier, GoneAt: l.goneAt, Life: l.session.life.number, Openings: l.openings,
	}
	if into.Sequence <= l.session.life.earlier {
		into.Sequence = 0
	}
	return into
}

// fallsIntoDoubt reports, once for each time, that the last confirmed renewal of an owner has outlived its TTL.
func (l *link) fallsIntoDoubt(now time.Duration) bool {
	was := l.inDoubt
	l.inDoubt = l.holds && l.confirmed.sequence > 0 && now > l.confirmed.at+l.session.ttl
	return l.inDoubt && !was
}
