package replica

import (
	"encoding/binary"
	"time"

	"go.etcd.io/raft/v3"

	"example.com/kestrel/internal/core/replica/detector"
	"example.com/kestrel/internal/core/replica/replication"
	"example.com/kestrel/internal/core/replica/serving"
	"example.com/kestrel/internal/wire"
)

// served is the replica as its [serving.Server] sees it.
type served struct{ *Replica }

func (r served) HasLeader() bool { return r.hasLeader() }

// Leaving reports whether those who wait here for news should go elsewhere: the replica is leaving
// its group, is behind it, or is cut off from it.
func (r served) Leaving() bool {
	return r.resigned || r.Witness() || r.odd() || !r.seated() || r.detector.Stalled() || r.detector.Behind() || r.cutOff() || r.standsAside()
}

// cutOff reports whether the replica has had no leader and no majority for longer than an election takes.
func (r *Replica) cutOff() bool {
	return !r.led() && !r.inTouch() && r.detector.SinceLed() > 2*detector.SuspectAfter+r.detector.OwnDelay()
}

func (r served) Backlog(site string) int { return r.Network.Backlog(site, PathRequest) }

func (r served) Reply(c serving.Caller, outcome wire.Reply_Outcome, body []byte) {
	r.reply(c, outcome, body)
}

func (r served) Push(c serving.Caller, page, next []byte) {
	reply := r.newReply(c, wire.Reply_OK, page)
	reply.Next = next
	if r.Bursting() {
		reply.FirstCredit = r.firstCredit(r.heirNodes())
	}
	reply.CopyAll = r.footprint.live > copyAllAboveBytes
	r.Network.Reply(c.Site, PathRequest, reply)
}

func (r served) Settle(c serving.Caller) {
	reply := r.newReply(c, wire.Reply_OK, nil)
	if c.Origin == "" && r.sameRegion(c.Site, r.Site) {
		reply.Survivors = r.survivors
	}
	r.Network.Reply(c.Site, PathRequest, reply)
}

// Serves reports whether sessions of other sites wait here for their grants.
func (r *Replica) Serves() bool {
	for c := range r.server.Subscribers {
		if c.Site != r.Site {
			return true
		}
	}
	return false
}

// WakeQueries asks the machine again for those that wait on a topic, whose news no command has brought.
func (r *Replica) WakeQueries(topic string) { r.server.Wake(topic) }

// onQuery tells the leader at once of the first query that wants each commit without delay.
func (r *Replica) onQuery(c serving.Caller, request *wire.Request) {
	if request.Stale && request.Eager && !r.server.Eager() {
		if leader := r.peer(r.Leader()); leader != nil {
			leader.heartbeatDue = true
		}
	}
	r.server.Query(c, request)
}

// readsMayRide reports whether reads wait that a round of writes would confirm about as soon as Raft.
func (r *Replica) readsMayRide() bool {
	since, some := r.server.Unasked()
	return some && r.role == raft.StateLeader && r.proposals.bytes < replication.BatchBytes && r.now-r.nextSlot(since) < 2*batchWindow
}

// confirmReadsBy lets the reads that wait share a proposal's round, and so cost no messages of their
// own. Whatever was committed before they began comes before it in the log.
func (r *Replica) confirmReadsBy(p *proposal) {
	if !r.readsMayRide() {
		return
	}
	r.proposals.confirmedAt = r.now
	confirm, done := r.server.Ride(), p.done
	p.done = func(outcome wire.Reply_Outcome, answer []byte) {
		if outcome == wire.Reply_OK {
			confirm(r.applied)
		}
		done(outcome, answer)
	}
}

// issueReads asks Raft to confirm the reads that no round of writes will, and returns when to look again.
func (r *Replica) issueReads() time.Duration {
	// Raft answers for a lone voter at once, even before it knows what its last run committed.
	if !r.server.NeedsIndex() || !r.hasLeader() || r.appliedTerm < r.identity.Term {
		return never
	}
	if due := r.nextSlot(r.proposals.confirmedAt); r.now < due {
		return due
	}
	// A leader with writes in flight is likely to start another round soon.
	if due := r.GathersUntil(); r.now < due && len(r.proposals.pending) > 1 && r.readsMayRide() {
		return due
	}
	r.proposals.confirmedAt = r.now
	r.node.ReadIndex(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, r.origin), r.server.AskIndex()))
	return never
}

func (r *Replica) onReadIndex(state raft.ReadState) {
	if len(state.RequestCtx) == 16 && binary.BigEndian.Uint64(state.RequestCtx) == r.origin {
		r.server.Confirm(binary.BigEndian.Uint64(state.RequestCtx[8:]), state.Index)
	}
}
