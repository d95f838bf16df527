package replica

import (
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/raft/v3"

	"example.com/kestrel/internal/core/replica/members"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

const (
	// MaxCommandBytes is the largest command that a group takes.
	MaxCommandBytes = 6 << 20
	// A read's answer of this size travels apart, so that no grant or write's result waits behind it.
	bulkAnswerBytes = 256 << 10
)

// caller is where the answer to a request goes.
type caller struct {
	// origin is the site for which this one is a proxy, if any.
	site, origin     string
	id, membersIndex uint64
	// These are echoed.
	sequence, progress uint64
	path               Path
}

func (r *Replica) onRequest(from string, request *wire.Request) {
	c := caller{
		site: from, origin: strings.Clone(request.Origin), id: request.Id, membersIndex: request.MembersIndex,
		sequence: request.Sequence, progress: request.Progress, path: PathRequest,
	}
	switch {
	case request.Subscribe:
		r.onSubscribe(c, request)
	case request.Command == nil && request.Query == nil && request.Desired == nil && request.Snapshot == nil:
		if r.noteAsker(c); request.Vouch {
			r.vouch()
		}
		reply := r.newReply(c, wire.Reply_OK, nil)
		reply.Status = r.Status()
		r.Network.Reply(from, c.path, reply)
	case request.Snapshot != nil && request.Stale && r.hasState():
		c.path = PathBulk
		r.onSnapshotRequest(c, request.Snapshot, true)
	case !r.seated() || r.detector.Stalled() || r.detector.Behind() || r.resigned && r.role != raft.StateLeader && r.hasLeader():
		r.reply(c, wire.Reply_UNAVAILABLE, nil)
	case !request.Stale && r.CutFromLeader():
		r.reply(c, wire.Reply_UNAVAILABLE, nil)
	case len(request.Command) > MaxCommandBytes:
		r.reply(c, wire.Reply_INVALID, fmt.Appendf(nil, "command is %d bytes; the limit is %d", len(request.Command), MaxCommandBytes))
	case request.Desired != nil && !validDesiredVoters(request.Desired.Sites):
		r.reply(c, wire.Reply_INVALID, fmt.Appendf(nil, "a group has 1 to %d voters, each on its own site", members.MaxVoters))
	case request.Snapshot != nil:
		c.path = PathBulk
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
func (r *Replica) onSnapshotRequest(c caller, request *wire.SnapshotRequest, salvage bool) {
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
		r.read(c, afterCheckpoint)
	}
}

func (r *Replica) newReply(c caller, outcome wire.Reply_Outcome, body []byte) *wire.Reply {
	reply := &wire.Reply{
		Id: c.id, Group: uint64(r.Group), Outcome: outcome, Body: body,
		Leader: r.named(), Term: r.identity.Term, Applied: r.applied, MembersIndex: r.membership.Index,
		Origin: c.origin, Sequence: c.sequence, Progress: c.progress, Starved: r.LeaderStarved() || r.Starved && r.role == raft.StateLeader,
	}
	r.noteHold(reply)
	if c.sequence != 0 {
		r.describeBeat(reply)
	}
	r.streams.Describe(reply, r.credit())
	if c.membersIndex < r.membership.Index {
		reply.Voters = r.membership.VoterSites
	}
	return reply
}

func (r *Replica) reply(c caller, outcome wire.Reply_Outcome, body []byte) {
	if r.turns.spent += len(body); outcome == wire.Reply_UNAVAILABLE {
		r.noteAsker(c)
	}
	if c.sequence == 0 && len(body) >= bulkAnswerBytes {
		c.path = PathBulk
	} else if len(body) >= bulkAnswerBytes {
		r.steering.crossingUntil = r.now + limits.RequestTimeout
	}
	r.Network.Reply(c.site, c.path, r.newReply(c, outcome, body))
}
