package replica

import (
	"slices"
	"time"

	"example.com/kestrel/internal/wire"
)

// Status describes the replica and its view of its group.
func (r *Replica) Status() *wire.ReplicaStatus {
	m := r.membership
	status := &wire.ReplicaStatus{
		Group: uint64(r.Group), Leader: r.Leader(), Leading: r.Leading(), Standing: r.seated() && r.mayVote() && !m.Joining(r.identity.Replica),
		Term: r.identity.Term, Applied: r.applied, MembersIndex: m.Index, Desired: m.Desired, Shortage: r.Shortage(),
	}
	status.Trust, status.Suspicion, status.Witness = r.trust(), r.identity.Suspicion, r.Witness()
	status.Lagging, status.Forgetful = r.lagging(), r.hasState() && (!r.remembers() || r.allLackCommitted())
	status.AppliedTerm, status.WentBack = r.appliedTerm, r.evidence.WentBack()
	status.LastTerm, status.LastIndex = r.log.Last()
	status.Fence, status.KeyBytes = r.highestFence(), int64(r.footprint.keys)
	status.Likeness, status.AlikeAtMs = r.likeness(), r.comparison.AlikeAtMs
	sites := slices.Clone(m.VoterSites)
	for _, learner := range m.Learners {
		sites = appendNew(sites, m.Site(learner))
	}
	for _, site := range m.GetDesired().GetSites() {
		sites = appendNew(sites, site)
	}
	for _, site := range sites {
		seat := m.Seat(site)
		described := &wire.ReplicaStatus_Peer{Site: site, Voter: seat != 0, Standing: seat != 0 && r.sound(seat, site) && !m.Joining(seat)}
		described.Joining, described.Witness = seat != 0 && m.Joining(seat), m.IsWitness(seat)
		if p := r.peer(site); p == nil {
			described.Lagging, described.Exhausted = status.Lagging, r.exhausted()
		} else if p.Heard() {
			described.Lagging, described.Exhausted = p.Heartbeat.Lagging || r.differsFrom(p), p.Heartbeat.Exhausted
		}
		described.Standing = described.Standing && !described.Lagging
		if p := r.peer(site); p != nil && (!p.Heartbeat.Content || !p.Heard()) {
			described.SilentMs, described.BeyondLink = uint64(p.SilentFor().Milliseconds()), p.BeyondLink()
		}
		status.Peers = append(status.Peers, described)
	}
	return status
}

func appendNew(sites []string, site string) []string {
	if slices.Contains(sites, site) {
		return sites
	}
	return append(sites, site)
}

// Voters returns the full voters' sites in rank order, and the log index of that membership. Nobody else has a use for a witness.
func (r *Replica) Voters() ([]string, uint64) { return r.membership.FullSites, r.membership.Index }

// AllVoters includes any witness.
func (r *Replica) AllVoters() []string { return r.membership.VoterSites }

// VotersHeard yields, for each full voter, for how long no heartbeat has passed one way or the other.
func (r *Replica) VotersHeard(yield func(site string, ago time.Duration) bool) {
	r.detector.VotersHeard(yield)
}

// HasVote is false for another site whose replica has lost its vote with its disk's proof.
func (r *Replica) HasVote(site string) bool {
	p := r.peer(site)
	return p == nil || r.membership.Votes(p.Heartbeat.Replica)
}

// LeaderStarved reports whether the last leader that this replica followed said that it was short of processor time.
func (r *Replica) LeaderStarved() bool { return r.detector.LeaderStarved() }

// SlowCommitTime is how long slow disks may take over a new entry: the write that is under way, and then its own.
func (r *Replica) SlowCommitTime() time.Duration { return r.detector.SlowCommitTime() }

// LastCommitTime is how long the last of the replica's own proposals took to be applied.
func (r *Replica) LastCommitTime() time.Duration { return r.slowness.lastCommit }

// Scaled shortens a duration in proportion to the fleet's TTL, if that is below the default.
func (r *Replica) Scaled(usual time.Duration) time.Duration { return r.detector.Scaled(usual) }

// Membership is as of the last entry applied. It must not be changed.
func (r *Replica) Membership() *wire.Membership { return r.membership.Membership }

// Applied is the index of the last entry applied.
func (r *Replica) Applied() uint64 { return r.applied }

// Term is the replica's Raft term.
func (r *Replica) Term() uint64 { return r.identity.Term }

// Seated reports whether the replica is a voter that has caught up.
func (r *Replica) Seated() bool { return r.seated() }

// Behind reports whether the replica lacks what its peers had applied a few seconds ago.
func (r *Replica) Behind() bool { return r.detector.Behind() }

// InTouch reports whether the replica is a working voter in touch with a majority, directly or
// through a leader that has one.
func (r *Replica) InTouch() bool {
	return r.seated() && !r.detector.Stalled() && (r.led() || r.inTouch())
}

// Majority reports whether the sites that count hold a majority of the votes.
func (r *Replica) Majority(counts func(site string) bool) bool {
	return r.hasState() && r.membership.Majority(func(_ uint64, site string) bool { return counts(site) })
}

// Quorum is how many votes the replica's membership needs, or the larger half of one that is changing.
func (r *Replica) Quorum() (quorum int) {
	for _, half := range r.membership.Halves() {
		quorum = max(quorum, len(half)/2+1)
	}
	return quorum
}

// LastIndex is the index of the last entry on disk.
func (r *Replica) LastIndex() uint64 {
	_, index := r.log.Last()
	return index
}

// TickedAt is the time of the replica's last tick. The next comes within two periods.
func (r *Replica) TickedAt() time.Duration { return r.lastTick }

// AppliedInTerm reports whether the replica has applied an entry of its present term.
func (r *Replica) AppliedInTerm() bool { return r.appliedTerm >= r.identity.Term }

// LoggedAt is a time by which the replica had the entry that it is applying.
func (r *Replica) LoggedAt(index uint64) time.Duration { return r.arrivals.By(r.now, index) }

// QuorumRoundTrip is that from a leader to the furthest voter of its nearest majority.
func (r *Replica) QuorumRoundTrip() time.Duration { return r.steering.quorumRoundTrip }
