package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

// B2 wakes deaf, reads the heartbeats that had waited for it, and says that it hears the leader.
func TestNoVoteMovesToASiteThatOnlySeemsToHear(t *testing.T) {
	// It falls asleep at each moment of its time as a learner.
	for after, promoted := time.Duration(0), false; !promoted; after += 20 * time.Millisecond {
		scriptIn(t, threeVoters(), 1, func(s scene) {
			s.operator.desire(0, []string{"A1", "B2", "C1"})
			s.awaitMoment(3*time.Second, "the learner", func() bool { return len(s.cell.membership.Learners) == 1 })
			s.runFor(after)
			s.byName["B2"].pause(time.Minute)
			s.runFor(time.Second)
			if promoted = s.counts.VoterChanges > 0; promoted {
				require.Positive(t, after)
				return
			}
			s.network.cut(s.sites, s.at("B2"))
			s.network.split(s.at("C1"), s.sites)
			s.runFor(1500 * time.Millisecond)
			s.byName["B2"].resume()
			s.runFor(3 * time.Second)
			s.take(s.newcomer("A2"))
			s.healAll()
		})
	}
}

func TestNoStepOfAChangeLetsOneRegionOutvoteTheRest(t *testing.T) {
	scriptIn(t, threeVoters(), 1, func(s scene) {
		spread := func(desired []string) func() bool {
			return func() bool {
				for _, half := range s.cell.halves() {
					for region := range s.regions {
						require.Less(t, 2*count(half, func(site *site) bool { return site.region == region }), len(half), "%v", half)
					}
				}
				return slices.Equal(s.cell.voters(), s.at(desired...)) && s.unsettled() == ""
			}
		}
		for _, desired := range [][]string{{"A1", "A2", "B1", "B2", "C1"}, {"A1", "B2", "C2"}, {"A1", "A2", "B1", "C1", "C2"}, {"A2", "B1", "C1"}} {
			// Some newcomers are ready before the others.
			late := slices.DeleteFunc(s.at(desired...), func(site *site) bool { return slices.Contains(s.cell.voters(), site) })
			repair := s.network.split(late[:min(1, len(late))], s.sites)
			s.operator.desire(0, desired)
			s.runUntil(5*time.Second, spread(desired))
			repair()
			s.operator.desire(0, desired)
			s.await(20*time.Second, "the desired voters", spread(desired))
		}
	})
}

// D1's last heartbeats are still fresh when A1 is ready for its seat. A recovery election of the other three could
// commit that change, and then nothing more: it would need A1 under both its identities.
func TestFourVotersReseatNobodyWithoutAMajority(t *testing.T) {
	fleet := plainShape()
	fleet.resizes = true
	for seed := range uint64(8) {
		scriptIn(t, fleet, seed, func(s scene) {
			s.operator.desire(0, []string{"B1", "C1", "D1", "A1"})
			s.await(10*time.Second, "four voters", func() bool { return len(s.cell.voters()) == 4 && s.unsettled() == "" })
			s.runFor(2 * time.Second)
			s.powerCut(s.byName["A1"])
			s.await(10*time.Second, "a learner", func() bool { return len(s.cell.membership.Learners) > 0 })
			s.runFor(200 * time.Millisecond)
			s.byName["D1"].crash()
			s.runFor(time.Second)
			s.take(s.newcomer("B2"))
		})
	}
}

// Whichever of its identities A1 is left with, the other one's seat needs its answer too.
func TestFourVotersLoseOneAtAnyMomentOfAReseat(t *testing.T) {
	fleet := plainShape()
	fleet.resizes = true
	for moment := range 30 {
		for _, lost := range []string{"B1", "D1"} {
			t.Run(fmt.Sprint(moment, lost), func(t *testing.T) {
				scriptIn(t, fleet, uint64(moment), func(s scene) {
					s.operator.desire(0, []string{"B1", "C1", "D1", "A1"})
					s.await(10*time.Second, "four voters", func() bool { return len(s.cell.voters()) == 4 && s.unsettled() == "" })
					s.runFor(2 * time.Second)
					s.powerCut(s.byName["A1"])
					s.await(10*time.Second, "a learner", func() bool { return len(s.cell.membership.Learners) > 0 })
					s.runFor(time.Duration(moment) * 60 * time.Millisecond)
					s.byName[lost].crash()
					s.runFor(time.Second)
					s.take(s.newcomer("B2"))
					s.healAll()
				})
			})
		}
	}
}

// Two of five go at some moment of D1's reseat, perhaps in a power cut of all. An operator then vouches, once.
func TestFiveVotersLoseTwoAtAnyMomentOfAReseat(t *testing.T) {
	for moment := range 30 {
		for _, lost := range [][]string{{"A1", "B1"}, {"B1", "C1"}} {
			for _, powerCut := range []bool{false, true} {
				t.Run(fmt.Sprint(moment, lost, powerCut), func(t *testing.T) {
					scriptIn(t, plainShape(), uint64(moment), func(s scene) {
						s.runFor(2 * time.Second)
						left := slices.DeleteFunc(s.cell.voters(), func(site *site) bool { return slices.Contains(lost, site.name) })
						s.powerCut(s.byName["D1"])
						s.await(10*time.Second, "a learner", func() bool { return len(s.cell.membership.Learners) > 0 })
						s.runFor(time.Duration(moment) * 60 * time.Millisecond)
						for _, site := range s.at(lost...) {
							site.crash()
						}
						if powerCut {
							s.powerCut(left...)
						}
						s.runFor(2 * time.Second)
						for _, site := range left {
							site.members[0].receive("D2", &wire.Envelope{Request: &wire.Request{Vouch: true}})
						}
						// The end of the change must leave them a majority too.
						s.runFor(5 * time.Second)
						s.take(s.newcomer("E2"))
						s.healAll()
					})
				})
			}
		}
	}
}

func TestReseatingPutsOffNoExpiry(t *testing.T) {
	script(t, func(s scene) {
		owner, _ := s.owner("B2", 6*time.Second)
		waiter := s.waiter("C2")
		owner.die()
		died := s.now
		s.powerCut(s.byName["D1"])
		s.await(4*time.Second, "D1 to vote", func() bool { return s.byName["D1"].working(0) && len(s.cell.halves()) == 1 })
		require.Zero(t, s.counts.Expiries)
		s.await(died+6200*time.Millisecond-s.now, "the waiter's turn", func() bool { return waiter.holds(key) })
	})
}

// D1 and E1 have not heard the owner for long, and become a majority. It has a permit from the others, and is then cut off.
func TestNewMajorityOutwaitsWhatTheOldAcknowledged(t *testing.T) {
	fleet := plainShape()
	fleet.resizes = true
	scriptIn(t, fleet, 1, func(s scene) {
		owner, _ := s.owner("B2", 6*time.Second)
		waiter := s.waiter("C2")
		s.network.split(s.region(owner.site.region), s.at("D1", "E1"))
		s.runFor(8 * time.Second)
		require.True(t, owner.holds(key))
		s.operator.desire(0, []string{"A1", "D1", "E1"})
		s.await(grantWithin, "the change", func() bool { return len(s.cell.voters()) == 3 })
		s.network.split(s.at("B2"), s.sites)
		s.take(waiter)
	})
}

// C1 has not heard that B2 is a voter, and takes its emptied replica for a stray.
func TestLaggingVoterDismissesNobodyThatALaterMembershipNames(t *testing.T) {
	scriptIn(t, threeVoters(), 1, func(s scene) {
		s.network.split(s.at("C1"), s.sites)
		s.operator = s.addOperator(s.byName["A2"])
		s.operator.requestAt("A1", 0, &wire.Request{Desired: &wire.DesiredVoters{Epoch: 1, Sites: []string{"A1", "B2", "C1"}}}, func(*wire.Reply) {})
		emptied := s.byName["B2"]
		s.await(10*time.Second, "the change", func() bool { return s.byName["B1"].tombstones[0] != nil })
		emptied.crash()
		emptied.damageDisk(wiped)
		emptied.start()
		s.await(time.Second, "its replica", func() bool { return emptied.members[0] != nil })
		stale := s.byName["C1"].images[0].checkpoint()
		emptied.members[0].receive("C1", &wire.Envelope{DismissedAt: stale.Membership.Index, Tombstone: &wire.Tombstone{Term: stale.Term, Index: stale.Index}})
		s.runFor(time.Second)
		require.Nil(t, emptied.tombstones[0])
		s.healAll()
	})
}

// The owner is cut off with a permit that the new voter has not seen.
func TestNewVoterOutwaitsWhatItsPredecessorAcknowledged(t *testing.T) {
	script(t, func(s scene) {
		owner, _ := s.owner("B2", 6*time.Second)
		waiter := s.waiter("C2")
		s.network.split(s.region(owner.site.region), s.at("D1", "E1", "E2"))
		s.runFor(8 * time.Second)
		require.True(t, owner.holds(key))
		s.addOperator(s.byName["A2"]).desire(0, []string{"A1", "B1", "D1", "E1", "E2"})
		s.await(grantWithin, "the change", func() bool { return slices.Contains(s.cell.voters(), s.byName["E2"]) })
		s.network.split(s.at("B2"), s.sites)
		s.take(waiter)
	})
}

// A split can fall on the one moment when neither side has a majority. The loss of a region cannot.
func TestRegionLostAtAnyMomentOfAChange(t *testing.T) {
	fleet := plainShape()
	fleet.regions = 4
	for moment := range 12 {
		for region := range fleet.regions {
			t.Run(fmt.Sprint(moment, region), func(t *testing.T) {
				scriptIn(t, fleet, 1, func(s scene) {
					s.operator.desire(0, []string{"B2", "B1", "C1", "C2", "D2"})
					s.runFor(time.Duration(moment) * 400 * time.Millisecond)
					s.network.split(s.region(region), s.sites)
					s.runFor(2 * time.Second)
					s.take(s.newcomer(s.region((region + 1) % s.regions)[0].name))
				})
			})
		}
	}
}

// A split can leave a joint membership no majority on either side.
func TestAJointMembershipLastsOnlyAFewRoundTrips(t *testing.T) {
	script(t, func(s scene) {
		for _, row := range s.network.roundTrips {
			for i := range row {
				row[i] = min(row[i], 20*time.Millisecond)
			}
		}
		s.runFor(3 * time.Second)
		s.operator.desire(0, []string{"A1", "B1", "C1", "D1", "E2"})
		s.await(5*time.Second, "a learner", func() bool { return len(s.cell.membership.Learners) > 0 })
		added := s.cell.last()
		s.awaitMoment(5*time.Second, "the call of the new voters", func() bool { return s.cell.last() > added })
		s.awaitMoment(100*time.Millisecond, "a joint membership", func() bool { return len(s.cell.halves()) == 2 })
		s.awaitMoment(150*time.Millisecond, "its end", func() bool { return len(s.cell.halves()) == 1 })
	})
}

// The owner reaches the leader, but no majority of the new voters.
func TestAnOwnerThatMostNewVotersMissWritesOrLosesItsLease(t *testing.T) {
	for _, desired := range [][]string{{"A1", "D1", "E1"}, {"A1", "B1", "D1", "E1", "E2"}} {
		scriptIn(t, resizable(), 1, func(s scene) {
			owner, h := s.owner("B2", 6*time.Second)
			waiter := s.waiter("C2")
			s.network.split(s.region(owner.site.region), s.at("D1", "E1", "E2"))
			s.runFor(8 * time.Second)
			require.True(t, owner.holds(key))
			s.addOperator(s.byName["A2"]).desire(0, desired)
			s.writesOrIsReplaced(owner, h, waiter)
			require.Equal(t, s.at(desired...), s.cell.voters())
		})
	}
}
