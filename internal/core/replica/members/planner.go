package members

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/kestrel/internal/core/group"
)

// Planner proposes a leader's next change of the voters.
type Planner struct {
	Set    Set
	Leader string
	// Sound reports whether a member works and may vote, and Promotable whether a learner has caught up.
	Sound      func(replica uint64, site string) bool
	Promotable func(learner uint64) bool
	// Silent reports whether no voter has heard a site for long enough to do without it.
	Silent     func(site string) bool
	SameRegion func(a, b string) bool
	// Durable reports whether a site keeps its proof through a reboot.
	Durable func(site string) bool
}

// Swap is one change of the voters.
type Swap struct {
	Voters  []uint64
	Changes []*raftpb.ConfChangeSingle
}

func (s *Swap) add(learner uint64) {
	s.Voters, s.Changes = append(s.Voters, learner), append(s.Changes, Change(raftpb.ConfChangeAddNode, learner)...)
}

func (s *Swap) remove(voter uint64) {
	s.Voters = slices.DeleteFunc(s.Voters, func(id uint64) bool { return id == voter })
	s.Changes = append(s.Changes, Change(raftpb.ConfChangeRemoveNode, voter)...)
}

// Reseat gives one site's seat to its new identity. A site fills only one of its two seats in
// a joint membership, so two at once and an absent site would leave a recovery election's winner no majority.
// The change silences the old identity, so the other voters must be a majority without it.
func (p Planner) Reseat() Swap {
	m := p.Set
	next := Swap{Voters: slices.Clone(m.Voters)}
	if !m.Majority(p.Sound) {
		return next
	}
	for _, learner := range m.Learners {
		if seat := m.Seat(m.Site(learner)); seat != 0 && p.Promotable(learner) {
			next.remove(seat)
			next.add(learner)
			break
		}
	}
	return next
}

// Moves promotes each newcomer in place of a voter that should go, and drops any surplus.
func (p Planner) Moves() Swap {
	m := p.Set
	next := Swap{Voters: slices.Clone(m.Voters)}
	// A witness goes last, so that no full voter takes the place that it has just been given.
	for _, learner := range slices.Concat(m.full(m.Learners), slices.DeleteFunc(slices.Clone(m.Learners), func(id uint64) bool { return !m.IsWitness(id) })) {
		if m.Seat(m.Site(learner)) == 0 && p.Promotable(learner) {
			p.admit(&next, learner)
		}
	}
	for len(next.Voters) > len(m.Desired.Sites) {
		next.remove(cmp.Or(m.witnessAmong(next.Voters), p.mostDispensable(next.Voters, "")))
	}
	return next
}

// admit lets a newcomer take the place of one of its own kind if it can. A witness joins only five full voters.
func (p Planner) admit(next *Swap, learner uint64) {
	m := p.Set
	witness, full := m.witnessAmong(next.Voters), m.full(next.Voters)
	leaving := cmp.Or(p.mostDispensable(full, m.Site(learner)), witness)
	if m.IsWitness(learner) {
		switch {
		case len(full) == group.WithWitness-1:
			leaving = witness
		case len(full) != group.WithWitness || leaving == 0:
			return
		}
	}
	if leaving != 0 {
		next.remove(leaving)
	}
	next.add(learner)
}

// Bench takes the vote from one silent voter of five when only three are left. It comes back as a
// learner when it is heard again. Four still commit with three, which are in two regions at least. But
// two of four with proof meet every majority, so the group now outlives a reboot of the third, with nothing copied.
//
// The price is that two of the three can then stop the group, even if both silent sites return. No rule avoids both
// risks, so it is paid only if a reboot would cost one of the three its proof.
func (p Planner) Bench() Swap {
	m := p.Set
	next := Swap{Voters: slices.Clone(m.Voters)}
	silent := slices.DeleteFunc(slices.Clone(m.VoterSites), func(site string) bool { return !p.Silent(site) })
	fragile := slices.ContainsFunc(m.VoterSites, func(site string) bool { return !p.Silent(site) && !p.Durable(site) })
	if len(m.Voters) == 5 && len(silent) == 2 && fragile {
		next.remove(m.Seat(silent[1]))
	}
	return next
}

// Prudent reports whether a swap leaves a sound majority, and one that outlives any region if both
// the present and the desired voters do. Four voters on the way between three and five would not.
func (p Planner) Prudent(next Swap) bool {
	m := p.Set
	if len(next.Changes) == 0 || m.Count(next.Voters, p.Sound) <= len(next.Voters)/2 {
		return false
	}
	soundSites := func(voters []uint64) (sites []string) {
		for _, voter := range voters {
			if site := m.Site(voter); p.Sound(voter, site) {
				sites = append(sites, site)
			}
		}
		return sites
	}
	return !p.outliveRegions(soundSites(m.Voters), len(m.Voters)) || !p.outliveRegions(m.Desired.Sites, len(m.Desired.Sites)) ||
		p.outliveRegions(soundSites(next.Voters), len(next.Voters))
}

// outliveRegions reports whether the sites are a majority of that many voters without any one region.
func (p Planner) outliveRegions(sites []string, voters int) bool {
	return !slices.ContainsFunc(sites, func(lost string) bool {
		left := slices.DeleteFunc(slices.Clone(sites), func(site string) bool { return p.SameRegion(site, lost) })
		return len(left) <= voters/2
	})
}

// mostDispensable picks a voter that is not desired: one of the newcomer's region if there is one, so that
// no region gains a vote on the way, and otherwise one that is not sound.
func (p Planner) mostDispensable(voters []uint64, newcomer string) uint64 {
	best, bestScore := uint64(0), -1
	for _, voter := range voters {
		site := p.Set.Site(voter)
		if p.Set.Desires(site) {
			continue
		}
		score := 0
		for _, reason := range []bool{p.SameRegion(site, newcomer), !p.Sound(voter, site), site != p.Leader} {
			score *= 2
			if reason {
				score++
			}
		}
		if score > bestScore {
			best, bestScore = voter, score
		}
	}
	return best
}

// Change is one step of a change of members.
func Change(kind raftpb.ConfChangeType, replica uint64) []*raftpb.ConfChangeSingle {
	return []*raftpb.ConfChangeSingle{{Type: &kind, NodeId: &replica}}
}
