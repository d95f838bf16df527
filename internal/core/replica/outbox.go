package replica

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/kestrel/internal/core/replica/raftlog"
	"example.com/kestrel/internal/core/replica/replication"
	"example.com/kestrel/internal/wire"
)

// A datagram has at most this many of Raft's small messages.
const maxRaftPerDatagram = 8

// outbox is the datagrams that wait to be sent to one peer, and how long its appends may.
type outbox struct {
	// small travels in datagrams, so that votes and Raft's heartbeats never queue behind entries.
	small []*raftpb.Message
	// waitsUntil is set while the peer forwards proposals, whose callers wait for it to apply them.
	waitsUntil time.Duration
	// batchDelay is how long the peer's entries may wait.
	batchDelay time.Duration
	// spare says that the nearest quorum does without the peer.
	spare bool

	heartbeatDue             bool
	heartbeatAt, announcedAt time.Duration
}

// Hurry sends the followers what waits in batches, for the sake of clients that wait on them.
func (r *Replica) Hurry() {
	for _, p := range r.peers {
		p.appends.Hurry()
	}
}

// siteOf also knows replicas that the applied membership does not name yet.
func (r *Replica) siteOf(replica uint64) string {
	if site := r.membership.Site(replica); site != "" {
		return site
	}
	for _, p := range r.peers {
		if p.Heartbeat.Replica == replica && replica != 0 {
			return p.Site
		}
	}
	return ""
}

func (r *Replica) enqueue(message *raftpb.Message) {
	p := r.peer(r.siteOf(message.GetTo()))
	if p == nil || r.sparesRead(p, message) || r.sparesWitness(p, message) {
		return
	}
	switch message.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		quotePledge(message, p)
		r.election.requests = append(r.election.requests, message)
		p.small = append(p.small, message)
		return
	case raftpb.MsgVoteResp, raftpb.MsgPreVoteResp:
		if !message.GetReject() {
			r.support(p, message)
			r.quoteLog(message)
		}
		fallthrough
	case raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp:
		p.small = append(p.small, message)
		return
	case raftpb.MsgSnap:
		p.announcedAt, message.Index = r.now, new(message.GetSnapshot().GetMetadata().GetIndex())
		fallthrough
	case raftpb.MsgApp:
		if r.membership.IsWitness(message.GetTo()) {
			return
		}
	}
	p.appends.Add(message)
}

// flush sends what is due, and returns when the rest will be.
func (r *Replica) flush() time.Duration {
	next := r.flushLog()
	for _, p := range r.peers {
		for p.heartbeatDue || len(p.small) > 0 {
			n := min(len(p.small), maxRaftPerDatagram)
			r.send(p.Site, PathDatagram, &wire.Envelope{Heartbeat: r.heartbeatFor(p), Raft: raftlog.MessagesToWire(p.small[:n])})
			p.small, p.heartbeatDue, p.heartbeatAt = p.small[n:], false, r.now
		}
		if request := p.appends.WantedChunk(); request != nil {
			r.onChunkRequest(p.Site, request)
		}
		next = min(next, p.appends.Flush(func(batch replication.Batch) time.Duration { return r.batchDue(p, batch) }))
	}
	return next
}

func (r *Replica) batchDue(p *peer, batch replication.Batch) time.Duration {
	switch {
	case batch.Urgent, r.role != raft.StateLeader, r.appliedTerm < r.identity.Term, r.now < p.waitsUntil, p.Heartbeat.Eager:
		return r.now
	case r.now < r.embargo.until:
		// A follower counts the embargo from when it gets the entry.
		return r.now
	case !batch.HasEntries:
		return r.nextBeat(batch.Since+commitDelay, r.beatPeriod())
	case batch.After >= r.applied:
		// If the quorum's answer is overdue, one of its voters may have died, and this one is needed.
		return r.withLastBeat(batch.EntriesSince, batch.EntriesSince+min(p.batchDelay, r.steering.quorumRoundTrip+batchWindow))
	}
	return r.withLastBeat(batch.EntriesSince, batch.EntriesSince+p.batchDelay)
}

// planBatches works out how long each voter's entries can wait without delaying their commit.
func (r *Replica) planBatches() {
	var voters []*peer
	for _, site := range r.membership.VoterSites {
		if p := r.peer(site); p != nil && r.sound(r.membership.Seat(site), site) && r.caughtUp(p.Heartbeat.Replica) && site != r.passing.held {
			voters = append(voters, p)
		}
	}
	slices.SortStableFunc(voters, func(a, b *peer) int { return cmp.Compare(r.distance(a.Site), r.distance(b.Site)) })
	needed := len(r.membership.VoterSites) / 2
	// No commit should depend on a voter that may be switched off. It still gets its entries in time to help.
	if staying := slices.DeleteFunc(slices.Clone(voters), func(p *peer) bool { return r.Drained(p.Site) }); len(staying) >= needed {
		voters = staying
	}
	voters = r.planWitness(voters, needed)
	r.planRelay(slices.DeleteFunc(slices.Clone(voters), r.isWitness))
	r.steering.quorumRoundTrip = 0
	if needed > 0 && len(voters) >= needed && len(r.membership.Outgoing) == 0 {
		// Sites may be nearer than the topology says, as on one machine. Nothing should wait for that.
		decider := voters[needed-1]
		r.steering.quorumRoundTrip = min(r.distance(decider.Site), cmp.Or(decider.appends.AnswersIn(), never))
	}
	r.planCatchUp(len(voters) >= needed && len(r.membership.Outgoing) == 0)
	for _, p := range r.peers {
		p.batchDelay, p.spare = maxBatchDelay, slices.Index(voters, p) >= needed && len(r.membership.Outgoing) == 0
		if !p.spare {
			p.batchDelay = r.slack(r.distance(p.Site))
		}
	}
}

// slack is how long entries may wait on their way to a voter of the nearest quorum. The rest of
// the time that it has to spare is for its sync. None has any while a witness waits to hear of that.
func (r *Replica) slack(distance time.Duration) time.Duration {
	if r.steering.countsOnWitness {
		return 0
	}
	return min(max(r.steering.quorumRoundTrip-distance, 0)*2/3, maxBatchDelay)
}
