package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/kestrel/internal/wire"
)

// onRaft screens a Raft message from a peer.
func (r *Replica) onRaft(from string, message *raftpb.Message) {
	if raft.IsLocalMsg(message.GetType()) {
		return
	}
	// A message for another identity was meant for a replica whose disk is gone.
	if message.GetTo() != r.identity.Replica || r.snapshots.founding() || r.sheds(message) {
		return
	}
	if r.Witness() && !r.witnessTakes(message) {
		return
	}
	sender := r.peer(from)
	if sender == nil || r.acrossFork(sender, message) {
		return
	}
	switch message.GetType() {
	case raftpb.MsgPreVote:
		if !r.mayVote() || r.heedsLeader() || r.doesWithout(from) || r.standsBefore(sender) {
			return
		}
	case raftpb.MsgVote:
		if !r.mayVote() || !r.pledgeAllows(message) {
			return
		}
	case raftpb.MsgVoteResp:
		if !r.countsVote(sender, message) {
			return
		}
	case raftpb.MsgPreVoteResp:
		if r.election.abandoned && !message.GetReject() {
			return
		}
	case raftpb.MsgTimeoutNow:
		if !r.mayVote() || r.resigned {
			return
		}
	case raftpb.MsgHeartbeat, raftpb.MsgApp:
		if r.forgot(message) {
			r.Logger.Warn("the disk lacks entries that it has acknowledged; starting again as an empty replica")
			r.dismissed = true
			return
		}
		r.verifyCommit(message)
		if r.standsAgainst(message) {
			return
		}
	case raftpb.MsgAppResp:
		sender.AppendAnswered()
		sender.appends.Answered(message)
		sender.following.answered(message, r.now)
	case raftpb.MsgSnap:
		r.startFetch(from, message)
		return
	case raftpb.MsgProp:
		// A change of members makes sense only against the membership that its proposer saw.
		changes := slices.ContainsFunc(message.Entries, func(entry *raftpb.Entry) bool { return entry.GetType() != raftpb.EntryNormal })
		if len(message.Entries) == 0 || changes {
			return
		}
		for _, entry := range message.Entries {
			if proposal := new(wire.Proposal); proposal.UnmarshalVTUnsafe(entry.Data) == nil {
				r.countWriter(from, proposal.Command)
			}
		}
		sender.waitsUntil = r.now + time.Second
	}
	r.step(message)
}

// standsAgainst reports whether the replica is trying to replace a message's sender. A leader that has lost its majority may still
// send, and must not end every such attempt. One that has a majority says so in its heartbeat, which does end it.
func (r *Replica) standsAgainst(message *raftpb.Message) bool {
	return r.role == raft.StatePreCandidate && r.now < r.election.endsAt && message.GetTerm() == r.identity.Term
}

// forgot reports whether a current leader's heartbeat commits past the end of the log. It commits no more than
// this identity has acknowledged, so the disk has gone back. Raft would panic.
func (r *Replica) forgot(message *raftpb.Message) bool {
	if message.GetType() != raftpb.MsgHeartbeat || message.GetCommit() <= max(r.LastIndex(), r.appended) {
		return false
	}
	own := r.node.BasicStatus()
	return message.GetTerm() >= own.GetTerm() && message.GetCommit() > own.GetCommit()
}

// verifyCommit lets a heartbeat commit only a log that ends in the leader's term, and so is the leader's. Raft goes by what
// this identity has acknowledged, which an old disk has forgotten. Say that C acknowledges entry 7 of term 3, and then
// returns to a disk whose entry 7 is of term 2. The next heartbeat commits up to 7. An append names the entry before it, so Raft checks that.
func (r *Replica) verifyCommit(message *raftpb.Message) {
	if lastTerm, _ := r.log.Last(); message.GetType() == raftpb.MsgHeartbeat && lastTerm != message.GetTerm() {
		message.Commit = nil
	}
}
