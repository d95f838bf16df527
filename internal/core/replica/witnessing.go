package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/replica/detector"
	"example.com/kestrel/internal/core/replica/members"
	"example.com/kestrel/internal/wire"
)

// This file has what full voters do for a witness. See witness.go.
//
// A leader drops all that Raft would send it but heartbeats and votes, and answers in its name. While four full voters commit
// in good time, that is all. Otherwise the leader says that it needs the witness, and each full voter tells that of every sync.

// witnessing is what a replica has told one peer.
type witnessing struct {
	// These are what the last heartbeat said.
	toldNeed               bool
	toldSynced, toldBacked uint64
	// A leader has sent it the membership of the index sentMembers, at sentAt.
	sentMembers uint64
	sentAt      time.Duration
}

// isWitness reports whether a peer is a witness, or is to become one.
func (r *Replica) isWitness(p *peer) bool {
	return p.Heartbeat.Witness || r.membership.IsWitness(p.Heartbeat.Replica)
}

// wantsWitness reports whether a site's next identity should be a witness's.
func (r *Replica) wantsWitness(site string) bool {
	return r.membership.WantsWitness(site) && (r.FleetFormat() >= Format080 || r.membership.Seat(site) != 0)
}

// witnessIsNeeded reports whether commits may wait for the witness to hear of this replica's syncs.
func (r *Replica) witnessIsNeeded() bool {
	if r.role == raft.StateLeader {
		return r.steering.countsOnWitness || r.urgesWitness()
	}
	leader := r.peer(r.detector.LastLeader())
	return leader != nil && leader.Heartbeat.NeedsWitness
}

func (r *Replica) urgesWitness() bool { return r.now < r.steering.urgesWitnessUntil }

// needsWitnessOf reports whether a leader wants a peer to do its part.
func (r *Replica) needsWitnessOf(p *peer) bool {
	s := &r.steering
	return r.role == raft.StateLeader && (r.urgesWitness() || s.countsOnWitness && !p.spare || s.tellsWitness && r.isWitness(p))
}

// letsWitnessRest reports whether a peer is a witness that its leader has no use for, since all full voters are on time.
func (r *Replica) letsWitnessRest(p *peer) bool {
	if !p.Heartbeat.Witness || r.role != raft.StateLeader || r.witnessIsNeeded() || r.resigned || r.gaveWay() {
		return false
	}
	current := p.Heartbeat.LastTerm == r.identity.Term && r.membership.Votes(p.Heartbeat.Replica)
	return current && p.SoundFor() > detector.RestPeriod && r.lateFullVoters(detector.TwoMissedAfter) == 0
}

// sparesWitness reports whether Raft's message would do nothing for a witness. Its heartbeats only bring the term, and confirm reads.
func (r *Replica) sparesWitness(p *peer, message *raftpb.Message) bool {
	if !p.Heartbeat.Witness || message.GetType() != raftpb.MsgHeartbeat {
		return false
	}
	return len(message.Context) == 0 && p.Heartbeat.Term == message.GetTerm() || r.letsWitnessRest(p)
}

// planWitness takes the followers that keep up, nearest first, of which so many are needed. It puts a witness last unless that
// is needed, or saves a quarter of a commit's time: each commit then costs four datagrams more.
func (r *Replica) planWitness(voters []*peer, needed int) []*peer {
	i := slices.IndexFunc(voters, r.isWitness)
	r.steering.countsOnWitness = i >= 0 && i < needed
	if !r.steering.countsOnWitness || len(voters) <= needed {
		return voters
	}
	if with, without := r.distance(voters[needed-1].Site), r.distance(voters[needed].Site); 4*with < 3*without {
		return voters
	}
	witness := voters[i]
	r.steering.countsOnWitness = false
	return append(slices.Delete(voters, i, i+1), witness)
}

// attendWitnesses runs at the end of each cycle, and returns when to look again.
func (r *Replica) attendWitnesses() time.Duration {
	if !slices.ContainsFunc(r.peers, r.isWitness) {
		return never
	}
	next := never
	if r.role == raft.StateLeader {
		next = r.reviewNeed()
	}
	for _, p := range r.peers {
		p.heartbeatDue = p.heartbeatDue || r.needsWitnessOf(p) && !p.toldNeed
		if !r.isWitness(p) || !p.Heard() {
			continue
		}
		if r.role == raft.StateLeader {
			r.sendMembership(p)
		}
		if r.witnessIsNeeded() && r.synced() > p.toldSynced {
			p.heartbeatDue = true
		}
		if r.role == raft.StateLeader && r.steering.tellsWitness && r.backedByProgress() > max(p.toldBacked, p.Heartbeat.LastIndex) {
			p.heartbeatDue = true
		}
	}
	return next
}

// reviewNeed urges the witness while the voters change, and once a commit is overdue and two full voters are missed. It returns
// when to look again. If all are heard, the load is likelier to blame, and the leader only tells the witness what three have long had.
func (r *Replica) reviewNeed() time.Duration {
	s, commit := &r.steering, r.node.BasicStatus().GetCommit()
	s.tellsWitness = false
	if s.called != 0 || r.barrier > commit || !r.AppliedInTerm() {
		s.urgesWitnessUntil, s.tellsWitness = r.now+witnessUrgedFor, true
		return never
	}
	if commit >= r.appended {
		return never
	}
	due := r.LoggedAt(commit+1) + s.quorumRoundTrip*3/2 + witnessSlack
	if r.now < due {
		return due
	}
	if !s.countsOnWitness && r.lateFullVoters(TickPeriod+witnessSlack) >= 2 {
		s.urgesWitnessUntil = r.now + witnessUrgedFor
	}
	s.tellsWitness = r.backedByProgress() > commit && (r.witnessIsNeeded() || r.now > due+TickPeriod)
	return r.now + batchWindow
}

// lateFullVoters counts those that cannot vote, or have been silent for some time.
func (r *Replica) lateFullVoters(silence time.Duration) (late int) {
	for _, site := range r.membership.FullSites {
		if p := r.peer(site); p != nil && (!r.sound(r.membership.Seat(site), site) || r.now-p.HeardAt > r.Scaled(silence)) {
			late++
		}
	}
	return late
}

func (r *Replica) sendMembership(p *peer) {
	has := p.Heartbeat.Witness && p.Heartbeat.MembersIndex >= r.membership.Index
	if has || p.sentMembers == r.membership.Index && r.now-p.sentAt < TickPeriod+r.distance(p.Site) {
		return
	}
	p.sentMembers, p.sentAt = r.membership.Index, r.now
	r.send(p.Site, PathLog, &wire.Envelope{WitnessCheckpoint: r.witnessCheckpoint()})
}

func (r *Replica) witnessCheckpoint() *wire.Checkpoint {
	return &wire.Checkpoint{
		Witness: true, Index: r.applied, Term: r.appliedTerm, Membership: r.membership.Membership,
		Format: uint32(max(r.format, Format080)), Digest: r.forks.digest, EraBegan: r.forks.eraBegan,
	}
}

// synced is the last index on disk, or zero unless that entry is of the present term.
func (r *Replica) synced() uint64 {
	if end := r.logEnd(); end.term == r.identity.Term && !r.Witness() {
		return end.index
	}
	return 0
}

// backedByProgress is the last entry of a leader's term that most full voters have answered for, or zero.
func (r *Replica) backedByProgress() uint64 {
	if r.role != raft.StateLeader {
		return 0
	}
	index := r.membership.Backed(func(replica uint64, _ string) (match uint64) {
		r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			if id == replica {
				match = progress.Match
			}
		})
		return match
	})
	if index <= r.steering.wonWith.index {
		return 0
	}
	return index
}

// describeToWitness fills in a heartbeat. A leader's word makes up for a lost heartbeat or a broken link, half a round trip later.
func (r *Replica) describeToWitness(heartbeat *wire.Heartbeat, p *peer) {
	heartbeat.Witness = r.Witness()
	p.toldNeed = r.needsWitnessOf(p)
	heartbeat.NeedsWitness = p.toldNeed
	if r.isWitness(p) {
		p.toldSynced, p.toldBacked = r.synced(), r.backedByProgress()
		heartbeat.Synced, heartbeat.Backed = p.toldSynced, p.toldBacked
	}
}

// countWitness takes a witness's heartbeat for its answer to the leader's appends. It notes nothing in a full voter's seat,
// and may know of its appointment before a new leader does.
func (r *Replica) countWitness(p *peer) {
	said := p.Heartbeat
	if r.role != raft.StateLeader || !r.isWitness(p) || r.differsFrom(p) {
		return
	}
	if said.Term == r.identity.Term && said.LastTerm == said.Term && said.LastIndex <= r.appended {
		r.step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: &said.Replica, To: new(r.identity.Replica), Term: &said.Term, Index: &said.LastIndex})
	}
}

// appointWitness makes the desired one of six full voters the witness, and reports whether it has proposed that. Groups are founded with six.
func (r *Replica) appointWitness() bool {
	m := r.membership
	site := group.Witness(m.GetDesired().GetSites())
	if len(m.FullSites) != group.WithWitness || m.Seat(site) == 0 || r.FleetFormat() < Format080 {
		return false
	}
	witness := &wire.Member{Replica: m.Seat(site), Site: site, Witness: true}
	r.proposeChange(raftpb.ConfChangeTransitionAuto, members.Change(raftpb.ConfChangeUpdateNode, witness.Replica), &wire.Membership{Members: []*wire.Member{witness}})
	return true
}
