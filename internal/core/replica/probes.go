package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// probeAgain sends a new leader's own proposals behind its first append. Raft would wait a round trip
// to learn whether the followers' logs match, which they nearly always do, and an expiry is ready at once.
//
// The answer to a heartbeat makes Raft repeat its probe with all that the log has by now. Without a
// context it confirms no read, and leadership is judged by our own heartbeats, so a made-up one does no more.
func (r *Replica) probeAgain() {
	if r.role != raft.StateLeader || r.appliedTerm == r.identity.Term || r.proposals.own == 0 {
		return
	}
	var probed []uint64
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if progress.State == tracker.StateProbe && id != r.identity.Replica && r.sound(id, r.membership.site(id)) {
			probed = append(probed, id)
		}
	})
	for _, id := range probed {
		r.step(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: &id, To: new(r.identity.Replica), Term: new(r.node.BasicStatus().GetTerm())})
	}
}
