package replica

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/kestrel/internal/core/replica/raftlog"
	"example.com/kestrel/internal/wire"
)

const (
	// Entries that are being held leave once there are this many bytes of them.
	maxHeldBytes = 256 << 10
	// A datagram holds at most this many of Raft's small messages.
	maxRaftPerDatagram = 8
)

// outbox is what waits to be sent to one peer.
type outbox struct {
	// small travels in datagrams, so that votes and Raft's heartbeats never queue behind entries.
	small []*raftpb.Message
	// stream travels in order on the log's connection.
	stream      []*raftpb.Message
	streamBytes int
	// heldSince is when the stream last stopped being empty, and entriesSince when it got entries.
	heldSince, entriesSince time.Duration
	// urgent is set when the stream holds something other than routine replication.
	urgent bool
	// waitsUntil is set while the peer forwards proposals, whose callers wait for it to apply them.
	waitsUntil time.Duration
	// hold is how long the peer's entries may wait.
	hold time.Duration
	// answersIn is about the least time in which the peer has lately saved an append, or zero. The
	// append that is being timed ends at index timed.
	answersIn, timedAt time.Duration
	timed              uint64
	unanswered         unanswered

	heartbeatDue             bool
	heartbeatAt, announcedAt time.Duration
}

// Hurry sends the followers what is being held back, for the sake of clients that wait on them.
func (r *Replica) Hurry() {
	for _, p := range r.peers {
		p.urgent = len(p.stream) > 0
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
	if p == nil {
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
	}
	if p.supersede(message); len(p.stream) == 0 {
		p.heldSince = r.now
	}
	if p.streamBytes == 0 {
		p.entriesSince = r.now
	}
	p.streamBytes += entryBytes(message)
	waits := p.streamBytes >= maxHeldBytes && (r.paces(p) || r.backedUp(p))
	p.urgent = p.urgent || message.GetType() != raftpb.MsgApp
	if n := len(p.stream); n == 0 || waits || !merge(p.stream[n-1], message) {
		p.stream = append(p.stream, message)
	}
	if p.streamBytes >= maxHeldBytes && !waits {
		if r.sendBacklog(p); len(p.stream) > 0 && !r.backedUp(p) {
			r.sendStream(p)
		}
	}
}

// merge folds a message into the one before it where one can stand for both.
func merge(first, second *raftpb.Message) bool {
	if first.GetType() != second.GetType() || first.GetTerm() != second.GetTerm() ||
		first.GetTo() != second.GetTo() || first.GetFrom() != second.GetFrom() {
		return false
	}
	switch first.GetType() {
	case raftpb.MsgApp:
		if first.GetIndex()+uint64(len(first.Entries)) != second.GetIndex() {
			return false
		}
		// The slice belongs to Raft's log, so appending must copy it.
		first.Entries = append(first.Entries[:len(first.Entries):len(first.Entries)], second.Entries...)
		first.Commit = second.Commit
		return true
	case raftpb.MsgAppResp:
		if first.GetReject() || second.GetReject() {
			return false
		}
		first.Index = new(max(first.GetIndex(), second.GetIndex()))
		return true
	}
	return false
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
		if p.wanted != nil {
			r.onChunkRequest(p.Site, p.wanted)
		}
		if r.paces(p) {
			next = min(next, r.sendPaced(p))
			continue
		}
		if r.sendBacklog(p); len(p.stream) == 0 {
			continue
		}
		switch due := r.streamDue(p); {
		case due > r.now && p.streamBytes < maxHeldBytes:
			next = min(next, due)
		case r.backedUp(p):
			next = min(next, r.awaitLink(p))
		default:
			r.sendStream(p)
		}
	}
	return next
}

func (r *Replica) streamDue(p *peer) time.Duration {
	switch {
	case p.urgent, r.role != raft.StateLeader, r.appliedTerm < r.identity.Term, r.now < p.waitsUntil, p.Heartbeat.Eager:
		return r.now
	case r.now < r.hold.until:
		// A follower counts the hold from when it gets the entry.
		return r.now
	case p.streamBytes == 0:
		return r.nextBeat(p.heldSince+commitDelay, r.beatPeriod())
	case p.stream[0].GetIndex() >= r.applied:
		// If the quorum's answer is overdue, one of its voters may have died, and this one is needed.
		return r.withLastBeat(p.entriesSince, p.entriesSince+min(p.hold, r.steering.quorumRoundTrip+batchWindow))
	}
	return r.withLastBeat(p.entriesSince, p.entriesSince+p.hold)
}

// planHolds works out how long each voter's entries can wait without delaying their commit.
func (r *Replica) planHolds() {
	var voters []*peer
	for _, site := range r.membership.VoterSites {
		if p := r.peer(site); p != nil && r.sound(r.membership.Seat(site), site) && r.caughtUp(p.Heartbeat.Replica) {
			voters = append(voters, p)
		}
	}
	slices.SortStableFunc(voters, func(a, b *peer) int { return cmp.Compare(r.distance(a.Site), r.distance(b.Site)) })
	needed := len(r.membership.VoterSites) / 2
	// No commit should depend on a voter that may be switched off. It still gets its entries in time to help.
	if staying := slices.DeleteFunc(slices.Clone(voters), func(p *peer) bool { return r.Drained(p.Site) }); len(staying) >= needed {
		voters = staying
	}
	r.planCarriage(voters)
	r.steering.quorumRoundTrip = 0
	if needed > 0 && len(voters) >= needed && len(r.membership.Outgoing) == 0 {
		// Sites may be nearer than the topology says, as on one machine. Nothing should wait for that.
		decider := voters[needed-1]
		r.steering.quorumRoundTrip = min(r.distance(decider.Site), cmp.Or(decider.answersIn, never))
	}
	r.planCatchUp(len(voters) >= needed && len(r.membership.Outgoing) == 0)
	for _, p := range r.peers {
		p.hold = maxHold
		if place := slices.Index(voters, p); place < needed || len(r.membership.Outgoing) > 0 {
			p.hold = r.slack(r.distance(p.Site))
		}
	}
}

// slack is how long entries may wait on their way to a voter of the nearest quorum. The rest of
// the time that it has to spare is for its sync.
func (r *Replica) slack(distance time.Duration) time.Duration {
	return min(max(r.steering.quorumRoundTrip-distance, 0)*2/3, maxHold)
}

// timeAnswer takes a follower's answer to an append.
func (o *outbox) timeAnswer(now time.Duration, answer *raftpb.Message) {
	switch {
	case answer.GetReject():
		o.timed = 0
	case o.timed != 0 && answer.GetIndex() >= o.timed:
		took := max(now-o.timedAt, time.Microsecond)
		o.answersIn, o.timed = min(took, cmp.Or(o.answersIn+o.answersIn/8, took)), 0
	}
}

func (r *Replica) sendStream(p *peer) {
	r.trimRepeat(p)
	if last := p.stream[len(p.stream)-1]; len(last.Entries) > 0 && p.timed == 0 {
		p.timed, p.timedAt = last.GetIndex()+uint64(len(last.Entries)), r.now
	}
	if messages := raftlog.MessagesToWire(p.stream); r.abridge(p, messages) || !r.consign(p, messages) {
		envelope := &wire.Envelope{Raft: messages, Unordered: p.consigned != 0}
		if r.awaitsSeat(p) {
			// The append is for an identity that the peer takes only on a heartbeat, which must not come later.
			envelope.Heartbeat = r.heartbeatFor(p)
		}
		r.send(p.Site, PathLog, envelope)
	}
	clear(p.stream)
	p.stream, p.streamBytes, p.urgent = p.stream[:0], 0, false
}
