package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// twins are the old and the new identity of a site whose seat a joint membership passes from one
// to the other, among an even number of voters. Only one of them runs, so the loss of another voter
// would leave the other's half without a majority. The one that runs therefore answers for both.
//
// That needs nothing of the site's disk. A majority of an even number of voters holds a majority of
// the other voters, and so meets every other such majority without this site. Among an odd number
// it would not.
type twins [2]uint64

func (m membership) findTwins() twins {
	only := func(in, notIn []uint64) []uint64 {
		return slices.DeleteFunc(slices.Clone(in), func(replica uint64) bool { return slices.Contains(notIn, replica) })
	}
	leaving, joining := only(m.Outgoing, m.Voters), only(m.Voters, m.Outgoing)
	if len(m.Voters)%2 != 0 || len(leaving) != 1 || len(joining) != 1 || m.site(leaving[0]) != m.site(joining[0]) {
		return twins{}
	}
	return twins{leaving[0], joining[0]}
}

// other is zero for a replica that has no twin.
func (t twins) other(replica uint64) uint64 {
	if i := slices.Index(t[:], replica); i >= 0 {
		return t[1-i]
	}
	return 0
}

// echo returns an assent as the sender's twin would give it, or nil.
func (t twins) echo(message *raftpb.Message) *raftpb.Message {
	twin := t.other(message.GetFrom())
	if twin == 0 || message.GetReject() {
		return nil
	}
	switch message.GetType() {
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp, raftpb.MsgVoteResp, raftpb.MsgPreVoteResp:
		return &raftpb.Message{Type: message.Type, From: &twin, To: message.To, Term: message.Term, Index: message.Index, Context: message.Context}
	}
	return nil
}
