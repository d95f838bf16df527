package replica

import (
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/raft/v3"

	"example.com/kestrel/internal/core/replica/members"
	"example.com/kestrel/internal/core/replica/serving"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

const (
	// MaxCommandBytes is the largest command that a group takes.
	MaxCommandBytes = 6 << 20
	// A read's answer of this size travels apart, so that no grant or write's result waits behind it.
	bulkAnswerBytes = 256 << 10
)

func (r *Replica) onRequest(from string, request *wire.Request) {
	c := serving.Caller{
		Site: from, Origin: strings.Clone(request.Origin), ID: request.Id, MembersIndex: request.MembersIndex,
		Sequence: request.Sequence, Progress: request.Progress,
	}
	switch {
	case request.Subscribe:
		r.server.Subscribe(c, request)
	case request.Command == nil && request.Query == nil && request.Desired == nil && request.Snapshot == nil:
		r.knownFence = max(r.knownFence, request.KnownFence)
		if r.noteAsker(c); request.Vouch {
			r.vouch(request.ForceVouch)
		}
		reply := r.newReply(c, wire.Reply_OK, nil)
		reply.Status = r.Status()
		r.Network.Reply(from, PathRequest, reply)
	case r.Witness():
		r.reply(c, wire.Reply_UNAVAILABLE, nil)
	case request.Snapshot != nil && request.Stale && r.hasState():
		c.Bulk = true
		r.onSnapshotRequest(c, request.Snapshot, true)
	case !r.seated() || r.detector.Stalled() || r.detector.Behind() || r.resigned && r.role != raft.StateLeader && r.hasLeader():
		r.reply(c, wire.Reply_UNAVAILABLE, nil)
	case r.odd(), r.passedOver(), !request.Stale && r.CutFromLeader():
		r.reply(c, wire.Reply_UNAVAILABLE, nil)
	case len(request.Command) > MaxCommandBytes:
		r.reply(c, wire.Reply_INVALID, fmt.Appendf(nil, "command is %d bytes; the limit is %d", len(request.Command), MaxCommandBytes))
	case request.Desired != nil && !validDesiredVoters(request.Desired.Sites):
		r.reply(c, wire.Reply_INVALID, fmt.Appendf(nil, "a group has 1 to %d voters, each on its own site", members.MaxVoters))
	case request.Snapshot != nil:
		c.Bulk = true
		r.onSnapshotRequest(c, request.Snapshot, false)
	case request.Query != nil:
		r.onQuery(c, request)
	case r.tooBusyFor(len(request.Command)):
		r.reply(c, wire.Reply_BUSY, nil)
	case request.Sequence != 0:
		r.onFrame(c, request)
	default:
		r.countWriter(from, request.Command)
		r.submit(&wire.Proposal{Command: request.Command, Desired: request.Desired}, func(outcome wire.Reply_Outcome, answer []byte) {
			r.reply(c, outcome, answer)
		})
	}
}

func validDesiredVoters(sites []string) bool {
	distinct := slices.Compact(slices.Sorted(slices.Values(sites)))
	return len(sites) > 0 && len(sites) <= members.MaxVoters && len(distinct) == len(sites) && distinct[0] != ""
}

// onSnapshotRequest serves a backup. A new view holds every command answered before the request,
// or for a salvage whatever this replica's log holds.
func (r *Replica) onSnapshotRequest(c serving.Caller, request *wire.SnapshotRequest, salvage bool) {
	answer := func() {
		chunk := r.readChunk("", request, salvage)
		if chunk == nil {
			r.reply(c, wire.Reply_UNAVAILABLE, nil)
			return
		}
		body := wire.Encode(chunk)
		r.reply(c, wire.Reply_OK, body)
	}
	afterCheckpoint := func() { r.table.waiting = append(r.table.waiting, answer) }
	switch {
	case request.View != 0:
		answer()
	case salvage:
		afterCheckpoint()
	default:
		r.server.Read(c, afterCheckpoint)
	}
}

func (r *Replica) newReply(c serving.Caller, outcome wire.Reply_Outcome, body []byte) *wire.Reply {
	reply := &wire.Reply{
		Id: c.ID, Group: uint64(r.Group), Outcome: outcome, Body: body,
		Leader: r.named(), Term: r.identity.Term, Applied: r.applied, MembersIndex: r.membership.Index,
		Origin: c.Origin, Sequence: c.Sequence, Progress: c.Progress, Starved: r.LeaderStarved() || r.Starved && r.role == raft.StateLeader,
	}
	reply.FirstCredit = c.FirstCredit
	r.noteEmbargo(reply)
	if c.Sequence != 0 {
		r.describeBeat(reply)
		reply.PassedOver = r.passing.held
	} else if outcome == wire.Reply_UNAVAILABLE && r.standsAside() {
		reply.PassedOver = r.Site
	}
	r.streams.Describe(reply, r.credit())
	if c.MembersIndex < r.membership.Index {
		reply.Voters = r.membership.FullSites
	}
	return reply
}

func (r *Replica) reply(c serving.Caller, outcome wire.Reply_Outcome, body []byte) {
	r.server.Spend(len(body))
	if outcome == wire.Reply_UNAVAILABLE {
		r.noteAsker(c)
	}
	if c.Sequence == 0 && len(body) >= bulkAnswerBytes {
		c.Bulk = true
	} else if len(body) >= bulkAnswerBytes {
		r.steering.crossingUntil = r.now + limits.RequestTimeout
	}
	path := PathRequest
	if c.Bulk {
		path = PathBulk
	}
	r.Network.Reply(c.Site, path, r.newReply(c, outcome, body))
}
