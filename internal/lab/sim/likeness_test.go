package sim

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/wire"
)

const comparedEvery = time.Minute

// Restarts, snapshots, moves and damaged disks all fall within comparisons here. Each step of each replica is checked for an accusation.
func TestComparisonsAccuseNoHealthyReplica(t *testing.T) {
	var agreements atomic.Int64
	trace := story(t)
	count := max(*seedCount/3, 1)
	eachSeed(*firstSeed, count, func(seed uint64) bool {
		w := newWorld(seed, trace)
		w.shape = w.drawShape()
		w.compareEvery, w.directories, w.longLogs = 2*time.Second, seed%directoryEvery == 0, seed%3 == 2
		if err := w.playAtRandom(w.found).Err; err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
		agreements.Add(int64(w.ledgers[0].agreements + w.ledgers[1].agreements))
		return true
	})
	t.Logf("%d comparisons found a majority", agreements.Load())
	require.Greater(t, agreements.Load(), int64(count))
}

// comparing plays a script in a cell that has just been found alike, and whose checkpoints have records that the model does not follow.
func comparing(t *testing.T, fleet shape, act func(s scene)) {
	fleet.compareEvery, fleet.chunkBytes = comparedEvery, 8<<10
	scriptIn(t, fleet, 1, func(s scene) {
		owner, _ := s.owner("A2", 0)
		s.hoard(owner, 200)
		s.awaitAgreement()
		s.runFor(12 * time.Second)
		s.cell.spoiled = map[*site]bool{}
		act(s)
	})
}

func (s scene) awaitAgreement() {
	s.t.Helper()
	before := s.cell.agreements
	s.await(2*comparedEvery, "a comparison", func() bool { return s.cell.agreements > before })
}

// spoil changes a site's checkpoint while its node is down.
func (s scene) spoil(name string, change func(saved map[string][]byte)) {
	at := s.byName[name]
	at.crash()
	s.cell.spoiled[at] = true
	change(at.images[0].generation(at.images[0].identity.Generation).values)
	at.start()
	s.await(10*time.Second, "the voter to return", func() bool { return at.working(0) && s.cell.leader() != nil })
}

func losingRecord(number int) func(map[string][]byte) {
	return func(saved map[string][]byte) { delete(saved, fmt.Sprintf("r/a/z%d", number)) }
}

func (s scene) likeness(name string) wire.Likeness {
	return s.byName[name].members[0].core.Status().Likeness
}

// awaitRepair ends once the sites vote again, with states that the ledger has checked.
func (s scene) awaitRepair(names ...string) {
	s.t.Helper()
	s.await(2*comparedEvery, "the odd replicas to be replaced", func() bool {
		return len(s.cell.spoiled) == 0 && !slices.ContainsFunc(s.at(names...), func(at *site) bool { return !at.working(0) })
	})
}

func TestOddFollowersAreReplaced(t *testing.T) {
	comparing(t, plainShape(), func(s scene) {
		s.spoil("C1", losingRecord(1))
		s.spoil("D1", losingRecord(1))
		elections := s.counts.Elections
		s.awaitRepair("C1", "D1")
		require.Equal(t, elections, s.counts.Elections)
		require.Zero(t, s.counts.Expiries)
	})
}

func TestThreeFullVotersOutweighTwoBesideAWitness(t *testing.T) {
	fleet := plainShape()
	fleet.voters = 6
	comparing(t, fleet, func(s scene) {
		require.True(t, s.byName["A2"].members[0].core.Witness())
		s.spoil("C1", losingRecord(1))
		s.spoil("D1", losingRecord(1))
		s.awaitRepair("C1", "D1")
	})
}

// It has counted fences that the others have not, and may have handed them out.
func TestAnOddLeaderRaisesTheFencesAndHandsOver(t *testing.T) {
	comparing(t, threeVoters(), func(s scene) {
		var handedOut uint64
		s.spoil("A1", func(saved map[string][]byte) {
			cell := decode[wire.SavedCell](saved["c"])
			cell.Fence += 7
			saved["c"], handedOut = wire.Encode(cell), cell.Fence
		})
		s.await(30*time.Second, "it to lead again", func() bool { return s.cell.leader() == s.byName["A1"] })
		s.await(2*comparedEvery, "it to be odd", func() bool { return s.likeness("A1") == wire.Likeness_ODD })
		require.Equal(t, s.byName["A1"], s.cell.leader())
		s.await(2*time.Second, "another leader", func() bool { return s.cell.leader() != nil && s.cell.leader() != s.byName["A1"] })
		require.GreaterOrEqual(t, s.cell.state.HighestFence(), handedOut)
		s.awaitRepair("A1")
		require.Zero(t, s.counts.Expiries)
	})
}

func TestAnOddReplicaVotesButDoesNotAnswerWhileItIsNeeded(t *testing.T) {
	comparing(t, threeVoters(), func(s scene) {
		s.spoil("C1", losingRecord(1))
		before := s.cell.agreements
		s.awaitMoment(2*comparedEvery, "a comparison", func() bool { return s.cell.agreements > before })
		s.byName["B1"].crash()
		s.runFor(10 * time.Second)
		// The finding outlives a restart.
		s.byName["C1"].crash()
		s.byName["C1"].start()
		s.runFor(5 * time.Second)
		require.Equal(t, wire.Likeness_ODD, s.likeness("C1"))
		owner := s.controllers[0]
		s.write(owner, owner.holding(key))
		var answer *wire.Reply
		stats := wire.Encode(&wire.Query{Kind: &wire.Query_Stats{Stats: &wire.StatsQuery{}}})
		owner.requestAt("C1", 0, &wire.Request{Query: stats, Stale: true}, func(reply *wire.Reply) { answer = reply })
		s.await(time.Second, "an answer", func() bool { return answer != nil })
		require.Equal(t, wire.Reply_UNAVAILABLE, answer.Outcome)
		s.byName["B1"].start()
		s.awaitRepair("C1")
	})
}

func TestNoStateIsThrownAwayWithoutAMajority(t *testing.T) {
	comparing(t, threeVoters(), func(s scene) {
		s.spoil("B1", losingRecord(1))
		s.spoil("C1", losingRecord(2))
		s.runFor(comparedEvery + 10*time.Second)
		for _, name := range []string{"A1", "B1", "C1"} {
			require.Equal(t, wire.Likeness_UNDECIDED, s.likeness(name), name)
		}
		require.Len(t, s.cell.spoiled, 2)
	})
}

func TestAReplicaThatMissedItsComparisonGetsAnother(t *testing.T) {
	comparing(t, threeVoters(), func(s scene) {
		s.spoil("C1", losingRecord(1))
		// It has no time for its hash, and gives that up.
		s.byName["C1"].members[0].core.Allow = hushed
		s.awaitAgreement()
		s.runFor(time.Second)
		require.Equal(t, wire.Likeness_ALIKE, s.likeness("C1"))
		s.byName["C1"].members[0].core.Allow = replica.Ample
		began := s.now
		s.awaitRepair("C1")
		require.Less(t, s.now-began, comparedEvery*3/4)
	})
}

// hushed is the allowance of a replica whose machine another cell's failover needs.
func hushed(use replica.Use) replica.Allowance {
	allowance := replica.Ample(use)
	allowance.Hushed = true
	return allowance
}

// It answers nothing, so the cell would stand still for as long as it waited.
func TestAnOddLeaderHandsOverEvenBesideAFailover(t *testing.T) {
	comparing(t, threeVoters(), func(s scene) {
		s.spoil("A1", losingRecord(1))
		s.await(30*time.Second, "it to lead again", func() bool { return s.cell.leader() == s.byName["A1"] })
		s.awaitMoment(2*comparedEvery, "it to be odd", func() bool { return s.likeness("A1") == wire.Likeness_ODD })
		s.byName["A1"].members[0].core.Allow = hushed
		s.await(2*time.Second, "another leader", func() bool { return s.cell.leader() != nil && s.cell.leader() != s.byName["A1"] })
	})
}
