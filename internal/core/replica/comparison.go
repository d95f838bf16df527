package replica

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/wire"
)

// comparison finds a replica whose state differs from its group's although their logs now agree. Releases 0.5.0 and 0.6.0
// could leave one so, and so can a bug or bad memory. It takes three kinds of entry, from format 8 on.
//
//  1. The leader begins a comparison. Each replica hashes its state as of that entry, and tells the hash in its heartbeats.
//  2. Once most voters have the same hash, the leader logs it. A replica with another is odd. It answers nothing, and hands over if it leads.
//  3. An odd replica has the group raise its fences above its own, since it may have handed those out. It then stops like a forked
//     one, but only while the others have a majority. Until then its log and its vote, which are sound, still count.
//
// Say that A leads B and C, and has a record that they lack. B and C tell one hash, so A logs theirs, and is itself odd.
// If all three differ, nobody is. Status then says so, and the operator must choose.
type comparison struct {
	// Compared is saved with each checkpoint, so a restart or a copy keeps what is known of a state.
	*wire.Compared
	// hash is nil unless one is being made. Its last slice was at hashedAt.
	hash     *stateHash
	hashedAt time.Duration
	// beginsAt is the index of the last entry in the log that begins a comparison.
	beginsAt uint64
	// The replica applied the last one at begunAt. Before that, retries came in a row for replicas that had missed one.
	begunAt time.Duration
	retries int
	// proposing is set while a step is on its way to the log, and raised once the fences are above this odd replica's.
	proposing, raised bool
}

// restart takes up what a checkpoint says.
func (c *comparison) restart(checkpoint *wire.Checkpoint, now time.Duration) {
	c.dropHash()
	*c = comparison{Compared: cmp.Or(proto.CloneOf(checkpoint.Compared), &wire.Compared{}), begunAt: now, proposing: c.proposing}
}

// saved is nil while there is nothing to say, as before format 8.
func (c *comparison) saved() *wire.Compared {
	if c.Index == 0 && c.AtMs == 0 {
		return nil
	}
	return proto.CloneOf(c.Compared)
}

// told is for heartbeats. It is nil once the replica is known to be like its group, so the calm pays nothing.
func (c *comparison) told() *wire.Compared {
	if c.Index == 0 || c.Own != 0 && c.Own == c.Agreed {
		return nil
	}
	return &wire.Compared{Index: c.Index, Own: c.Own, Hashing: c.hash != nil}
}

func (c *comparison) dropHash() {
	if c.hash != nil {
		c.hash.view.Close()
		c.hash = nil
	}
}

// noteFirstProposal spares a group that is new in format 8 the comparison that follows an upgrade.
func (c *comparison) noteFirstProposal(first *wire.Proposal) {
	if Format(first.Format) >= Format080 {
		c.AtMs = first.AtMs
	}
}

// odd reports whether the replica's state is known to differ from that of most voters.
func (r *Replica) odd() bool { return r.comparison.Odd }

// likeness is for status.
func (r *Replica) likeness() wire.Likeness {
	c := &r.comparison
	if c.Odd {
		return wire.Likeness_ODD
	}
	if c.Own == 0 || c.Agreed != 0 || r.anyHashing() || r.commonHash() != 0 {
		return wire.Likeness_ALIKE
	}
	other := func(site string) bool { return r.hashOf(site) != 0 && r.hashOf(site) != c.Own }
	// A voter that is alike has heard of a majority before this replica has.
	if slices.ContainsFunc(r.membership.VoterSites, other) && !slices.ContainsFunc(r.membership.VoterSites, r.alike) {
		return wire.Likeness_UNDECIDED
	}
	return wire.Likeness_ALIKE
}

// savesAhead does a part of the saving that the next entry needs, if that begins a comparison and the whole would be too much for one step.
func (r *Replica) savesAhead() bool {
	gradual, ok := r.machine.(Gradual)
	return ok && r.applied+1 == r.comparison.beginsAt && !r.burstNeedsMachine() && gradual.SaveSome()
}

func (r *Replica) burstNeedsMachine() bool { return r.footprint.Hushed || r.Bursting() }

func (r *Replica) applyComparison(proposal *wire.Proposal) {
	c, step := &r.comparison, proposal.Comparison
	switch {
	case step.Begin:
		c.dropHash()
		c.Compared = &wire.Compared{Index: r.applied, AtMs: proposal.AtMs, Odd: c.Odd, AlikeAtMs: c.AlikeAtMs}
		c.begunAt, c.hashedAt = r.now, r.now
		if r.burstNeedsMachine() {
			return
		}
		r.machine.Save()
		c.hash = newStateHash(r.machine, &r.table, r.membership.Membership)
	case step.FenceFloor != 0:
		raiseFences(r.machine, step.FenceFloor)
	case step.Index == c.Index && c.Agreed == 0:
		c.Agreed = step.Agreed
		r.judgeLikeness()
	}
}

func raiseFences(machine Machine, floor uint64) {
	if fenced, ok := machine.(Fenced); ok {
		fenced.RaiseFences(floor)
	}
}

// hashSome does the next slice of the hash if that is due, and returns when to call it again.
func (r *Replica) hashSome() time.Duration {
	c := &r.comparison
	if c.hash == nil {
		return never
	}
	// The view keeps values on disk that have since been overwritten.
	if r.now-c.hashedAt > hashPatience || r.footprint.Shortage.GetDisk() >= wire.Shortage_FULL {
		c.dropHash()
		return never
	}
	if r.hushed() || r.Strained() {
		// The next tick looks again.
		return never
	}
	if r.now < c.hashedAt+hashGap {
		return c.hashedAt + hashGap
	}
	c.hashedAt = r.now
	if c.Own = c.hash.step(r.cycleBytes() / 2); c.Own == 0 {
		return r.now + hashGap
	}
	c.dropHash()
	r.judgeLikeness()
	return never
}

// judgeLikeness does so once the replica has both its own hash and the group's.
func (r *Replica) judgeLikeness() {
	c := &r.comparison
	if c.Own == 0 || c.Agreed == 0 {
		return
	}
	if c.Odd = c.Own != c.Agreed; c.Odd {
		r.Logger.Error("this replica's state differs from that of most voters; it no longer answers", "index", c.Index)
	} else {
		c.AlikeAtMs, c.raised = c.AtMs, false
		r.Logger.Info("this replica's state is the same as that of most voters", "index", c.Index)
	}
	// A checkpoint keeps the finding.
	r.table.wanted = true
}

// hashOf is zero unless a site has told its hash for the present comparison.
func (r *Replica) hashOf(site string) uint64 {
	told := r.comparison.Compared
	if p := r.peer(site); p != nil {
		told = p.Heartbeat.Compared
	}
	if told.GetIndex() != r.comparison.Index {
		return 0
	}
	return told.GetOwn()
}

// commonHash is the one that most full voters have, or zero.
func (r *Replica) commonHash() uint64 {
	for _, site := range r.membership.VoterSites {
		hash := r.hashOf(site)
		if hash != 0 && r.membership.MostFull(func(other string) bool { return r.hashOf(other) == hash }) {
			return hash
		}
	}
	return 0
}

func (r *Replica) anyHashing() bool {
	return r.comparison.hash != nil || slices.ContainsFunc(r.peers, func(p *peer) bool { return p.Heard() && p.Heartbeat.Compared.GetHashing() })
}

// alike reports whether a peer has found its state to be the group's.
func (r *Replica) alike(site string) bool {
	p := r.peer(site)
	return p != nil && !p.Heartbeat.Witness && p.Heartbeat.Compared == nil && p.Heartbeat.Applied >= r.comparison.Index
}

// tickComparison takes the steps of a leader, and of an odd replica.
func (r *Replica) tickComparison() {
	c := &r.comparison
	if r.FleetFormat() < Format080 || r.CompareEvery == 0 {
		c.begunAt = r.now
		return
	}
	if c.proposing || !r.seated() {
		return
	}
	if c.Odd {
		r.withdraw()
	}
	if !r.Leading() || c.proposing || r.hushed() {
		return
	}
	if c.Index != 0 && c.Agreed == 0 && r.commonHash() != 0 {
		r.proposeComparison(&wire.ComparisonStep{Index: c.Index, Agreed: r.commonHash()}, func() {})
		return
	}
	switch {
	case r.Strained() || r.anyHashing():
	case r.comparisonDue():
		r.proposeComparison(&wire.ComparisonStep{Begin: true}, func() { c.retries = 0 })
	case r.anyMissed() && r.now-c.begunAt >= r.comparisonPause(compareAgainAfter)<<c.retries:
		r.proposeComparison(&wire.ComparisonStep{Begin: true}, func() { c.retries = min(c.retries+1, maxComparisonRetries) })
	}
}

// comparisonPause shortens a pause to fit the interval, and spreads it so that a node's groups do not all hash at once.
func (r *Replica) comparisonPause(usual time.Duration) time.Duration {
	pause := min(usual, r.CompareEvery/4)
	return pause + time.Duration(r.origin%uint64(pause))
}

// comparisonDue goes by the date too, so that restarts do not put a comparison off for ever.
func (r *Replica) comparisonDue() bool {
	c := &r.comparison
	since := r.now - c.begunAt
	if c.saved() == nil && r.appliedOrigin != 0 {
		return since >= r.comparisonPause(firstComparisonAfter)
	}
	if since >= r.CompareEvery {
		return true
	}
	if r.WallTime == nil || since < r.comparisonPause(compareAgainAfter) {
		return false
	}
	return r.WallTime()-c.AtMs >= r.CompareEvery.Milliseconds()
}

// anyMissed reports whether some replica has no hash for the last comparison: it restarted, took a copy or was too busy.
func (r *Replica) anyMissed() bool {
	missed := func(told *wire.Compared) bool { return told != nil && told.Own == 0 }
	return missed(r.comparison.told()) || slices.ContainsFunc(r.peers, func(p *peer) bool { return p.Heard() && missed(p.Heartbeat.Compared) })
}

// withdraw takes an odd replica's next step out of its group.
func (r *Replica) withdraw() {
	c := &r.comparison
	switch {
	case !c.raised && r.highestFence() != 0:
		r.proposeComparison(&wire.ComparisonStep{FenceFloor: r.highestFence()}, func() { c.raised = true })
	case r.Leading():
		// One that is still hashing will do if there is no other. No odd one says that it could lead.
		if !r.handOver(0, r.alike) {
			r.handOver(0, func(string) bool { return true })
		}
	case !r.hushed() && r.led() && r.alike(r.Leader()) && r.othersSuffice():
		r.forks.found = true
	}
}

// othersSuffice reports whether a majority without this replica is sound, and is like its group.
func (r *Replica) othersSuffice() bool {
	return r.membership.Majority(func(replica uint64, site string) bool {
		if r.membership.IsWitness(replica) {
			return site != r.Site && r.sound(replica, site)
		}
		return r.alike(site) && r.sound(replica, site) && r.peer(site).Heartbeat.Led && !r.peer(site).Heartbeat.Lagging
	})
}

func (r *Replica) proposeComparison(step *wire.ComparisonStep, applied func()) {
	r.comparison.proposing = true
	r.submit(&wire.Proposal{Comparison: step}, func(outcome wire.Reply_Outcome, _ []byte) {
		r.comparison.proposing = false
		if outcome == wire.Reply_OK {
			applied()
		}
	})
}
