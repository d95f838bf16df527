package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"example.com/kestrel/internal/core/replica/members"
	"example.com/kestrel/internal/wire"
)

// swapVoters promotes learners that have caught up. A site that takes its own place keeps every
// working majority whole, so that goes first and alone. Only among an even number of voters
// does it call them: a recovery election of three could commit the change and then have no majority.
// To bench the witness needs no call either, since whoever commits that is a majority of the five.
func (r *Replica) swapVoters(called uint64) {
	plan := members.Planner{
		Set: r.membership, Leader: r.Site, Sound: r.sound, Promotable: r.promotable, Silent: r.givenUp, SameRegion: r.sameRegion,
		Durable: r.durable,
	}
	next := plan.Reseat()
	reseats := plan.Prudent(next)
	if !reseats {
		next = plan.Moves()
	}
	if !plan.Prudent(next) {
		next = plan.Bench()
	}
	benchesWitness := !plan.Prudent(next)
	if benchesWitness {
		next = plan.BenchWitness()
	}
	switch {
	case !plan.Prudent(next):
	case !slices.Contains(next.Voters, r.identity.Replica) && r.handOver(0, r.membership.Desires):
	case !reseats && !benchesWitness && !r.callVoters(next.Voters, called):
	case reseats && len(next.Voters)%2 == 0 && !r.callVoters(r.membership.Voters, called):
	default:
		r.steering.joined = true
		r.proposeChange(raftpb.ConfChangeTransitionJointExplicit, next.Changes, &wire.Membership{Runs: r.newcomers(next)})
	}
}

// newcomers returns the runs that a swap names. The leader too learns them only from the entry, since Raft may drop the proposal.
func (r *Replica) newcomers(next members.Swap) (runs []*wire.Run) {
	for _, voter := range next.Voters {
		if !r.membership.Votes(voter) {
			runs = append(runs, r.peer(r.membership.Site(voter)).run)
		}
	}
	return runs
}

func (r *Replica) promotable(learner uint64) bool {
	p := r.peer(r.membership.Site(learner))
	return r.caughtUp(learner) && p.Heartbeat.MembersIndex >= r.membership.Index
}

// givenUp reports whether a voter has been silent for long enough to do without it.
func (r *Replica) givenUp(site string) bool {
	p := r.peer(site)
	if p == nil {
		return false
	}
	return p.SilentFor() >= benchAfter && !p.Heard() && !p.BeyondLink()
}

func (r *Replica) durable(site string) bool {
	if p := r.peer(site); p != nil {
		return p.Heartbeat.DurableMark
	}
	return r.DurableMark
}

// Indispensable lists the sound voters if the group has lost so many that it needs them all, and otherwise none.
func (r *Replica) Indispensable() []string {
	voters := r.membership.VoterSites
	sound := slices.DeleteFunc(slices.Clone(voters), func(site string) bool { return !r.surelySound(r.membership.Seat(site), site) })
	if len(sound) == len(voters) || len(sound) > len(voters)/2+1 {
		return nil
	}
	return sound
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
