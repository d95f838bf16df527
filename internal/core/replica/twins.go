package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// twins are the old and the new identity of a site whose seat a joint membership passes from one
// to the other. Only one of them runs, so the loss of a minority of the other voters would leave the
// other's half without a majority. The one that runs therefore answers for both.
//
// That needs nothing of the old identity's memory. It was gone before the change was proposed, so the
// other voters committed the change without it, and whoever counts twins has applied the change. Every
// majority that the old identity ever joined holds one of those voters, so all that it helped to decide is
// in the log before the change. A recovery election may bring either identity back, under its own rules.
type twins [2]uint64

func (m membership) findTwins() twins {
	only := func(in, notIn []uint64) []uint64 {
		return slices.DeleteFunc(slices.Clone(in), func(replica uint64) bool { return slices.Contains(notIn, replica) })
	}
	leaving, joining := only(m.Outgoing, m.Voters), only(m.Voters, m.Outgoing)
	if len(leaving) != 1 || len(joining) != 1 || m.site(leaving[0]) != m.site(joining[0]) {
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

// becomeTwin takes the new identity, where a recovery election had brought back the old one. The end of the joint
// membership would otherwise cost the site its vote, and perhaps the group its majority. The disk, with its vote and pledge, stays.
func (r *Replica) becomeTwin() {
	if t := r.membership.twins; t[0] == r.identity.Replica && r.atRest() && t == r.membership.twins {
		r.identity.Replica = t[1]
		r.startRaft(r.identity.Term)
		r.append(LogWrite{}, nil)
	}
}

// awaitsTwin reports whether the joint membership must last until a working site has taken its new identity.
func (r *Replica) awaitsTwin() bool {
	old := r.membership.twins[0]
	return old != 0 && r.sound(old, r.membership.site(old))
}
