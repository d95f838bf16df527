package members

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// Twins are the old and the new identity of a site whose seat a joint membership passes from one
// to the other. Only one of them runs, so the loss of a minority of the other voters would leave the
// other's half without a majority. The one that runs therefore answers for both.
//
// That needs nothing of the old identity's memory. It was gone before the change was proposed, so the
// other voters committed the change without it, and whoever counts twins has applied the change. Every
// majority that the old identity ever joined holds one of those voters, so all that it helped to decide is
// in the log before the change. A recovery election may bring either identity back, under its own rules.
type Twins [2]uint64

func (m Set) findTwins() Twins {
	only := func(in, notIn []uint64) []uint64 {
		return slices.DeleteFunc(slices.Clone(in), func(replica uint64) bool { return slices.Contains(notIn, replica) })
	}
	leaving, joining := only(m.Outgoing, m.Voters), only(m.Voters, m.Outgoing)
	if len(leaving) != 1 || len(joining) != 1 || m.Site(leaving[0]) != m.Site(joining[0]) {
		return Twins{}
	}
	return Twins{leaving[0], joining[0]}
}

// other is zero for a replica that has no twin.
func (t Twins) other(replica uint64) uint64 {
	if i := slices.Index(t[:], replica); i >= 0 {
		return t[1-i]
	}
	return 0
}

// Echo returns an assent as the sender's twin would give it, or nil.
func (t Twins) Echo(message *raftpb.Message) *raftpb.Message {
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
