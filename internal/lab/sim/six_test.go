package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/wire"
)

var sixVoters = []string{"A1", "A2", "B1", "B2", "C1", "C2"}

func withSix(t *testing.T, seed uint64, act func(s scene, heir *controller)) {
	withVoters(t, sixVoters, seed, act)
}

func spread(t *testing.T, voters []string, seed uint64, act func(s scene)) {
	fleet := threeRegions()
	fleet.voters, fleet.sitesPerRegion, fleet.chunkBytes = len(voters), 3, 2<<10
	scriptIn(t, fleet, seed, func(s scene) {
		s.operator.desire(0, voters)
		s.await(30*time.Second, "the spread", func() bool { return s.hasVoters(voters...) })
		act(s)
	})
}

// withVoters has an owner at A3 with some records, and an heir at B3 that waits for one.
func withVoters(t *testing.T, voters []string, seed uint64, act func(s scene, heir *controller)) {
	spread(t, voters, seed, func(s scene) {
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

func (s scene) loseHomeOf(heir *controller) (heal func()) {
	heal = s.network.split(s.region(0), s.sites)
	s.awaitMoment(3*time.Second, "the grant", func() bool { return heir.holding(key) != nil })
	return heal
}

func TestFirstWritesTakeOneRoundTripWithAWitness(t *testing.T) {
	for seed := range uint64(8) {
		withSix(t, seed, func(s scene, heir *controller) {
			heal := s.loseHomeOf(heir)
			for range 2 {
				s.writesOnceWithin(s.network.RoundTrip("B", "C")+40*time.Millisecond, heir)
				s.runFor(3 * time.Second)
			}
			require.True(t, s.hasVoters(sixVoters...))
			heal()
		})
	}
}

func TestAWitnessStepsInWithinARoundTripWhenTheNearRegionIsLost(t *testing.T) {
	for seed := range uint64(8) {
		withSix(t, seed, func(s scene, _ *controller) {
			owner := s.controllers[0]
			s.network.split(s.region(1), s.sites)
			near, far := s.network.RoundTrip("A", "B"), s.network.RoundTrip("A", "C")
			s.writesOnceWithin(max(near*3/2, replica.TickPeriod)+far+100*time.Millisecond, owner)
			s.runFor(3 * time.Second)
			s.writesOnceWithin(far+40*time.Millisecond, owner)
		})
	}
}

func TestAWitnessKeepsNothingAndHearsLittleOfTheCalm(t *testing.T) {
	withSix(t, 1, func(s scene, _ *controller) {
		s.network.roundTrips[0][2], s.network.roundTrips[2][0] = 300*time.Millisecond, 300*time.Millisecond
		s.runFor(2 * time.Second)
		witness := s.byName["C2"].members[0]
		noted, last, messages := witness.core.LastIndex(), s.cell.last(), s.cell.messages["C2"]
		stop := s.writeOn()
		s.runFor(10 * time.Second)
		stop()
		require.Greater(t, s.cell.last(), last+100)
		require.Equal(t, noted, witness.core.LastIndex())
		// That is one exchange with each full voter in 1.8 s.
		require.LessOrEqual(t, s.cell.messages["C2"]-messages, 5*2*6)
		require.Empty(t, witness.disk.log)
		require.Empty(t, witness.disk.generation(witness.disk.identity.Generation).values)
	})
}

func TestAWitnessCostsFourDatagramsARoundWhileARegionIsDark(t *testing.T) {
	withSix(t, 1, func(s scene, heir *controller) {
		s.loseHomeOf(heir)
		s.runFor(6 * time.Second)
		messages, last := s.cell.messages["C2"], s.cell.last()
		for range 100 {
			heir.write(false, heir.holding(key))
			s.runFor(100 * time.Millisecond)
		}
		// The rest are the leader's ticks, and an exchange with each other voter in a second or two.
		require.LessOrEqual(t, s.cell.messages["C2"]-messages, 4*int(s.cell.last()-last)+10*15)
	})
}

func TestAWitnessNeedsOnlyItsLinkToTheLeader(t *testing.T) {
	withSix(t, 1, func(s scene, heir *controller) {
		s.loseHomeOf(heir)
		s.network.split(s.at("C2"), s.except(s.cell.leader(), s.byName["C2"]))
		s.writesOnceWithin(4*s.network.RoundTrip("B", "C"), heir)
	})
}

func TestOnlyASilentWitnessIsBenched(t *testing.T) {
	withSix(t, 1, func(s scene, _ *controller) {
		s.byName["C1"].crash()
		require.False(t, s.runUntil(6*time.Second, func() bool { return !s.hasVoters(sixVoters...) }))
		s.byName["C1"].start()
	})
	withSix(t, 1, func(s scene, heir *controller) {
		s.byName["C2"].crash()
		s.await(6*time.Second, "the bench", func() bool { return s.hasVoters(sixVoters[:5]...) })
		s.runFor(time.Second)
		heal := s.network.split(s.region(0), s.sites)
		s.await(grantWithin, "the grant", func() bool { return heir.holds(key) })
		s.writesOnceWithin(time.Second, heir)
		heal()
		s.byName["C2"].start()
		s.await(15*time.Second, "six voters", func() bool { return s.hasVoters(sixVoters...) })
		require.True(t, s.byName["C2"].members[0].core.Witness())
	})
}

func TestANewWitnessTakesNoCopyAndAFormerOneAWholeCopy(t *testing.T) {
	withSix(t, 1, func(s scene, _ *controller) {
		desire := func(sites ...string) {
			s.operator.desire(0, sites)
			s.await(30*time.Second, "the change", func() bool {
				return s.hasVoters(sites...) && slices.Equal(s.cell.membership.Desired.Sites, sites) && s.byName[sites[5]].members[0].core.Witness()
			})
		}
		copies := s.counts.Snapshots
		desire("A1", "A2", "B1", "B2", "C1", "C3")
		require.Equal(t, copies, s.counts.Snapshots)
		desire("A1", "A2", "B1", "B2", "C3", "C1")
		require.Equal(t, copies+1, s.counts.Snapshots)
		require.False(t, s.byName["C3"].members[0].core.Witness())
	})
}

func TestSixVotersOutliveASplitThatMoves(t *testing.T) {
	for after := time.Duration(0); after < 6*time.Second; after += 370 * time.Millisecond {
		spread(t, sixVoters, uint64(after), func(s scene) {
			owner, h := s.owner("C3", 0)
			heal := s.network.split(s.region(0), s.sites)
			s.runFor(after)
			heal()
			s.network.split(s.region(1), s.sites)
			require.True(t, s.writesWithin(10*time.Second, owner, h), "after %v", after)
		})
	}
}

func TestSixVotersOutliveARebootAtAnyMomentOfAFailover(t *testing.T) {
	for after := time.Duration(0); after < 2500*time.Millisecond; after += 110 * time.Millisecond {
		for _, victim := range []string{"B1", "B2", "C1", "C2"} {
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

// passingOver has a burst under way, which C2 is left out of. Only the spread 1-2-2 then has a voter to spare.
func passingOver(t *testing.T, act func(s scene, heir *controller)) {
	withVoters(t, []string{"A1", "B1", "B2", "C1", "C2"}, 1, func(s scene, heir *controller) {
		s.byName["C2"].lateness = 100 * time.Millisecond
		s.runFor(time.Second)
		s.loseHomeOf(heir)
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

func TestAWitnessTellsItsHistoryThoughItKeepsNoLog(t *testing.T) {
	withSix(t, 1, func(s scene, heir *controller) {
		heal := s.loseHomeOf(heir)
		s.writesOnceWithin(time.Second, heir)
		heal()
		s.runFor(10 * time.Second)
		witness := s.byName["C2"].members[0].core
		require.NotPanics(t, func() { witness.History() })
		require.NotPanics(t, func() { witness.Pedigree(false) })
	})
}

// This passes while the fault shows: see docs/known-issues.md.
func TestAWitnessWhoseDiskHangsIsStillNotBenched(t *testing.T) {
	withSix(t, 1, func(s scene, heir *controller) {
		s.runFor(10 * time.Second)
		s.stall(s.byName["C2"], 10*time.Minute)
		stop := s.writeOn()
		s.runFor(time.Minute)
		stop()
		s.network.split(s.region(0), s.sites)
		require.False(t, s.runUntil(15*time.Second, func() bool { return heir.holding(key) != nil }), "the known issue is gone")
	})
}
