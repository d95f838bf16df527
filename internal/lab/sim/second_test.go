package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// threeRegions has cell 0's voters at A1, B1, C1, A2 and B2, in that rank.
func threeRegions() shape {
	fleet := plainShape()
	fleet.regions, fleet.chunkBytes = 3, largeChunks
	return fleet
}

// loseRegion darkens region A under an owner elsewhere, which has written.
func (s scene) loseRegion() (owner *controller, h *holding, heal func()) {
	owner, h = s.owner("C2", 0)
	s.write(owner, h)
	return owner, h, s.network.split(s.region(0), s.sites)
}

func (s scene) writesWithin(limit time.Duration, owner *controller, h *holding) bool {
	op := owner.write(false, h)
	return s.runUntil(limit, func() bool {
		if op.finished && op.result == nil {
			op = owner.write(false, h)
		}
		return op.result != nil && op.result.Code == wire.Code_OK
	})
}

func (s scene) vouch(site string) {
	s.operator.requestAt(site, 0, &wire.Request{Vouch: true}, func(*wire.Reply) {})
}

func TestACellThatHasLostARegionOutlivesAReboot(t *testing.T) {
	for _, victim := range []string{"B1", "B2", "C1"} {
		for _, old := range []bool{false, true} {
			scriptIn(t, threeRegions(), 1, func(s scene) {
				site := s.byName[victim]
				site.takeBackup()
				owner, h, heal := s.loseRegion()
				s.runFor(7 * time.Second)
				s.write(owner, h)
				if site.reboot(); old {
					site.damageDisk(rolledBack)
				}
				site.start()
				require.True(t, s.writesWithin(6*time.Second, owner, h), "%s, with an old disk: %v", victim, old)
				require.Zero(t, s.counts.Expiries)
				heal()
				s.await(10*time.Second, "five voters", func() bool { return len(s.cell.voters()) == 5 && len(s.cell.halves()) == 1 })
			})
		}
	}
}

// The owner dies with the region, and its expiry is still seconds away when a voter reboots.
func TestALongTTLPutsOffNoBench(t *testing.T) {
	for _, victim := range []string{"", "B1", "B2", "C1"} {
		scriptIn(t, threeRegions(), 1, func(s scene) {
			owner, _ := s.owner("A2", limits.MaximumTTL)
			waiter := s.waiter("C2")
			owner.die()
			s.network.split(s.region(0), s.sites)
			lost := s.now
			s.runFor(6 * time.Second)
			require.Len(t, s.cell.voters(), 4)
			if victim != "" {
				s.powerCut(s.byName[victim])
			}
			s.await(lost+limits.MaximumTTL+2*time.Second-s.now, "the waiter's turn", func() bool { return waiter.holds(key) })
		})
	}
}

// With four voters, one region has two. So the fifth must not wait for the expiry of an owner that died meanwhile.
func TestALongTTLPutsOffNoReturnFromTheBench(t *testing.T) {
	for _, second := range []bool{true, false} {
		scriptIn(t, threeRegions(), 1, func(s scene) {
			owner, _ := s.owner("A2", limits.MaximumTTL)
			waiter := s.waiter("C2")
			owner.die()
			heal, lost := s.network.split(s.region(0), s.sites), s.now
			s.await(6*time.Second, "the bench", func() bool { return len(s.cell.voters()) == 4 })
			heal()
			s.await(3*time.Second, "five voters", func() bool { return len(s.cell.voters()) == 5 && len(s.cell.halves()) == 1 })
			s.runFor(time.Second)
			if second {
				s.network.split(s.region(1), s.sites)
			}
			s.await(lost+limits.MaximumTTL+2*time.Second-s.now, "the waiter's turn", func() bool { return waiter.holds(key) })
		})
	}
}

func TestOnSlowDisksABenchPutsOffNoFailover(t *testing.T) {
	for sync := 1100 * time.Millisecond; sync < 2*time.Second; sync += 200 * time.Millisecond {
		scriptIn(t, threeRegions(), 1, func(s scene) {
			owner, _ := s.owner("A2", limits.MaximumTTL)
			waiter := s.waiter("C2")
			s.syncTime, s.steadySyncs = sync, true
			s.runFor(6 * time.Second)
			owner.die()
			s.network.split(s.region(0), s.sites)
			s.await(limits.MaximumTTL+2*sync, "the waiter's turn", func() bool { return waiter.holds(key) })
			s.await(8*sync, "the bench", func() bool { return len(s.cell.voters()) == 4 })
		})
	}
}

func TestAnOperatorsWordRevivesABareMajority(t *testing.T) {
	for name, rebooted := range map[string][]string{"one reboot in mid-failover": {"C1"}, "a power cut": {"B1", "B2", "C1"}} {
		scriptIn(t, threeRegions(), 1, func(s scene) {
			owner, h, _ := s.loseRegion()
			s.runFor(2 * time.Second)
			s.powerCut(s.at(rebooted...)...)
			for _, site := range rebooted {
				require.False(t, s.answersWithin(20*time.Second, owner, h), "%s: served before anyone vouched for %s", name, site)
				s.vouch(site)
			}
			require.True(t, s.writesWithin(5*time.Second, owner, h), name)
			s.healAll()
		})
	}
}

func TestNobodyCanVouchForAnEmptyDisk(t *testing.T) {
	scriptIn(t, threeRegions(), 1, func(s scene) {
		owner, h, _ := s.loseRegion()
		emptied := s.byName["C1"]
		emptied.reboot()
		emptied.damageDisk(wiped)
		emptied.start()
		s.runFor(2 * time.Second)
		s.vouch("C1")
		require.False(t, s.answersWithin(20*time.Second, owner, h))
	})
}

// The survivor that is nearest to the old leader has the longest log.
func TestTheBestRankedSurvivorWinsWhateverItsLog(t *testing.T) {
	for seed := range uint64(12) {
		scriptIn(t, threeRegions(), seed, func(s scene) {
			owner, h := s.owner("A2", 0)
			for range 10 {
				owner.write(false, h)
				s.runFor(30 * time.Millisecond)
			}
			s.network.split(s.region(0), s.sites)
			s.await(3*time.Second, "a new leader", func() bool { return s.cell.leader() != nil && s.cell.leader().region != 0 })
			require.Equal(t, "B1", s.cell.leader().name, "seed %d", seed)
		})
	}
}

func TestAnIdleLeaderWithoutTCPGivesWayToOneThatHasIt(t *testing.T) {
	for _, clogged := range [][]string{{"A1"}, {"A1", "B1"}} {
		script(t, func(s scene) {
			for _, site := range s.at(clogged...) {
				s.clog(site, time.Minute)
			}
			s.runFor(6 * time.Second)
			leader := s.cell.leader()
			require.NotNil(t, leader)
			require.NotContains(t, clogged, leader.name)
			require.False(t, s.runUntil(30*time.Second, func() bool { return s.cell.leader() != leader }), "the leadership went back")
		})
	}
}

func TestSurvivorsWithSlowDisksElectALeader(t *testing.T) {
	for seed := range uint64(20) {
		scriptIn(t, threeRegions(), seed, func(s scene) {
			s.loseRegion()
			s.syncTime = 1500 * time.Millisecond
			s.runFor(2 * time.Second)
			s.await(8*time.Second, "a leader", func() bool { l := s.cell.leader(); return l != nil && l.name[0] != 'A' })
		})
	}
}

func TestABrokenLinkCostsNoVoterItsVote(t *testing.T) {
	scriptIn(t, threeRegions(), 1, func(s scene) {
		owner, h := s.owner("B2", 0)
		s.network.split(s.region(0), s.region(1))
		s.runFor(20 * time.Second)
		require.Len(t, s.cell.voters(), 5)
		s.keeps(owner, h)
	})
}

// The leadership moves at about the time of the request, which a parent would then repeat.
func TestAnOwnerLeftWithAnOutdatedVoterIsConfirmedOrReplaced(t *testing.T) {
	for seed := range uint64(20) {
		scriptIn(t, threeRegions(), seed, func(s scene) {
			owner, _ := s.owner("B2", 0)
			waiter := s.waiter("A2")
			s.network.split(s.region(0), s.region(1))
			s.runFor(3 * time.Second)
			desired := &wire.DesiredVoters{Epoch: uint64(s.now), Sites: []string{"A1", "A2", "C1", "C2", "B1"}}
			var ask func(*wire.Reply)
			ask = func(last *wire.Reply) {
				if last == nil || last.Outcome != wire.Reply_OK {
					s.operator.request(0, &wire.Request{Desired: desired}, ask)
				}
			}
			ask(nil)
			s.await(10*time.Second, "the change of voters", func() bool { return slices.Contains(s.cell.voters(), s.byName["C2"]) })
			s.runFor(3 * time.Second)
			s.await(12*time.Second, "someone to act", func() bool { return owner.holds(key) || waiter.holds(key) })
		})
	}
}

func TestALeaderThatCouldNotReachItsMajorityIsSucceededInAnotherRegion(t *testing.T) {
	for stalls, successor := range map[bool]string{false: "A2", true: "B1"} {
		scriptIn(t, threeRegions(), 1, func(s scene) {
			s.operator.desire(0, []string{"A1", "A2", "B1", "B2", "C1"})
			s.runFor(3 * time.Second)
			if leader := s.byName["A1"]; stalls {
				leader.cloggedUntil = s.now + time.Minute
			} else {
				leader.reboot()
			}
			s.await(8*time.Second, "a successor", func() bool { l := s.cell.leader(); return l != nil && l.name != "A1" })
			require.Equal(t, successor, s.cell.leader().name)
		})
	}
}

func TestACellThatHasDroppedAVoterOutlivesTwoLostDisks(t *testing.T) {
	scriptIn(t, threeRegions(), 1, func(s scene) {
		owner, h, heal := s.loseRegion()
		s.runFor(7 * time.Second)
		s.write(owner, h)
		for _, site := range s.at("B1", "C1") {
			site.reboot()
			site.damageDisk(wiped)
			site.start()
		}
		heal()
		require.True(t, s.writesWithin(15*time.Second, owner, h))
	})
}

// The known issue, for every spread of five voters over three regions, and the sixth voter that would end it. See journal/voter-spread.md.
func TestOnlySixVotersOutliveAnyRegionAndARebootAtOnce(t *testing.T) {
	for stalledByRegion, voters := range map[[3]int][]string{
		{3, 3, 0}: {"A1", "A2", "B1", "B2", "C1"},
		{0, 3, 3}: {"A1", "B1", "B2", "C1", "C2"},
		{0, 0, 0}: {"A1", "A2", "B1", "B2", "C1", "C2"},
	} {
		for _, old := range []bool{false, true} {
			var stalled [3]int
			for region := range stalled {
				for _, victim := range voters {
					if victim[0] != "ABC"[region] && !outlivesReboot(t, voters, region, victim, old) {
						stalled[region]++
					}
				}
			}
			require.Equal(t, stalledByRegion, stalled, "%v, with an old disk: %v", voters, old)
		}
	}
}

// outlivesReboot darkens a region, and reboots a voter of another half a second later.
func outlivesReboot(t *testing.T, voters []string, region int, victim string, old bool) (writes bool) {
	scriptIn(t, threeRegions(), 1, func(s scene) {
		s.operator.desire(0, voters)
		s.await(30*time.Second, "the spread", func() bool {
			return len(s.cell.halves()) == 1 && len(s.cell.voters()) == len(voters) &&
				!slices.ContainsFunc(s.cell.voters(), func(voter *site) bool { return !slices.Contains(voters, voter.name) })
		})
		s.runFor(2 * time.Second)
		site := s.byName[victim]
		site.takeBackup()
		owner, h := s.owner([]string{"A2", "B2", "C2"}[3-region-site.region], 0)
		s.write(owner, h)
		s.network.split(s.region(region), s.sites)
		s.runFor(500 * time.Millisecond)
		site.reboot()
		if old {
			site.damageDisk(rolledBack)
		}
		s.runFor(time.Second)
		site.start()
		writes = s.writesWithin(12*time.Second, owner, h)
	})
	return writes
}

func TestSixVotersAtRandom(t *testing.T) {
	eachSeed(*firstSeed, *seedCount, func(seed uint64) bool {
		if err := runWithWitness(seed, story(t)).Err; err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
		return true
	})
}

// Two voters would both stand if their pre-votes waited for their disks.
func TestOnSlowDisksOneTermElectsALeader(t *testing.T) {
	scriptIn(t, threeRegions(), 1, func(s scene) {
		s.owner("A2", limits.MaximumTTL)
		s.waiter("C2")
		s.syncTime, s.steadySyncs = 1700*time.Millisecond, true
		s.runFor(6 * time.Second)
		old := s.cell.leader()
		term := old.members[0].core.Term()
		s.network.split(s.region(0), s.sites)
		s.await(grantWithin, "a new leader", func() bool { return s.cell.leader() != nil && s.cell.leader() != old })
		require.Equal(t, term+1, s.cell.leader().members[0].core.Term())
	})
}

// The survivors have taken entries that they have yet to sync, and vote by those.
func TestOnSlowDisksTheFirstCandidateWinsAtEveryMoment(t *testing.T) {
	for seed := range uint64(35) {
		scriptIn(t, threeRegions(), seed, func(s scene) {
			owner, _ := s.owner("A2", limits.MaximumTTL)
			waiter := s.waiter("C2")
			s.syncTime, s.steadySyncs = 1700*time.Millisecond, true
			s.runFor(6*time.Second + time.Duration(seed)*85*time.Millisecond)
			term := s.cell.leader().members[0].core.Term()
			owner.die()
			s.network.split(s.region(0), s.sites)
			s.await(grantWithin, "the waiter's turn", func() bool { return waiter.holds(key) })
			require.Equal(t, term+1, s.cell.leader().members[0].core.Term(), "seed %d", seed)
		})
	}
}

func TestACandidateOutlastsABlipInItsTerm(t *testing.T) {
	scriptIn(t, threeRegions(), 1, func(s scene) {
		s.loseRegion()
		term := s.byName["B1"].members[0].core.Term()
		s.runFor(900 * time.Millisecond)
		heal := s.network.cut(s.region(1), s.region(2))
		s.runFor(2 * time.Second)
		require.Equal(t, term+1, s.byName["B1"].members[0].core.Term())
		require.Equal(t, term, s.byName["C1"].members[0].core.Term())
		heal()
		s.await(time.Second, "a leader", func() bool { return s.byName["B1"].members[0].core.Leading() })
		require.Equal(t, term+1, s.byName["B1"].members[0].core.Term())
	})
}

func TestADeafCandidateHoldsNobodyBack(t *testing.T) {
	script(t, func(s scene) {
		s.runFor(3 * time.Second)
		candidate := s.byName["B1"]
		term := candidate.members[0].core.Term()
		s.byName["A1"].crash()
		s.awaitMoment(3*time.Second, "its term", func() bool { return candidate.members[0].core.Term() > term })
		s.network.cut(s.sites, []*site{candidate})
		s.await(5*time.Second, "a leader", func() bool { return s.cell.leader() != nil })
	})
}

func (s scene) answersWithin(limit time.Duration, owner *controller, h *holding) bool {
	op := owner.write(false, h)
	return s.runUntil(limit, func() bool {
		if op.finished && op.result == nil {
			op = owner.write(false, h)
		}
		return op.result != nil && (op.result.Code == wire.Code_OK || op.result.Code == wire.Code_FENCED || op.result.Detail == "fenced")
	})
}
