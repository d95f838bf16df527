package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"example.com/kestrel/internal/wire"
)

// swap is one change of the voters.
type swap struct {
	voters  []uint64
	changes []*raftpb.ConfChangeSingle
}

func (s *swap) add(learner uint64) {
	s.voters, s.changes = append(s.voters, learner), append(s.changes, change(raftpb.ConfChangeAddNode, learner)...)
}

func (s *swap) remove(voter uint64) {
	s.voters = slices.DeleteFunc(s.voters, func(id uint64) bool { return id == voter })
	s.changes = append(s.changes, change(raftpb.ConfChangeRemoveNode, voter)...)
}

// swapVoters promotes learners that have caught up. A site that takes its own place keeps every
// working majority whole, so that goes first and alone. Only among an even number of voters
// does it call them: a recovery election of three could commit the change and then have no majority.
func (r *Replica) swapVoters(called uint64) {
	next := r.planReseat()
	reseats := r.prudent(next)
	if !reseats {
		next = r.planMoves()
	}
	if !r.prudent(next) {
		next = r.planBench()
	}
	switch {
	case !r.prudent(next):
	case !slices.Contains(next.voters, r.identity.Replica) && r.handOver(0, r.membership.Desires):
	case !reseats && !r.callVoters(next.voters, called):
	case reseats && len(next.voters)%2 == 0 && !r.callVoters(r.membership.Voters, called):
	default:
		r.steering.joined = true
		r.proposeChange(raftpb.ConfChangeTransitionJointExplicit, next.changes, &wire.Membership{Runs: r.newcomers(next)})
	}
}

// newcomers returns the runs that a swap names. The leader too learns them only from the entry, since Raft may drop the proposal.
func (r *Replica) newcomers(next swap) (runs []*wire.Run) {
	for _, voter := range next.voters {
		if !r.membership.Votes(voter) {
			runs = append(runs, r.peer(r.membership.Site(voter)).run)
		}
	}
	return runs
}

func (r *Replica) promotable(learner uint64) bool {
	return r.caughtUp(learner) && r.peer(r.membership.Site(learner)).Heartbeat.MembersIndex >= r.membership.Index
}

// planReseat gives one site's seat to its new identity. A site fills only one of its two seats in
// a joint membership, so two at once and an absent site would leave a recovery election's winner no majority.
// The change silences the old identity, so the other voters must be a majority without it.
func (r *Replica) planReseat() swap {
	m := r.membership
	next := swap{voters: slices.Clone(m.Voters)}
	if !r.inTouch() {
		return next
	}
	for _, learner := range m.Learners {
		if seat := m.Seat(m.Site(learner)); seat != 0 && r.promotable(learner) {
			next.remove(seat)
			next.add(learner)
			break
		}
	}
	return next
}

// planMoves promotes each newcomer in place of a voter that should go, and drops any surplus.
func (r *Replica) planMoves() swap {
	m := r.membership
	next := swap{voters: slices.Clone(m.Voters)}
	for _, learner := range m.Learners {
		if site := m.Site(learner); m.Seat(site) == 0 && r.promotable(learner) {
			if leaving := r.mostDispensable(next.voters, site); leaving != 0 {
				next.remove(leaving)
			}
			next.add(learner)
		}
	}
	for len(next.voters) > len(m.Desired.Sites) {
		next.remove(r.mostDispensable(next.voters, ""))
	}
	return next
}

// planBench takes the vote from one silent voter of five when only three are left. It comes back as a
// learner when it is heard again. Four still commit with three, which are in two regions at least. But
// two of four with proof meet every majority, so the group now outlives a reboot of the third, with nothing copied.
func (r *Replica) planBench() swap {
	m := r.membership
	next := swap{voters: slices.Clone(m.Voters)}
	silent := slices.DeleteFunc(slices.Clone(m.VoterSites), func(site string) bool {
		p := r.peer(site)
		return p == nil || p.SilentFor() < benchAfter || p.Heard() || p.BeyondLink()
	})
	if len(m.Voters) == 5 && len(silent) == 2 {
		next.remove(m.Seat(silent[1]))
	}
	return next
}

// Indispensable lists the sound voters if the group has lost so many that it needs them all, and otherwise none.
func (r *Replica) Indispensable() []string {
	voters := r.membership.VoterSites
	sound := slices.DeleteFunc(slices.Clone(voters), func(site string) bool { return !r.sound(r.membership.Seat(site), site) })
	if len(sound) == len(voters) || len(sound) > len(voters)/2+1 {
		return nil
	}
	return sound
}

// prudent reports whether a swap leaves a sound majority, and one that outlives any region if both
// the present and the desired voters do. Four voters on the way between three and five would not.
func (r *Replica) prudent(next swap) bool {
	m := r.membership
	if len(next.changes) == 0 || m.Count(next.voters, r.sound) <= len(next.voters)/2 {
		return false
	}
	soundSites := func(voters []uint64) (sites []string) {
		for _, voter := range voters {
			if site := m.Site(voter); r.sound(voter, site) {
				sites = append(sites, site)
			}
		}
		return sites
	}
	return !r.outliveRegions(soundSites(m.Voters), len(m.Voters)) || !r.outliveRegions(m.Desired.Sites, len(m.Desired.Sites)) ||
		r.outliveRegions(soundSites(next.voters), len(next.voters))
}

// outliveRegions reports whether the sites are a majority of that many voters without any one region.
func (r *Replica) outliveRegions(sites []string, voters int) bool {
	return !slices.ContainsFunc(sites, func(lost string) bool {
		left := slices.DeleteFunc(slices.Clone(sites), func(site string) bool { return r.sameRegion(site, lost) })
		return len(left) <= voters/2
	})
}

// callVoters appends an empty entry, and from then on reports whether a majority of the voters has
// it. The old voters alone commit a change and cannot take it back, so the new ones must be known
// to answer now. Heartbeats do not show that: a site that wakes deaf reads old ones, and says that it hears.
func (r *Replica) callVoters(voters []uint64, called uint64) bool {
	if called == 0 {
		if r.node.Propose(nil) == nil {
			r.drain()
			r.steering.called = r.appended
			r.Hurry()
		}
		return false
	}
	r.steering.called = called
	answered := 0
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if slices.Contains(voters, id) && progress.Match >= called {
			answered++
		}
	})
	return answered > len(voters)/2
}

// mostDispensable picks a voter that is not desired: one of the newcomer's region if there is one, so that
// no region gains a vote on the way, and otherwise one that is not sound.
func (r *Replica) mostDispensable(voters []uint64, newcomer string) uint64 {
	best, bestScore := uint64(0), -1
	for _, voter := range voters {
		site := r.membership.Site(voter)
		if r.membership.Desires(site) {
			continue
		}
		score := 0
		for _, reason := range []bool{r.sameRegion(site, newcomer), !r.sound(voter, site), site != r.Site} {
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
