package replica

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/kestrel/internal/core/replica/replication"
	"example.com/kestrel/internal/wire"
)

// replicated is the replica as its outboxes and its inbox see it.
type replicated struct{ *Replica }

func (r replicated) Send(site string, envelope *wire.Envelope) { r.send(site, PathLog, envelope) }

func (r replicated) SendBurst(site string, envelope *wire.Envelope) {
	r.send(site, PathBurst, envelope)
}

func (r replicated) SendQueued(site string, envelope *wire.Envelope) {
	if p := r.peer(site); r.awaitsSeat(p) {
		// The append is for an identity that the peer takes only on a heartbeat, which must not come later.
		envelope.Heartbeat = r.heartbeatFor(p)
	}
	r.send(site, PathLog, envelope)
}

func (r replicated) Backlog(site string) int { return r.Network.Backlog(site, PathLog) }

func (r replicated) Distance(site string) time.Duration { return r.distance(site) }

func (r replicated) Leads() bool { return r.role == raft.StateLeader }

func (r replicated) Busy(site string) bool {
	p := r.peer(site)
	return p == nil || r.Bursting() && !r.isIdleNeighbour(p)
}

func (r replicated) Abridges() bool { return r.role == raft.StateLeader && len(r.survivors) > 0 }

// CopiedIn is nil unless the entry is an open proposal of this replica's whose frame was copied.
func (r replicated) CopiedIn(entry *wire.Entry) *replication.Copied {
	if raftpb.EntryType(entry.Type) != raftpb.EntryNormal {
		return nil
	}
	content, pending := decodeProposal(&raftpb.Entry{Data: entry.Data}), r.proposals.pending
	i, open := slices.BinarySearchFunc(pending, content.Number, func(p *proposal, number uint64) int { return cmp.Compare(p.Number, number) })
	if !open || content.Origin != r.origin {
		return nil
	}
	return pending[i].copied
}

func (r replicated) Appended() uint64 { return r.appended }

func (r replicated) LogEnd() uint64 {
	r.takeReady()
	return max(r.appended, r.LastIndex())
}

func (r replicated) Ignores(message *raftpb.Message) bool { return r.standsAgainst(message) }

func (r replicated) Step(from string, message *raftpb.Message) { r.onRaft(from, message) }

// planRelay takes the followers that keep up, nearest first.
func (r *Replica) planRelay(voters []*peer) {
	for _, p := range r.peers {
		p.appends.SetRelay(nil)
	}
	if len(voters) < 2 {
		return
	}
	near, far := voters[0], voters[len(voters)-1]
	if r.sameRegion(near.Site, r.Site) && !r.sameRegion(far.Site, r.Site) {
		far.appends.SetRelay(near.appends)
	}
}

// planCatchUp takes whether a quorum works without the peers that lag.
func (r *Replica) planCatchUp(quorate bool) {
	conditions := replication.Conditions{Quorate: quorate, Strained: r.now-r.strainedAt < strainedFor, CommitLate: r.commitIsLate()}
	for _, p := range r.peers {
		conditions.Lags = !r.caughtUp(p.Heartbeat.Replica)
		p.appends.PlanCatchUp(conditions)
	}
}

// strained reports whether the node is often late, or has just stalled.
func (r *Replica) strained() bool { return r.Strained() || r.Longest > TickPeriod/2 }

// commitIsLate reports whether a proposal has waited for longer than a lost packet and the disks explain.
func (r *Replica) commitIsLate() bool {
	pending := r.proposals.pending
	return len(pending) > 0 && r.now-pending[0].since > 2*r.steering.quorumRoundTrip+r.steering.diskDelay+TickPeriod/2
}
