package permit

import (
	"cmp"
	"slices"
	"time"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/shared/limits"
)

// rememberedRenewals covers the longest TTL. To confirm an older one would extend no belief.
const rememberedRenewals = int(limits.MaximumTTL/period) + 1

// session is what a node knows of one of its sessions.
type session struct {
	id     uint64
	ttl    time.Duration
	origin string
	// waitsAtHome is what its own site expects, if that is another node on a full machine.
	waitsAtHome waits
	life        life
	// All its renewals have been sent in rounds after afterRound.
	afterRound uint64
	// missed is how far its sponsors' clocks have leapt ahead of the node's.
	missed time.Duration
	// renewals has the recent ones, oldest first. due says that the newest has yet to be sent.
	renewals []renewal
	due      bool
	// guest says that the controller writes through another node.
	guest bool
	// blocked is what the newest says of its writes to all cells, and provenAt the time of the last that did not.
	blocked  bool
	provenAt time.Duration
	// broughtBy is the workBy that the newest brings from another node, or Never.
	broughtBy time.Duration
	// broughtBelief is until when it believes on the word of the node that it came from.
	broughtBelief time.Duration
	// narrow is what the newest says of large packets.
	narrow bool
	// stuck says that it is blocked by this node's narrow links.
	stuck bool
	// patience is the silence that it has earned, until patientUntil.
	patience, patientUntil time.Duration
	// pressed is what its node asked for as the newest renewal came.
	pressed time.Duration
	// links is in the order of the cells' IDs.
	links    []*link
	panels   []*panel
	backings []*backing
}

// renewal came to the node at a time, and so was sent no later.
type renewal struct {
	sequence uint64
	// The reading is of the controller's clock as it left, or is counted from the sequence.
	reading
	counted bool
}

// backing is what the sponsor at one post has said to one session.
type backing struct {
	lane *lane
	// It has answered sequence under the support number, and echoed in any way.
	number, sequence, echoed uint64
	// clock is the sponsor's, as of that sequence.
	clock reading
	// ahead is the best reading of the clock at a site, by the node's time with what that has missed.
	ahead reading
	site  string
	used  bool
}

// panel is the three sponsors of some of a session's permits.
type panel struct {
	backings [sponsorCount]*backing
	// Two of them had echoed a sequence at echoedAt, and have left a later one unanswered since askedAt, or Never.
	echoed                    uint64
	madeAt, echoedAt, askedAt time.Duration
	// third is the lane that had yet to echo it then.
	third *lane
	// stirred says that its links have yet to see what its supports have answered.
	stirred bool
	// A failing panel is named in no permit. A lossy one loses packets, if only the large ones, and is not just late or down.
	failing, lossy bool
	// A narrow one is lossy. Touches may pass it for good, while the connection jams at each large answer.
	narrow      bool
	narrowUntil time.Duration
	// One that has relapsed must go for a permit's time without failing, since each return to it risks a doubt.
	relapsed bool
	failedAt time.Duration
	used     bool
}

func (s *session) find(id group.ID) (int, bool) {
	return slices.BinarySearchFunc(s.links, id, func(l *link, id group.ID) int { return cmp.Compare(l.cell.id, id) })
}

func (s *session) newest() renewal {
	if len(s.renewals) == 0 {
		return renewal{reading: reading{at: longAgo}}
	}
	return s.renewals[len(s.renewals)-1]
}

// arrive notes a session that comes from another node. No move starts its time anew.
//
// With a TTL of 10 s and 8 s left, this node can confirm no renewal. The session works on the belief that it brings.
func (s *session) arrive(now time.Duration, sequence uint64, blocked Blockage) {
	s.broughtBy = Never
	if blocked.Left != 0 {
		s.broughtBy = now + min(blocked.Left, lengthFor(s.ttl))
	}
	if len(s.renewals) == 0 && sequence > 1 || s.guest && !blocked.Guest {
		s.broughtBelief = now + min(blocked.Believes, s.ttl)
		for _, l := range s.links {
			l.arrivedAt = now
			l.answeredAt = Never
			l.believedSince = now
			l.workBy = s.broughtBy
			if l.workBy == Never {
				l.workBy = now + trialTime
			}
		}
	}
	s.guest = blocked.Guest
}

// attachedOnlyIn reports whether the session has no cells but these. A guest's node is not told which of them have its leases.
func (s *session) attachedOnlyIn(cells []group.ID) bool {
	elsewhere := func(l *link) bool { return !slices.Contains(cells, l.cell.id) }
	return len(cells) > 0 && !slices.ContainsFunc(s.links, elsewhere)
}

func (s *session) remember(next renewal) {
	if len(s.renewals) == rememberedRenewals {
		s.renewals = slices.Delete(s.renewals, 0, 1)
	}
	s.renewals = append(s.renewals, next)
}

// take notes an answer, and reports whether its support is new.
func (b *backing) take(sequence, number uint64, clock reading) bool {
	if sequence < b.echoed {
		return false
	}
	b.echoed = sequence
	if number == 0 {
		return false
	}
	isNew := number != b.number
	b.number = number
	b.sequence = sequence
	b.clock = clock
	return isNew
}

// middle is the highest number that two of three have reached.
func middle[T cmp.Ordered](a, b, c T) T { return max(min(a, b), min(max(a, b), c)) }

// waited is the age of the oldest renewal that two of the panel have not answered.
func (p *panel) waited(now time.Duration) time.Duration { return now - min(p.askedAt, now) }

// mends reports whether two of the panel's lanes have lost nothing for 1.6 s, and still answer.
func (p *panel) mends(now time.Duration) bool {
	sound := 0
	for _, b := range p.backings {
		if b.lane.run >= longRun/2 && now-b.lane.heardAt < 2*period {
			sound++
		}
	}
	return sound >= 2
}

// failsForLoss reports whether the panel fails, and has lost a datagram since some time.
func (p *panel) failsForLoss(since time.Duration) bool {
	return p.failing && p.lostSince(since)
}

func (p *panel) lostSince(since time.Duration) bool {
	return slices.ContainsFunc(p.backings[:], func(b *backing) bool { return b.lane.lostAt > since })
}

// assess says whether the panel can be relied on. With the default TTL it cannot after 0.7 s without an answer: a touch
// then has 0.45 s to come before the withdrawals, and 0.65 s to be answered before the controller is in doubt.
func (p *panel) assess(now, ttl time.Duration) {
	share := middle(p.backings[0].lane.share, p.backings[1].lane.share, p.backings[2].lane.share)
	waited := p.waited(now)
	silence := min(waited, now-p.echoedAt)
	lossyLanes := 0
	for _, b := range p.backings {
		b.lane.lossy = b.lane.lossy || b.lane.flaps(now)
		if b.lane.lossy {
			lossyLanes++
		}
	}
	fails := silence >= unsupportedAfter(ttl) || waited >= unsupportedAfter(ttl)*15/8 || share < halfShare
	if fails {
		p.relapsed = p.relapsed || !p.failing && now-p.failedAt < permitTime
		p.failedAt = now
	}
	p.relapsed = p.relapsed && now-p.failedAt < permitTime
	p.failing = fails || p.relapsed || p.failing && (share < soundShare || lossyLanes >= 2)
	p.assessWidth(now)
	p.lossy = silence >= trialTime || lossyLanes > 0 || p.narrow
}

// noteAnswers follows the panels' answers. A gap of 1.2 s between two asks for 3.2 s of patience.
// It reports whether one was late though nothing had been lost.
func (s *session) noteAnswers(now time.Duration) (late bool) {
	for _, p := range s.panels {
		echoed := middle(p.backings[0].echoed, p.backings[1].echoed, p.backings[2].echoed)
		if echoed <= p.echoed {
			continue
		}
		patience := patienceAfter(now-p.echoedAt, s.ttl)
		if p.echoed > 0 && patience > 0 && !p.endsOutage(now) && patience >= s.earnedAt(now) {
			s.patience = patience
			s.patientUntil = now + permitTime
		}
		late = late || p.echoed > 0 && p.waited(now) >= unsupportedAfter(limits.DefaultTTL) && !p.lostSince(now-permitTime)
		p.echoed = echoed
		p.echoedAt = now
		for _, b := range p.backings {
			if b.echoed < echoed {
				p.third = b.lane
			}
		}
		p.askedAt = Never
		for _, r := range slices.Backward(s.renewals) {
			if r.sequence <= echoed {
				break
			}
			p.askedAt = max(r.at, p.madeAt)
		}
		if p.lossy {
			p.assess(now, s.ttl)
		}
	}
	return late
}

// endsOutage reports whether the gap before an answer lost packets, and was too long for any patience. That is no lateness.
func (p *panel) endsOutage(now time.Duration) bool {
	lostSome := func(b *backing) bool { return b.lane.run <= shortRun }
	return now-p.echoedAt > mostPatience && slices.ContainsFunc(p.backings[:], lostSome)
}

// deaf reports whether the session's renewals should keep no support alive, since no answer comes in time to be of use.
func (s *session) deaf(now time.Duration) bool {
	return !slices.ContainsFunc(s.panels, func(p *panel) bool { return p.waited(now) < trialTime })
}
