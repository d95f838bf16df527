package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

// The waiter's subscription is at C1, the only voter of its region, which falls silent together with the owner.
func TestAnHeirLeavesASilentReplicaBeforeItsGrantIsDue(t *testing.T) {
	for seed := range uint64(8) {
		scriptIn(t, plainShape(), seed, func(s scene) {
			owner, _ := s.owner("A2", 0)
			waiter := s.waiter("C2")
			s.runFor(12 * time.Second)
			owner.die()
			s.byName["C1"].crash()
			s.awaitMoment(15*time.Second, "the expiry", func() bool { return s.counts.Expiries > 0 })
			s.awaitMoment(600*time.Millisecond, "the grant", func() bool { return waiter.holding(key) != nil })
		})
	}
}

func TestWritesResumeWithinAFewRoundTripsOfTheirLeadersCrash(t *testing.T) {
	for seed := range uint64(8) {
		scriptIn(t, threeRegions(), seed, func(s scene) {
			s.operator.desire(0, []string{"A1", "A2", "B1", "B2", "C1"})
			owner, h := s.owner("A2", 0)
			leader, farthest := s.cell.leader(), time.Duration(0)
			leader.crash()
			op := owner.write(false, h)
			for _, other := range s.except(leader) {
				roundTrip := s.network.roundTrips[leader.region][other.region]
				farthest = max(farthest, roundTrip)
				other.after(roundTrip*3/2+10*time.Millisecond, func() { other.isRefusedBy(leader) })
			}
			// The word of the crash, the vote, and the write, which follows the winner's first entry at once.
			s.awaitMoment((2+1+1)*farthest+100*time.Millisecond, "the write", func() bool { return op.result != nil })
		})
	}
}

func (s *site) isRefusedBy(other *site) {
	s.router.with(func() { s.router.core.Refused(other.name) })
	if m := s.members[0]; m != nil {
		m.do(func() { m.core.Gone(other.name) })
	}
}

// C2 waits for its grant at C1, the only voter of its region, until that is gone.
func TestAGrantIsPromptAfterItsReplicaHasGone(t *testing.T) {
	for name, remove := range map[string]func(s scene){
		"drained": func(s scene) {
			s.operator.desire(0, []string{"A1", "B1", "D1", "E1", "B2"})
			s.await(time.Minute, "C1 to be dismissed", func() bool { return s.byName["C1"].members[0] == nil })
			voters, _ := s.cell.leader().members[0].core.Voters()
			require.False(s.t, slices.Contains(voters, "C1"))
		},
		"dead": func(s scene) {
			s.byName["C1"].crash()
			s.runFor(5 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(8) {
				scriptIn(t, plainShape(), seed, func(s scene) {
					owner, h := s.owner("A2", 0)
					waiter := s.waiter("C2")
					remove(s)
					owner.release(h, &wire.Release{})
					s.await(1500*time.Millisecond, "the grant", func() bool { return waiter.holds(key) })
				})
			}
		})
	}
}

// The owner has sent the dead leader nothing that could be late, so only the replica at which it waits for grants can tell it.
func TestAWriteAfterAnElectionGoesStraightToTheWinner(t *testing.T) {
	for seed := range uint64(12) {
		scriptIn(t, threeRegions(), seed, func(s scene) {
			owner, h := s.owner("C2", 0)
			s.runFor(s.between(0, 3*time.Second))
			old := s.cell.leader()
			s.network.split(s.region(old.region), s.except(s.region(old.region)...))
			s.runFor(2500 * time.Millisecond)
			farthest := slices.Max(slices.Concat(s.network.roundTrips[1], s.network.roundTrips[2]))
			op := owner.write(false, h)
			s.awaitMoment(2*farthest+100*time.Millisecond, "the write", func() bool { return op.result != nil })
		})
	}
}
