package stream

import (
	"cmp"
	"time"

	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// A failover's first writes come from all heirs at once, and may be many times what a voter can hold. So they have
// credit of their own, in bytes: the cell's budget for them, divided among the nodes that send them. The rest waits at
// those nodes, where it costs the voters nothing, and no frame or copy has to be refused and sent again.
//
// A node needs its share before its first answer, so the pages that bring its grants name one too. Say that a voter can
// hold 24 MB, and has grants for 60 sites. Each site's node may send 400 kB at once, and as much again as that is answered.

const (
	// firstOverhead is what a first write counts for besides its size.
	firstOverhead = 32
	// A cell that is slow for other reasons needs more in flight, not less. So it keeps usualFirstBudget until first writes hold up
	// touches, and leastFirstBudget even then, unless its voters lack the memory.
	usualFirstBudget, leastFirstBudget = 8 << 20, 2 << 20
)

// firsts is a node's credit for first writes to one cell.
type firsts struct {
	// credit is zero until a replica has named one, which those of 0.7.0 never do.
	inFlight, credit int
	// ledAt is when the leader last did, in an answer to first writes.
	ledAt time.Time
}

// firstBytes is what an operation counts for against that credit.
func (op *Operation) firstBytes() int { return op.weight - limits.OperationWeight + firstOverhead }

// learn takes the credit that a reply names. A page's is only an estimate, by a voter that does not know how slowly the cell commits.
func (f *firsts) learn(reply *wire.Reply, now time.Time) {
	switch {
	case reply.FirstCredit == 0:
		return
	case reply.Sequence != 0:
		f.ledAt = now
	case f.inFlight > 0 || now.Sub(f.ledAt) < busyWithin:
		return
	}
	f.credit = int(min(reply.FirstCredit, maxWindow))
}

// answered follows learn. A leader of 0.7.0 would never correct what a newer follower's page has named.
func (f *firsts) answered(bytes int, reply *wire.Reply) {
	if bytes > 0 && reply.FirstCredit == 0 {
		f.credit = 0
	}
}

// opens reports whether there is enough credit to be worth a frame.
func (f *firsts) opens() bool {
	return f.credit == 0 || f.inFlight <= f.credit-min(f.credit/4, frameWeight/2)
}

// allows reports whether a frame that has so many bytes of first writes may take another.
func (f *firsts) allows(taken int) bool {
	return f.credit == 0 || taken == 0 || f.inFlight+taken < f.credit
}

// FirstBudget is how many bytes of first writes a leader lets all streams together have in flight. It starts with all
// that the voters can hold, and falls to what the cell commits in a round trip and firstsQueue if they queue for longer.
// Touches and owners' writes wait behind all of it, so it is never more than the cell commits in longestFirstsQueue.
//
// Say that 8 MB took 4 s. The budget is then 3 MB, and each of 25 sites may have 120 kB in flight.
type FirstBudget struct {
	// open is the bytes that have been taken and not answered. limit is zero while they do not queue.
	open, limit int
	// quickest is the least time that any frame has lately taken, and quickestAt when. No smaller budget would shorten that.
	quickest, quickestAt time.Duration
}

// Observe takes the time from any frame's arrival to its answer.
func (b *FirstBudget) Observe(took, now time.Duration) {
	if b.quickest == 0 || took <= b.quickest || now-b.quickestAt > busyWithin {
		b.quickest, b.quickestAt = took, now
	}
}

// Take counts a frame's first writes, and returns how many bytes are open with them.
func (b *FirstBudget) Take(bytes int) (ahead int) {
	b.open += bytes
	return b.open
}

// Finish takes what Take was given and returned, and the time from then until the answer.
func (b *FirstBudget) Finish(bytes, ahead int, took, roundTrip time.Duration) {
	b.open -= bytes
	committedIn := func(span time.Duration) int { return int(float64(ahead) * span.Seconds() / took.Seconds()) }
	target := roundTrip + firstsQueue
	switch longest := max(roundTrip+longestFirstsQueue, 2*b.quickest); {
	case b.limit == 0 && (took <= target || ahead < leastFirstBudget):
	case took <= target:
		b.limit = min(b.limit+bytes, maxWindow)
	case took > longest && ahead >= leastFirstBudget:
		b.limit = max(committedIn(longest), leastFirstBudget)
	case ahead >= usualFirstBudget:
		b.limit = max(committedIn(target), min(committedIn(longest), usualFirstBudget))
	default:
		b.limit = max(b.limit, min(committedIn(longest), usualFirstBudget))
	}
}

// Rest is called well after a burst. The next one starts with all that the voters can hold, however the last one went.
func (b *FirstBudget) Rest() {
	if b.open == 0 {
		b.limit = 0
	}
}

// Within is the budget if the voters can hold so many bytes.
func (b *FirstBudget) Within(room int) int { return min(cmp.Or(b.limit, room), room) }

// senders counts the streams that have lately sent first writes, or have waited for their answers. All of their frames may be
// answered in one moment, so those that have some unanswered would be too few. In a slow cell so would those that have just sent some.
type senders struct {
	// period numbers the present firstsPeriod, from one.
	period      int64
	now, before int
	// waiting have some unanswered.
	waiting int
}

func (s *senders) turnTo(now time.Duration) {
	switch period := int64(now/firstsPeriod) + 1; period - s.period {
	case 0:
	case 1:
		*s = senders{period: period, before: max(s.now, s.waiting), waiting: s.waiting}
	default:
		*s = senders{period: period, before: s.waiting, waiting: s.waiting}
	}
}

// note takes a frame with first writes, or with a sign of -1 its answer.
func (s *senders) note(l *Inlet, sign int, now time.Duration) {
	if s.turnTo(now); l.firstsIn != s.period {
		l.firstsIn = s.period
		s.now++
	}
	if l.firsts += sign; l.firsts == max(sign, 0) {
		s.waiting += sign
	}
}

// FinishFirsts notes that a frame with first writes has been answered.
func (in *Intake) FinishFirsts(l *Inlet, now time.Duration) { in.senders.note(l, -1, now) }

// FirstSenders is among how many streams the budget for first writes is divided.
func (in *Intake) FirstSenders(now time.Duration) int {
	in.senders.turnTo(now)
	return max(in.senders.now, in.senders.before, 1)
}
