package cell

import (
	"iter"
	"time"

	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/core/liveness"
	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/wire"
)

// Acknowledger carries a voter's answers to digests.
type Acknowledger interface {
	ToNode(site string, message *wire.RenewalMessage)
}

// Guard keeps Hear apart from the few moments in which the rest of the cell uses its voter.
type Guard interface {
	Lock()
	Unlock()
}

// witness is the part of a cell that answers renewals, so that they wait for no write. It speaks for
// the replica as that was at the end of its last cycle. A replica acknowledges an entry only in a later
// cycle than the one in which it took it, so the witness knows of every barrier that can have committed.
type witness struct {
	Guard
	acks  Acknowledger
	voter *liveness.Voter
	stance
}

// stance is what a witness knows of its replica.
type stance struct {
	seated, inTouch, vouching   bool
	cutFromLeader               bool
	applied, view, membersIndex uint64
	quorum                      int
	voters                      []string
}

// Hear answers a digest. It is the one method that may be called from any thread, at any time.
func (c *Cell) Hear(now time.Duration, from string, digest *wire.Digest) {
	w := &c.witness
	w.Lock()
	defer w.Unlock()
	ack := &wire.DigestAck{Cell: uint64(c.Group), Applied: w.applied, Relayed: digest.Relayed, View: w.view, Quorum: uint32(w.quorum)}
	if w.seated {
		w.voter.SetTime(now, w.inTouch)
		w.voter.Strand(w.cutFromLeader)
		ack.Starved = w.voter.CellStarved()
		outdated := w.cutFromLeader && digest.MembersIndex > w.membersIndex
		w.voter.Hear(c.Geography.RegionOf(from), digest, w.vouching && !outdated, ack, func(part *wire.DigestAck) { w.acks.ToNode(from, &wire.RenewalMessage{Ack: part}) })
	}
	if digest.MembersIndex < w.membersIndex {
		w.acks.ToNode(from, &wire.RenewalMessage{Voters: []*wire.CellVoters{{Cell: ack.Cell, MembersIndex: w.membersIndex, Voters: w.voters}}})
	}
}

// brief brings the witness up to date with the replica.
func (c *Cell) brief() {
	next := stance{seated: c.Seated(), inTouch: c.InTouch(), cutFromLeader: c.CutFromLeader(), applied: c.Applied()}
	next.voters, next.membersIndex = c.Voters()
	next.view, next.quorum = c.Vouching()
	if next.vouching = next.quorum > 0 && c.cleared; next.quorum == 0 {
		next.quorum = len(next.voters)/2 + 1
	}
	w := &c.witness
	w.Lock()
	defer w.Unlock()
	// Until a voter has vouched, it may be replaying an arrival after which an earlier run acknowledged the session.
	replaying := !w.vouching
	w.stance = next
	if c.state.TakeSessionsChanged() {
		if c.register != nil {
			c.register.Copy(c.sessionsAndSuspects)
		}
		w.voter.Copy(func(visit func(lease.Session) bool) {
			c.state.Sessions(func(session lease.Session) bool {
				if replaying {
					session.Arrivals, session.ListedSince = nil, session.AdoptedAt
				}
				return visit(session)
			})
		})
	}
	if c.binding {
		c.binding = false
		w.voter.Bind()
	}
	if shifted := c.Shifted(); shifted != c.shifted {
		c.shifted = shifted
		w.voter.Outwait(shifted)
	}
	w.voter.SetLeaderStarved(c.LeaderStarved() || c.Starved)
	if c.Commits() {
		c.committingAt = c.now
	} else if c.now-c.committingAt > replica.HeardFor {
		w.voter.Leaderless()
	}
}

func (w *witness) setTime(now, overdue time.Duration, inTouch bool) {
	w.Lock()
	defer w.Unlock()
	w.voter.SetTime(now, inTouch)
	w.voter.Overdue(overdue)
}

// report is the voter's report, and the time at which it was made.
func (w *witness) report(now time.Duration, voters iter.Seq2[string, time.Duration]) (report *wire.Silence, at time.Duration, isNew bool, wait time.Duration) {
	w.Lock()
	defer w.Unlock()
	at = w.voter.SetTime(now, w.inTouch)
	w.voter.Witnesses(voters)
	report, isNew, wait = w.voter.Report()
	return report, at, isNew, wait
}

// warn is the voter's warnings, and the time at which they were made.
func (w *witness) warn(now time.Duration) (warning *wire.Silence, at time.Duration) {
	w.Lock()
	defer w.Unlock()
	at = w.voter.SetTime(now, w.inTouch)
	return w.voter.Warn(), at
}

func (w *witness) mayHaveWarned() bool {
	w.Lock()
	defer w.Unlock()
	return w.voter.MayHaveWarned()
}

// standing is what the voter makes of a session, if it has heard it that recently.
func (w *witness) standing(session lease.SessionID, within time.Duration) standing {
	w.Lock()
	defer w.Unlock()
	switch {
	case !w.voter.HeardWithin(session, within):
		return unheard
	case !w.voter.Fit(session, within):
		return heard
	case !w.voter.Steady(session):
		return fit
	}
	return steady
}

func (w *witness) excused(session lease.SessionID) bool {
	w.Lock()
	defer w.Unlock()
	return w.voter.Excused(session)
}

func (w *witness) cutOff(session lease.SessionID) bool {
	w.Lock()
	defer w.Unlock()
	return w.voter.CutOff(session)
}

func (w *witness) isNew(session lease.SessionID) bool {
	w.Lock()
	defer w.Unlock()
	return w.voter.New(session)
}

func (w *witness) missed() []uint64 {
	w.Lock()
	defer w.Unlock()
	return w.voter.Reported()
}

func (w *witness) unheard(session lease.SessionID) time.Duration {
	w.Lock()
	defer w.Unlock()
	return w.voter.Unheard(session)
}

func (w *witness) learn(now time.Duration, warning *wire.Silence) {
	w.Lock()
	defer w.Unlock()
	w.voter.SetTime(now, w.inTouch)
	w.voter.Learn(warning)
}
