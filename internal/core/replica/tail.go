package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/kestrel/internal/core/replica/detector"
	"example.com/kestrel/internal/core/replica/raftlog"
	"example.com/kestrel/internal/core/replica/replication"
	"example.com/kestrel/internal/wire"
)

// maxTailBytes bounds what one survivor sends another at a time.
const maxTailBytes = 4 * replication.MaxAppendBytes

// shareTail evens out the logs of a silent leader's followers while they wait to replace it. The one
// nearest to that leader has the longest, and would otherwise win whatever its rank.
//
// A log that ends in the present term is a prefix of the leader's, so this sends only what the leader could have.
func (r *Replica) shareTail() {
	term, last := r.log.Last()
	if r.role != raft.StateFollower || r.leader == 0 || term != r.identity.Term || r.detector.LedWithin(detector.TwoMissedAfter) || r.detector.SinceLed() > r.Scaled(detector.SuspectAfter) {
		return
	}
	survivor := func(p *peer) bool {
		// A leader that has restarted is a follower in its own term, and must get nothing in its own name.
		return p.Heartbeat.Replica != r.leader && p.Site != r.detector.LastLeader() && p.HeardAt > r.detector.LedAt()+r.Scaled(TickPeriod) && p.Heartbeat.Term == term &&
			!r.isWitness(p) && r.membership.Votes(p.Heartbeat.Replica) && r.sound(p.Heartbeat.Replica, p.Site)
	}
	if slices.ContainsFunc(r.peers, func(p *peer) bool { return survivor(p) && r.precedes(p) }) {
		return
	}
	for _, p := range r.peers {
		from := p.Heartbeat.LastIndex
		if own, err := r.log.Term(from); err != nil || own != p.Heartbeat.LastTerm || from >= last || from < p.sharedTo || !survivor(p) {
			continue
		}
		if entries, err := r.log.Entries(from+1, last+1, maxTailBytes); err == nil {
			p.sharedTo = from + uint64(len(entries))
			r.send(p.Site, PathLog, &wire.Envelope{Raft: raftlog.MessagesToWire([]*raftpb.Message{{
				Type: raftpb.MsgApp.Enum(), From: new(r.leader), To: new(p.Heartbeat.Replica), Term: &term,
				LogTerm: new(p.Heartbeat.LastTerm), Index: &from, Entries: entries, Commit: new(r.identity.Commit),
			}})})
		}
	}
}
