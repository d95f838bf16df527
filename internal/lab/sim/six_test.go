package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

var sixVoters = []string{"A1", "A2", "B1", "B2", "C1", "C2"}

// withSix has an owner at A3 with some records, and an heir at B3 that waits for one.
func withSix(t *testing.T, seed uint64, act func(s scene, heir *controller)) {
	fleet := threeRegions()
	fleet.voters, fleet.sitesPerRegion, fleet.chunkBytes = 6, 3, 2<<10
	scriptIn(t, fleet, seed, func(s scene) {
		s.operator.desire(0, sixVoters)
		s.await(30*time.Second, "the spread", func() bool { return s.hasVoters(sixVoters...) })
		owner, _ := s.owner("A3", 0)
		s.hoard(owner, 50)
		heir := s.waiter("B3")
		s.runFor(6 * time.Second)
		act(s, heir)
	})
}

func (s scene) hasVoters(names ...string) bool {
	voters := s.cell.voters()
	stranger := func(voter *site) bool { return !slices.Contains(names, voter.name) }
	return len(s.cell.halves()) == 1 && len(voters) == len(names) && !slices.ContainsFunc(voters, stranger)
}

func (s scene) benchedOneOfA() bool {
	return s.hasVoters("A1", "B1", "B2", "C1", "C2") || s.hasVoters("A2", "B1", "B2", "C1", "C2")
}

func (s scene) loseHomeOf(heir *controller) (heal func()) {
	heal = s.network.split(s.region(0), s.sites)
	s.awaitMoment(3*time.Second, "the grant", func() bool { return heir.holding(key) != nil })
	return heal
}

func TestFirstWritesWaitForNoOneOfFourSurvivors(t *testing.T) {
	for _, stopped := range []string{"B2", "C1", "C2"} {
		withSix(t, 1, func(s scene, heir *controller) {
			heal := s.loseHomeOf(heir)
			s.awaitMoment(2*s.network.RoundTrip("B", "C"), "the bench", s.benchedOneOfA)
			s.pauseSite(s.byName[stopped], 5*time.Second)
			s.writesOnceWithin(2*s.network.RoundTrip("B", "C")+50*time.Millisecond, heir)
			heal()
			s.await(15*time.Second, "six voters", func() bool { return s.hasVoters(sixVoters...) })
		})
	}
}

func TestSixVotersOutliveARebootAtAnyMomentOfAFailover(t *testing.T) {
	for after := time.Duration(0); after < 2500*time.Millisecond; after += 110 * time.Millisecond {
		for _, victim := range []string{"B1", "B2", "C2"} {
			withSix(t, uint64(after), func(s scene, heir *controller) {
				site := s.byName[victim]
				site.takeBackup()
				s.network.split(s.region(0), s.sites)
				s.runFor(after)
				site.reboot()
				site.damageDisk(rolledBack)
				s.runFor(time.Second)
				site.start()
				s.await(10*time.Second, "the heir's turn", func() bool { return heir.holds(key) })
				require.True(t, s.writesWithin(10*time.Second, heir, heir.holding(key)), "%s after %v", victim, after)
			})
		}
	}
}

func TestALeadersCrashBenchesNobodyAtOnce(t *testing.T) {
	withSix(t, 1, func(s scene, _ *controller) {
		s.cell.leader().crash()
		require.False(t, s.runUntil(2*time.Second, func() bool { return !s.hasVoters(sixVoters...) }))
		s.await(3*time.Second, "the bench", s.benchedOneOfA)
	})
}

func TestARegionsLossDoesNotWaitForAVoterThatIsFarBehind(t *testing.T) {
	withSix(t, 1, func(s scene, heir *controller) {
		stop := s.writeOn()
		s.clog(s.byName["C2"], time.Minute)
		s.await(10*time.Second, "the bench", func() bool { return s.hasVoters(sixVoters[:5]...) })
		stop()
		s.runFor(time.Second)
		s.loseHomeOf(heir)
	})
}

func TestATiredVoterLeavesTheLeadToItsNeighbour(t *testing.T) {
	for tired, winner := range map[string]string{"B1": "B2", "B2": "B1"} {
		withSix(t, 1, func(s scene, heir *controller) {
			s.byName[tired].lateness = 100 * time.Millisecond
			s.runFor(time.Second)
			// It would hold the heir's page up for good.
			s.byName[tired].pagesBackUp = true
			term := s.identity("B1").Term
			s.loseHomeOf(heir)
			require.Equal(t, winner, s.cell.leader().name)
			require.Equal(t, term+1, s.identity("B1").Term)
			s.byName[tired].pagesBackUp = false
		})
	}
}

// passingOver has a burst under way, which C2 is left out of.
func passingOver(t *testing.T, act func(s scene, heir *controller)) {
	withSix(t, 1, func(s scene, heir *controller) {
		s.byName["C2"].lateness = 100 * time.Millisecond
		s.runFor(time.Second)
		s.loseHomeOf(heir)
		s.awaitMoment(time.Second, "the bench", s.benchedOneOfA)
		s.writesOnceWithin(time.Second, heir)
		s.runFor(300 * time.Millisecond)
		require.Less(t, s.byName["C2"].members[0].core.LastIndex(), s.byName["C1"].members[0].core.LastIndex())
		act(s, heir)
	})
}

func TestAVoterThatWasPassedOverCatchesUpFromTheLog(t *testing.T) {
	passingOver(t, func(s scene, _ *controller) {
		copies := s.counts.Snapshots
		s.await(3*time.Second, "C2 to catch up", func() bool { return s.byName["C2"].members[0].core.Applied() == s.cell.last() })
		require.Equal(t, copies, s.counts.Snapshots)
	})
}

func TestAVoterThatWasPassedOverStepsInForOneThatDies(t *testing.T) {
	passingOver(t, func(s scene, heir *controller) {
		s.byName["C1"].crash()
		op := heir.write(false, heir.holding(key))
		s.await(1500*time.Millisecond, "the write", func() bool { return op.result != nil })
		require.Equal(t, wire.Code_OK, op.result.Code)
	})
}

// A starved leader is slow to give up on its peers, and so could take those of the lost region for voters to spare.
func TestAStarvedLeaderPassesOverNoVoterThatItNeeds(t *testing.T) {
	fleet := threeRegions()
	fleet.sitesPerRegion, fleet.chunkBytes = 3, 2<<10
	scriptIn(t, fleet, 1, func(s scene) {
		five := sixVoters[:5]
		s.operator.desire(0, five)
		s.await(30*time.Second, "the spread", func() bool { return s.hasVoters(five...) })
		owner, _ := s.owner("A3", 0)
		s.hoard(owner, 50)
		heir := s.waiter("B3")
		s.runFor(6 * time.Second)
		s.network.split(s.region(0), s.sites)
		s.awaitMoment(3*time.Second, "a new leader", func() bool { return s.byName["B1"].members[0].core.Leading() })
		s.byName["B1"].seemsStarved, s.byName["C1"].lateness = true, 100*time.Millisecond
		s.awaitMoment(5*time.Second, "the grant", func() bool { return heir.holding(key) != nil })
		for range 5 {
			s.writesOnceWithin(500*time.Millisecond, heir)
		}
	})
}
