package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/core/replica/members"
	"example.com/kestrel/internal/wire"
)

func confState(m *wire.Membership) *raftpb.ConfState {
	return &raftpb.ConfState{Voters: m.Voters, VotersOutgoing: m.Outgoing, Learners: m.Learners, AutoLeave: new(false)}
}

func (r *Replica) setMembership(next *wire.Membership) {
	m := members.New(next)
	for _, member := range m.Members {
		r.addPeer(member.Site)
	}
	for _, site := range m.GetDesired().GetSites() {
		r.addPeer(site)
	}
	r.detector.SetVoters(m.VoterSites)
	r.membership = m
	r.learnRuns(m.Runs...)
}

func (r *Replica) applyDesiredVoters(desired *wire.DesiredVoters) {
	if desired.Epoch <= r.membership.GetDesired().GetEpoch() {
		return
	}
	next := proto.CloneOf(r.membership.Membership)
	next.Index, next.Desired = r.applied, desired
	r.setMembership(next)
}

func decodeChange(entry *raftpb.Entry) *raftpb.ConfChangeV2 {
	change := &raftpb.ConfChangeV2{}
	must(proto.Unmarshal(entry.Data, change))
	return change
}

// decodeContext returns a change's new members, and the runs that its proposer knew of.
func decodeContext(change *raftpb.ConfChangeV2) *wire.Membership {
	context := &wire.Membership{}
	must(context.UnmarshalVT(change.Context))
	return context
}

// changesVoters relies on voters changing only on the way into or out of a joint membership.
func changesVoters(change *raftpb.ConfChangeV2) bool {
	return len(change.Changes) == 0 || change.GetTransition() == raftpb.ConfChangeTransitionJointExplicit
}

// applyChange applies a change of membership.
func (r *Replica) applyChange(entry *raftpb.Entry) {
	change := decodeChange(entry)
	added := decodeContext(change)
	state := r.node.ApplyConfChange(change)

	old := r.membership
	next := &wire.Membership{
		Index: r.applied, VotersIndex: old.VotersIndex, Desired: old.Desired, Runs: added.Runs,
		Voters: state.Voters, Outgoing: state.VotersOutgoing, Learners: state.Learners,
	}
	present := slices.Concat(next.Voters, next.Outgoing, next.Learners)
	for _, member := range slices.Concat(old.Members, added.Members) {
		if i := slices.IndexFunc(next.Members, func(known *wire.Member) bool { return known.Replica == member.Replica }); i >= 0 {
			// A voter has become the witness.
			next.Members[i] = member
		} else if slices.Contains(present, member.Replica) {
			next.Members = append(next.Members, member)
		}
	}
	if !slices.Equal(old.Voters, next.Voters) || !slices.Equal(old.Outgoing, next.Outgoing) {
		next.VotersIndex = r.applied
		if leased, ok := r.machine.(Leased); ok {
			leased.VotersChanged(r.applied)
		}
	}
	r.setMembership(next)
	r.steering.changedAt = r.now
	r.noteFormerVoters(old.FullSites)
	r.Hurry()
	if len(old.Outgoing) > 0 && r.leader == r.identity.Replica {
		r.Logger.Info("voters changed", "voters", r.membership.VoterSites)
	}
}

func (r *Replica) noteFormerVoters(before []string) {
	chronicler, ok := r.machine.(Chronicler)
	for _, site := range before {
		if ok && !slices.Contains(r.membership.FullSites, site) {
			chronicler.VoterLeft(site)
		}
	}
}
