// Package cell joins a replica, the lease state machine and the register of permits into one pure core.
// Its leader ends the sessions that have no permit left, and deals their records to heirs.
package cell

import (
	"time"

	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/core/permit"
	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/wire"
)

// Cell is one replica of a cell. It is driven just as a replica.Replica is.
type Cell struct {
	*replica.Replica
	state *lease.State
	now   time.Duration
	burst burst
	// feedsResumeAt is when the last pause of feeds ends.
	feedsResumeAt time.Duration
	// rationing is set while a change of shortage is on its way to the log.
	rationing bool
	// adoptingQuotas is the same for a change of quotas.
	adoptingQuotas bool
	warden
	loanWatch
	idleSweep
	permits
	scarcity
}

// New starts a cell's replica from whatever its disk holds.
func New(config replica.Config, now time.Duration) (*Cell, error) {
	// The replica may apply entries as it starts, and the register must hear of them.
	c := &Cell{now: now, permits: permits{register: permit.NewRegister(now), ending: map[lease.SessionID]time.Duration{}}}
	c.checks.waitersAt = map[lease.SessionID]time.Duration{}
	c.state = lease.NewTimed(timer{c.register, c})
	c.state.Cell = uint64(config.Group)
	c.state.RegionOf = func(site string) string { return config.Geography.RegionOf(site) }
	c.state.Unfit = func(id lease.SessionID) bool { return !c.standsByID(fit)(id) }
	c.register.Dark = c.wentDark
	c.state.Unheard = c.register.Unheard
	c.state.Missed = c.missed
	member, err := replica.New(config, c.state, now)
	if err != nil {
		return nil, err
	}
	c.Replica, c.state.Chores = member, member
	c.state.RevertWaits = func() bool { return !c.May(&c.revertChore) }
	// Beyond its founding entry, the log has touches that are about to be dated anew.
	if member.LastIndex() > 1 {
		c.register.Doubt()
	}
	member.ExpiryNear = c.expiryNear
	return c, nil
}

// SetTime tells the cell the time of the calls and disk completions that follow.
func (c *Cell) SetTime(now time.Duration) {
	c.now = now
	c.Replica.SetTime(now)
	c.state.SetTime(now)
	c.pauseFeeds()
	c.register.SetTime(now, c.hearsMajority(), c.servesTouches())
}

// Receive takes a message from an authenticated site.
func (c *Cell) Receive(from string, envelope *wire.Envelope) {
	switch {
	case envelope.Withdrawal != nil:
		c.onWithdrawal(from, envelope.Withdrawal)
	case c.Witness():
		// It knows no sessions, so its dates would be wrong.
		c.Replica.Receive(from, envelope)
	case envelope.Wanted != nil:
		c.want(envelope.Wanted)
	case envelope.Dates != nil:
		c.onDates(from, envelope.Dates)
	default:
		c.Replica.Receive(from, envelope)
	}
}

// Advance does all the work that is due, and returns the time at which it must next be called.
func (c *Cell) Advance() time.Duration { return max(c.advance(), c.now) }

func (c *Cell) advanceReplica() time.Duration {
	next := c.Replica.Advance()
	c.NoteInherited(c.state.TakeInherited())
	changed, all := c.state.TakeChangedSessions()
	if all {
		c.register.Copy(c.state.Sessions)
		return next
	}
	for _, id := range changed {
		c.register.CopyOne(id, c.state.Session)
	}
	return next
}

func (c *Cell) advance() time.Duration {
	next := c.advanceReplica()
	if c.Witness() {
		return next
	}
	c.askForDates()
	c.passOnAsked()
	if !c.Seated() {
		c.revoked = nil
		return next
	}
	// A follower that serves a session's stream learns of new grants only with the commit index.
	busy := c.state.TakePushed() && c.Leading()
	if busy {
		c.Hurry()
	}
	if c.reviewPermits() {
		busy = true
	}
	if c.Leading() && c.judge() {
		busy = true
	}
	if c.Leading() && c.endLoans() {
		busy = true
	}
	if c.Leading() && c.sweepIdle() {
		busy = true
	}
	if c.Leading() && c.ration() {
		busy = true
	}
	if busy {
		next = c.advanceReplica()
	}
	c.tellOfRevoked()
	c.redirectSubscribers()
	if c.now < c.burst.overAt {
		c.AnnounceEmbargo()
	}
	if c.prepareBurst() {
		return c.now
	}
	if c.Leading() && !c.sweeping {
		next = min(next, c.nextSweep())
	}
	return min(next, c.judgeAt, c.pace.dueAt(c.now))
}

func (c *Cell) propose(command *wire.Command, embargoUntil time.Duration, done func(applied bool)) {
	c.Propose(wire.Encode(command), embargoUntil, done)
}
