package replica

import (
	"cmp"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// logEnd names the last entry of a log.
type logEnd struct{ term, index uint64 }

// compare is positive if the log is better than another, as an election goes.
func (e logEnd) compare(other logEnd) int {
	return cmp.Or(cmp.Compare(e.term, other.term), cmp.Compare(e.index, other.index))
}

func (e logEnd) before(other logEnd) bool { return e.compare(other) < 0 }

func later(a, b logEnd) logEnd {
	if a.before(b) {
		return b
	}
	return a
}

// noted is the end of the log, with what is not synced yet.
func (r *Replica) noted() logEnd { return cmp.Or(r.unsynced, r.logEnd()) }

func (r *Replica) logEnd() logEnd {
	term, index := r.log.Last()
	return logEnd{term, index}
}

// quoteLog has a vote say where the voter's log ends. The vote is synced behind all earlier entries, and bars any more from earlier leaders.
func (r *Replica) quoteLog(vote *raftpb.Message) {
	end := r.logEnd()
	vote.LogTerm = &end.term
	vote.Index = &end.index
}

// skipProbes takes a vote for the answer to a new leader's probe, if the voter's log ended where the leader's did. Raft would
// wait a round trip to learn that before it sent any write. The answer commits nothing, since its entry is of an earlier term.
func (r *Replica) skipProbes() {
	if r.role != raft.StateLeader || r.appliedTerm == r.identity.Term {
		return
	}
	for _, p := range r.peers {
		vote := p.vote
		p.vote = nil
		if vote.GetTerm() == r.identity.Term && r.steering.wonWith == (logEnd{vote.GetLogTerm(), vote.GetIndex()}) {
			r.step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: vote.From, To: vote.To, Term: vote.Term, Index: vote.Index})
		}
	}
}

// probeAgain sends a new leader's own proposals behind its first append, to the followers that are still probed. Their
// votes may be on the way, and an expiry is ready at once.
//
// The answer to a heartbeat makes Raft repeat its probe with all that the log has by now. Without a
// context it confirms no read, and leadership is judged by our own heartbeats, so a made-up one does no more.
func (r *Replica) probeAgain() {
	if r.role != raft.StateLeader || r.appliedTerm == r.identity.Term || r.proposals.own == 0 {
		return
	}
	var probed []uint64
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if progress.State == tracker.StateProbe && id != r.identity.Replica && r.sound(id, r.membership.Site(id)) {
			probed = append(probed, id)
		}
	})
	for _, id := range probed {
		r.step(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: &id, To: new(r.identity.Replica), Term: new(r.node.BasicStatus().GetTerm())})
	}
}
