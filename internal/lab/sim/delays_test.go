package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/limits"
	"example.com/kestrel/internal/wire"
)

// Shrinking from five voters to three takes four steps, and each would restart the owner's timer.
func TestChangeOfVotersWaitsForAnExpiry(t *testing.T) {
	script(t, func(s scene) {
		owner, _ := s.owner("B2", 3*time.Second)
		waiter := s.waiter("C2")
		owner.die()
		s.runFor(time.Second)
		s.operator.wish(0, []string{"A1", "B1", "C1"})
		s.await(3*time.Second, "the waiter's turn", func() bool { return waiter.holds(key) })
		s.healAll()
	})
}

func TestChangeOfVotersWaitsOnlySoLong(t *testing.T) {
	script(t, func(s scene) {
		owner, _ := s.owner("B2", limits.MaximumTTL)
		other := s.addController(s.byName["C2"], &wire.Controller{Name: "other", TtlMs: owner.spec.TtlMs}, 0)
		other.acquire("a/2", true, "")
		owner.die()
		s.after(6*time.Second, other.die)
		s.runFor(time.Second)
		s.operator.wish(0, []string{"A1", "B1", "C1", "D1", "E2"})
		s.await(12*time.Second, "the new voter", func() bool { return slices.Contains(s.cell.voters(), s.byName["E2"]) })
		require.True(t, s.model.records["a/2"].owned)
	})
}

// Only C1 hears both others, and its log lags. Its ballots would raise terms and win nothing.
func TestNoBallotIsHeldThatABetterLogWouldRefuse(t *testing.T) {
	scriptIn(t, threeVoters(), 1, func(s scene) {
		owner, h := s.owner("A2", 0)
		s.network.split(s.at("C1"), s.sites)
		s.write(owner, h)
		s.network.heal()
		s.network.split(s.at("A1"), s.at("B1"))
		term := s.byName["A1"].members[0].core.Term()
		s.powerCut(s.at("A1", "B1", "C1")...)
		s.runFor(10 * time.Second)
		require.Equal(t, term, s.byName["C1"].members[0].core.Term())
		s.healAll()
	})
}

func TestAbandonedMoveDoesNotPutOffAnExpiry(t *testing.T) {
	script(t, func(s scene) {
		owner, _ := s.owner("B2", 3*time.Second)
		waiter := s.waiter("C2")
		owner.die()
		var steps wire.Command
		for _, step := range []wire.MoveStep_Step{wire.MoveStep_FREEZE, wire.MoveStep_THAW} {
			move := &wire.MoveStep{Step: step, Home: homeOf(key), Epoch: 1, Target: uint64(cellID(1))}
			steps.Operations = append(steps.Operations, &wire.Operation{Id: s.random.Uint64(), Kind: &wire.Operation_Move{Move: move}})
		}
		s.runFor(time.Second)
		s.operator.request(0, &wire.Request{Command: encode(&steps)}, func(*wire.Reply) {})
		s.await(3*time.Second, "the waiter's turn", func() bool { return waiter.holds(key) })
		require.EqualValues(t, 1, s.cell.stats().Homes[0].Epoch)
	})
}

// lagBehind leaves sites so far behind that their snapshot takes many seconds.
func (s scene) lagBehind(sites ...*site) {
	owner, h := s.owner("A2", 0)
	s.hoard(owner, 1500)
	s.network.split(sites, s.sites)
	for range 200 {
		s.write(owner, h)
	}
	s.network.heal()
}

func TestBallotOutlastsALongSnapshot(t *testing.T) {
	scriptIn(t, threeVoters(), 1, func(s scene) {
		s.lagBehind(s.byName["B1"])
		s.byName["C1"].crash()
		s.byName["C1"].damageDisk(wiped)
		s.powerCut(s.at("A1", "B1", "C1")...)
		s.healAll()
	})
}

// A1 and B1 commit nothing until D1 has caught up, so each in turn gives way to the other.
func TestSnapshotOutlastsChangesOfLeader(t *testing.T) {
	script(t, func(s scene) {
		s.lagBehind(s.byName["D1"])
		s.network.split(s.at("C1", "E1"), s.sites)
		s.addOperator(s.byName["A2"]).put(&wire.Mutation{Key: key}, identity)
		last := s.cell.last()
		s.await(time.Minute, "a commit", func() bool { return s.cell.last() > last })
		require.Positive(t, s.counts.Snapshots)
	})
}

// Each new round voids the reports of silence, and lengthens the log that the voter is chasing.
func TestVoterAsksForNoRoundsWhileItCopiesTheState(t *testing.T) {
	script(t, func(s scene) {
		lagging := s.byName["D1"]
		s.lagBehind(lagging)
		lagging.crash()
		lagging.start()
		last := s.cell.last()
		s.await(time.Minute, "the snapshot", func() bool { return s.counts.Snapshots > 0 })
		require.LessOrEqual(t, s.cell.last(), last+2)
		s.healAll()
	})
}
