// Package cell joins a replica, the lease state machine and the timing of sessions into one pure
// core. Every voter reports silence; whichever leads turns a majority of reports into an expiry.
package cell

import (
	"time"

	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/core/liveness"
	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/wire"
)

const sessionsPerDatagram = 56

// Cell is one replica of a cell. It is driven just as a replica.Replica is.
type Cell struct {
	*replica.Replica
	state   *lease.State
	witness witness
	now     time.Duration
	// dueAt is when the cell last asked to be advanced.
	dueAt time.Duration

	// cleared is set once nothing that an earlier run of this voter reported can be contradicted. binding
	// says that this is about to be so, because the voter knows every round that such a run can have seen.
	cleared, binding bool
	clearAt          time.Duration
	// shifted is the last change of the voters that the timers have been restarted for.
	shifted uint64
	// committingAt is when the cell was last seen to have a working leader.
	committingAt time.Duration
	// reportedTo is the leader that last got this voter's report.
	reportedTo       string
	scanAt, repeatAt time.Duration
	warnAt           time.Duration
	burst            burst
	// rationing is set while a change of shortage is on its way to the log.
	rationing bool
	warden
	hearsay
	permits
}

// New starts a cell's replica from whatever its disk holds.
func New(config replica.Config, acks Acknowledger, guard Guard, now time.Duration) (*Cell, error) {
	state := lease.New()
	state.Now = now
	member, err := replica.New(config, state, now)
	if err != nil {
		return nil, err
	}
	c := &Cell{
		Replica: member, state: state, now: now, dueAt: now,
		witness: witness{Guard: guard, acks: acks, voter: liveness.NewVoter(member.LastIndex(), replica.HeardFor, now)},
		warden:  warden{cases: map[lease.SessionID]*silenceCase{}},
	}
	member.ExpiryNear = c.expiryNear
	state.Unfit = func(id lease.SessionID) bool { return !c.standsByID(fit)(id) }
	state.Unheard = c.witness.unheard
	return c, nil
}

// SetTime tells the cell the time of the calls and disk completions that follow.
func (c *Cell) SetTime(now time.Duration) {
	c.now, c.state.Now = now, now
	c.Replica.SetTime(now)
	c.witness.setTime(now, now-c.dueAt, c.InTouch())
	if c.register != nil {
		c.register.SetTime(now, c.hearsMajority(), c.Commits())
	}
	c.dueAt = max(c.dueAt, now)
}

// Receive takes any message but a digest from an authenticated site.
func (c *Cell) Receive(from string, envelope *wire.Envelope) {
	switch {
	case envelope.Withdrawal != nil:
		c.onWithdrawal(envelope.Withdrawal)
	case envelope.Silence != nil:
		c.onSilence(from, c.now, envelope.Silence)
		c.onHearsay(from, envelope.Silence)
		c.witness.learn(c.now, envelope.Silence)
	default:
		c.Replica.Receive(from, envelope)
	}
}

// Advance does all the work that is due, and returns the time at which it must next be called.
func (c *Cell) Advance() time.Duration {
	c.dueAt = max(c.advance(), c.now)
	return c.dueAt
}

func (c *Cell) advance() time.Duration {
	next := c.Replica.Advance()
	if c.brief(); !c.Seated() {
		return next
	}
	// A follower that serves a session's stream learns of new grants only with the commit index.
	busy := c.state.TakePushed() && c.Leading()
	if busy {
		c.Hurry()
	}
	if c.register != nil && c.reviewPermits() {
		busy = true
	}
	if !c.obeysPermits() && c.timeSilences() {
		busy = true
	}
	if c.Leading() && c.judge() {
		busy = true
	}
	if c.Leading() && c.ration() {
		busy = true
	}
	if busy {
		next = c.Replica.Advance()
		c.brief()
	}
	if c.prepareBurst() {
		return c.now
	}
	if c.register != nil {
		next = min(next, c.judgeAt)
	}
	if !c.obeysPermits() {
		next = min(next, c.scanAt)
	}
	return next
}

// timeSilences does a voter's part in the relays' protocol, and reports whether it has proposed anything.
func (c *Cell) timeSilences() (proposed bool) {
	// A voter that is copying the state would not see its request applied.
	if !c.cleared && c.now >= c.clearAt && c.Leader() != "" && !c.Fetching() {
		c.clearAt, proposed = c.now+clearRetry, true
		c.clear()
	}
	c.report()
	c.warn()
	c.inquire()
	return proposed
}

// clear deals with whatever an earlier run of this voter reported. A new round for all is the quickest
// way, but it would void the warnings too. Then an entry that changes nothing only marks the voter's start.
func (c *Cell) clear() {
	keepAll := !c.witness.mayHaveWarned()
	c.propose(&wire.Command{KeepAll: keepAll}, 0, func(applied bool) {
		if applied && !c.cleared {
			c.cleared, c.binding = true, !keepAll
		}
	})
}

func (c *Cell) propose(command *wire.Command, heldUntil time.Duration, done func(applied bool)) {
	c.Propose(wire.Encode(command), heldUntil, done)
}

// report sends this voter's report to the leader or, while there is none, to every voter, so that
// the next leader starts with them in hand.
func (c *Cell) report() {
	leader := c.Leader()
	if c.now < c.scanAt && leader == c.reportedTo && c.TickedAt() < c.now {
		return
	}
	report, madeAt, isNew, wait := c.witness.report(c.now, c.VotersHeard)
	c.expectBurst(wait)
	c.scanAt = c.now + min(max(wait, reportGrain), replica.TickPeriod)
	if len(report.Silent)+len(report.Heard) > 0 {
		if isNew || leader != c.reportedTo || c.now >= c.repeatAt {
			c.repeatAt = c.now + reportRetry
			c.onSilence(c.Site, madeAt, report)
			c.sendReport(leader, report)
		}
		c.scanAt = min(c.scanAt, c.repeatAt)
	} else if wait > 2*replica.TickPeriod {
		// The replica's own tick comes soon enough, and saves a wake-up.
		c.scanAt = liveness.Never
	}
	c.reportedTo = leader
}

// warn sends this voter's warnings to every voter, so that they outlive its restart and the leader's.
func (c *Cell) warn() {
	if c.now < c.warnAt {
		return
	}
	c.warnAt = c.now + warnRetry
	warning, madeAt := c.witness.warn(c.now)
	c.onSilence(c.Site, madeAt, warning)
	c.sendReport("", warning)
}

func (c *Cell) sendReport(leader string, report *wire.Silence) {
	voters, _ := c.Voters()
	for start := 0; start < max(len(report.Silent), len(report.Heard)); start += sessionsPerDatagram / 2 {
		part := func(all []uint64) []uint64 {
			return all[min(start, len(all)):min(start+sessionsPerDatagram/2, len(all))]
		}
		silence := &wire.Silence{
			Silent: part(report.Silent), SilentRounds: part(report.SilentRounds), SilentLeftUs: part(report.SilentLeftUs),
			Heard: part(report.Heard), HeardRounds: part(report.HeardRounds),
		}
		for _, site := range voters {
			if site != c.Site && (site == leader || leader == "") {
				c.sendSilence(site, silence)
			}
		}
	}
}
