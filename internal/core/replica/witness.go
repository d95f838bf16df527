package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/kestrel/internal/core/replica/members"
	"example.com/kestrel/internal/core/replica/raftlog"
	"example.com/kestrel/internal/wire"
)

// One voter of six is a witness. It has no entries and no state: only its term, its vote, the membership, and one position, which
// it treats as the end of its log. To note a position is to acknowledge all entries up to it, and the witness then votes and pledges
// for no log that is behind. It never stands. So Raft is as safe as with six full voters, and each commit is on three full disks.
// See journal/witness.md, and witnessing.go for the other voters' part.
//
// A witness notes only what most full voters have synced. Any three of them then include one whose log it can vote for.
// It learns that from their heartbeats, so a commit that needs it takes one more sync, and no further round trip.
//
// Say that region A is lost, and that B1 leads B2, C1 and the witness C2. B1, B2 and C1 each tell C2 when they have synced entry 70.
// C2 notes 70 and tells B1, which makes four. If C1 then reboots, B1, B2 and C2 are half of the voters, with proof.

// Witness reports whether the replica's disk is a witness's. Only an empty replica can take the place of one as a full voter.
func (r *Replica) Witness() bool { return r.table.saved.Witness }

// advanceWitness is Advance for a witness.
func (r *Replica) advanceWitness() time.Duration {
	r.drain()
	if r.now >= r.lastTick+r.Scaled(witnessTick) {
		r.tickWitness()
	}
	if r.Forked() {
		return never
	}
	r.notePosition()
	r.announceLeader()
	r.fit()
	return min(r.flush(), r.lastTick+r.Scaled(witnessTick))
}

func (r *Replica) tickWitness() {
	r.tickDetector()
	r.detector.NoteLag(^uint64(0), false)
	r.tickPeers()
	r.renewRun()
	r.saveEvidence()
	r.becomeTwin()
	r.tickStreams()
	if !r.membership.WantsWitness(r.Site) && !r.membership.IsWitness(r.identity.Replica) {
		r.Tombstone = &wire.Tombstone{Term: r.appliedTerm, Index: r.applied}
		r.dismissed = true
	}
}

// witnessTakes screens a message for a witness's Raft, which deals with terms and votes and knows only the checkpoint.
func (r *Replica) witnessTakes(message *raftpb.Message) bool {
	switch message.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		return !(logEnd{message.GetLogTerm(), message.GetIndex()}).before(r.noted())
	case raftpb.MsgHeartbeat:
		message.Commit = nil
		return true
	}
	return false
}

// backed is the last position of the present term that most full voters are known to have synced, or zero.
func (r *Replica) backed() logEnd {
	term, index := r.identity.Term, uint64(0)
	synced := func(replica uint64, site string) uint64 {
		if p := r.peer(site); p != nil && p.Heartbeat.Term == term && p.Heartbeat.Replica == replica {
			return p.Heartbeat.Synced
		}
		return 0
	}
	for _, p := range r.peers {
		if p.Heartbeat.Term == term {
			index = max(index, p.Heartbeat.Backed)
		}
	}
	if index = max(index, r.membership.Backed(synced)); index == 0 {
		return logEnd{}
	}
	return logEnd{term, index}
}

// notePosition spends a write on it only if a commit may wait for that, or a term has begun.
func (r *Replica) notePosition() {
	if r.noted().term == r.identity.Term && !r.witnessIsNeeded() || !r.membership.IsWitness(r.identity.Replica) || !r.atRest() {
		return
	}
	next := r.backed()
	if !r.noted().before(next) {
		return
	}
	r.identity.NotedTerm, r.identity.NotedIndex, r.unsynced = next.term, next.index, next
	r.writer.Append(raftlog.Write{}, func() {
		r.unsynced = logEnd{}
		r.log.Note(next.term, next.index)
		r.tellLeader()
	})
}

func (r *Replica) tellLeader() {
	if leader := r.peer(r.detector.LastLeader()); leader != nil {
		leader.heartbeatDue = true
	}
}

// onWitnessCheckpoint takes a committed membership in place of the whole disk. The leader repeats it until that is done.
//
// A full voter may have acknowledged entries that few others have. It stays as it is until its log is backed, since the
// others might need those entries to win its vote.
func (r *Replica) onWitnessCheckpoint(checkpoint *wire.Checkpoint) {
	fetch := r.snapshots.fetch
	if r.role == raft.StateLeader || !r.atRest() || r.table.saving != nil || fetch != nil && fetch.writing {
		return
	}
	if !checkpoint.Witness || checkpoint.Membership == nil || !r.reads(checkpoint.Format) {
		return
	}
	if r.Witness() && checkpoint.Membership.Index <= r.membership.Index {
		return
	}
	if checkpoint.Index < r.applied {
		// A new leader may not know yet how much is committed.
		checkpoint = r.witnessCheckpoint()
	}
	position := logEnd{checkpoint.Term, checkpoint.Index}
	named := members.New(checkpoint.Membership).IsWitness(r.identity.Replica)
	if named {
		position = later(position, r.backed())
	}
	if !r.Witness() && (!named || position.before(r.noted())) {
		return
	}
	position = later(position, r.noted())
	r.closeViews(never)
	r.replaceState(nil, checkpoint, func() {
		r.identity.Commit, r.identity.NotedTerm, r.identity.NotedIndex = checkpoint.Index, position.term, position.index
		if checkpoint.Term > r.identity.Term {
			r.identity.Term, r.identity.Vote = checkpoint.Term, 0
		}
	}, func() {
		r.abandonProposals()
		r.refuseQueued(func(*proposal) bool { return true })
		// No query that has waited may be answered from the empty state.
		r.server.Close()
		r.newServer()
		r.tellLeader()
		if position.index == checkpoint.Index {
			r.forgetRuns()
		}
	})
}
