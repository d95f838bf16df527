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
		Group: uint64(r.Group), Leader: r.Leader(), Leading: r.Leading(), Standing: r.seated() && r.mayVote() && !m.joining(r.identity.Replica),
		Term: r.identity.Term, Applied: r.applied, MembersIndex: m.Index, Desired: m.Desired, Shortage: r.Shortage(),
	}
	status.Trust = r.trust()
	status.Lagging, status.Forgetful = r.lagging(), r.hasState() && (!r.remembers() || r.allLackCommitted())
	status.AppliedTerm, status.WentBack = r.appliedTerm, r.wentBack
	status.LastTerm, status.LastIndex = r.log.last()
	sites := slices.Clone(m.voterSites)
	for _, learner := range m.Learners {
		sites = appendNew(sites, m.site(learner))
	}
	for _, site := range m.GetDesired().GetSites() {
		sites = appendNew(sites, site)
	}
	for _, site := range sites {
		seat := m.seat(site)
		described := &wire.ReplicaStatus_Peer{Site: site, Voter: seat != 0, Standing: seat != 0 && r.sound(seat, site) && !m.joining(seat)}
		described.Joining = seat != 0 && m.joining(seat)
		if p := r.peer(site); p == nil {
			described.Lagging, described.Exhausted = status.Lagging, r.exhausted()
		} else if r.hears(p) {
			described.Lagging, described.Exhausted = p.heartbeat.Lagging, p.heartbeat.Exhausted
		}
		described.Standing = described.Standing && !described.Lagging
		if p := r.peer(site); p != nil && (!p.heartbeat.Content || !r.hears(p)) {
			described.SilentMs, described.BeyondLink = uint64((r.ran - p.heardRan).Milliseconds()), r.beyondLink(p)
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

// Voters returns the voting sites in rank order, and the log index of that membership.
func (r *Replica) Voters() ([]string, uint64) { return r.membership.voterSites, r.membership.Index }

// VotersHeard yields, for each voter, for how long no heartbeat has passed one way or the other.
func (r *Replica) VotersHeard(yield func(ago time.Duration) bool) {
	for _, site := range r.membership.voterSites {
		ago := time.Duration(0)
		if p := r.peer(site); p != nil {
			ago = r.now - p.heardAt
			if !p.heartbeat.HearsYou {
				ago = max(ago, p.heardAt-p.exchangedAt+r.Scaled(HeardFor))
			}
		}
		if !yield(ago) {
			return
		}
	}
}

// Membership is as of the last entry applied. It must not be changed.
func (r *Replica) Membership() *wire.Membership { return r.membership.Membership }

// Applied is the index of the last entry applied.
func (r *Replica) Applied() uint64 { return r.applied }

// Term is the replica's Raft term.
func (r *Replica) Term() uint64 { return r.identity.Term }

// Seated reports whether the replica is a voter that has caught up.
func (r *Replica) Seated() bool { return r.seated() }

// InTouch reports whether the replica is a working voter in touch with a majority, directly or
// through a leader that has one.
func (r *Replica) InTouch() bool { return r.seated() && !r.stalled() && (r.led() || r.inTouch()) }

// Majority reports whether the sites that count hold a majority of the votes.
func (r *Replica) Majority(counts func(site string) bool) bool {
	return r.hasState() && r.membership.majority(func(_ uint64, site string) bool { return counts(site) })
}

// Quorum is how many votes the replica's membership needs, or the larger half of one that is changing.
func (r *Replica) Quorum() (quorum int) {
	for _, half := range r.membership.halves() {
		quorum = max(quorum, len(half)/2+1)
	}
	return quorum
}

// LastIndex is the index of the last entry on disk.
func (r *Replica) LastIndex() uint64 {
	_, index := r.log.last()
	return index
}

// TickedAt is the time of the replica's last tick. The next comes within two periods.
func (r *Replica) TickedAt() time.Duration { return r.lastTick }
