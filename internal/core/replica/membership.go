package replica

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/wire"
)

// membership is the applied membership. It is replaced, never changed.
type membership struct {
	*wire.Membership
	// voterSites lists the sites with a vote, in rank order.
	voterSites []string
	twins      twins
}

func confState(m *wire.Membership) *raftpb.ConfState {
	return &raftpb.ConfState{Voters: m.Voters, VotersOutgoing: m.Outgoing, Learners: m.Learners, AutoLeave: new(false)}
}

// site is empty for a replica that is not a member.
func (m membership) site(replica uint64) string {
	for _, member := range m.Members {
		if member.Replica == replica {
			return member.Site
		}
	}
	return ""
}

func (m membership) votes(replica uint64) bool {
	return slices.Contains(m.Voters, replica) || slices.Contains(m.Outgoing, replica)
}

// joining reports whether a voter's change is half done. Its group still needs a majority of the
// voters before it, so it cannot yet make up for the loss of one of them.
func (m membership) joining(replica uint64) bool {
	return len(m.Outgoing) > 0 && !slices.Contains(m.Outgoing, replica)
}

// seat is the identity under which a site votes, the newer one if it has two, or zero.
func (m membership) seat(site string) uint64 {
	for _, half := range m.halves() {
		for _, replica := range half {
			if m.site(replica) == site {
				return replica
			}
		}
	}
	return 0
}

// halves returns the sets of voters that each need a majority.
func (m membership) halves() [][]uint64 {
	if len(m.Outgoing) > 0 {
		return [][]uint64{m.Voters, m.Outgoing}
	}
	return [][]uint64{m.Voters}
}

// majority reports whether the voters that count make a majority of each half.
func (m membership) majority(counts func(replica uint64, site string) bool) bool {
	for _, half := range m.halves() {
		if m.count(half, counts) <= len(half)/2 {
			return false
		}
	}
	return true
}

func (m membership) count(half []uint64, counts func(replica uint64, site string) bool) int {
	n := 0
	for _, replica := range half {
		if site, twin := m.site(replica), m.twins.other(replica); counts(replica, site) || twin != 0 && counts(twin, site) {
			n++
		}
	}
	return n
}

func (m membership) desires(site string) bool {
	return slices.Contains(m.GetDesired().GetSites(), site)
}

// names reports whether the site is, or is meant to become, a member.
func (m membership) names(site string) bool {
	return m.desires(site) || slices.ContainsFunc(m.Members, func(member *wire.Member) bool { return member.Site == site })
}

// rank orders sites by how much they are preferred as leader, lowest first.
func (m membership) rank(site string) int {
	if i := slices.Index(m.GetDesired().GetSites(), site); i >= 0 {
		return i
	}
	return len(m.GetDesired().GetSites())
}

func (r *Replica) setMembership(next *wire.Membership) {
	m := membership{Membership: next}
	for _, member := range m.Members {
		if m.votes(member.Replica) {
			m.voterSites = append(m.voterSites, member.Site)
		}
		r.addPeer(member.Site)
	}
	for _, site := range m.GetDesired().GetSites() {
		r.addPeer(site)
	}
	slices.SortFunc(m.voterSites, func(a, b string) int { return cmp.Or(m.rank(a)-m.rank(b), cmp.Compare(a, b)) })
	m.voterSites, m.twins = slices.Compact(m.voterSites), m.findTwins()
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
		if slices.Contains(present, member.Replica) {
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
	r.noteFormerVoters(old.voterSites)
	r.Hurry()
	if len(old.Outgoing) > 0 && r.leader == r.identity.Replica {
		r.Logger.Info("voters changed", "voters", r.membership.voterSites)
	}
}

func (r *Replica) noteFormerVoters(before []string) {
	chronicler, ok := r.machine.(Chronicler)
	for _, site := range before {
		if ok && !slices.Contains(r.membership.voterSites, site) {
			chronicler.VoterLeft(site)
		}
	}
}
