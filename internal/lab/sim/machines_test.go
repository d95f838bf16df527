package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/kestrel/internal/wire"
)

// needsRule plays a script that must pass, and must split the log once any one of the bugs is planted.
func needsRule(t *testing.T, fleet shape, act func(s scene), bugs ...bug) {
	t.Helper()
	scriptIn(t, fleet, 1, act)
	for _, planted := range bugs {
		w := newWorld(1, story(t))
		w.shape, w.quiet, w.bug = fleet, true, planted
		var broken violation
		err := w.play(func() {
			w.found()
			s := scene{w, t, w.ledgers[0], w.addOperator(w.sites[len(w.sites)-1])}
			s.await(5*time.Second, "the cells to start", func() bool { return w.unsettled() == "" })
			act(s)
		}).Err
		require.True(t, errors.As(err, &broken), "%s: %v", planted, err)
		require.Equal(t, replicasAgree, broken.rule, "%s: %v", planted, err)
	}
}

func (s scene) settle() {
	s.t.Helper()
	s.await(30*time.Second, "the cells to settle", func() bool { return s.unsettled() == "" })
}

// staysLeaderless cuts some sites off, and gives a leader among them the time to commit.
func (s scene) staysLeaderless(side []*site) {
	s.network.heal()
	s.network.split(side, s.except(side...))
	for _, site := range side {
		site.start()
	}
	led := s.runUntil(20*time.Second, s.leads(side))
	s.runFor(3 * time.Second)
	require.False(s.t, led)
}

// C1 moves while A1 and B1 reboot, so a recovery election gives it its seat. Only those three have the write.
func TestAMarkIsVoidOnceARecoveryElectionHasSeatedALaterRun(t *testing.T) {
	needsRule(t, plainShape(), func(s scene) {
		mover := s.byName["C1"]
		mover.leaveMachine(false)
		s.powerCut(s.at("A1", "B1", "C1")...)
		s.settle()
		owner, h := s.owner("A2", 0)
		for _, site := range s.at("D1", "E1") {
			site.crash()
		}
		s.write(owner, h)
		mover.returnToMachine()
		s.staysLeaderless(s.at("C1", "D1", "E1"))
		s.healAll()
		require.EqualValues(t, 1, s.model.records[key].version)
	}, trustsEarlierRun)
}

// E1 misses the recovery election, and D1 all entries after it. D1 cannot reach C1, so only its vote can tell E1.
func TestAVoteTellsItsCandidateOfALaterRun(t *testing.T) {
	needsRule(t, plainShape(), func(s scene) {
		mover, pledger, unaware := s.byName["C1"], s.byName["D1"], s.byName["E1"]
		s.runFor(5 * time.Second)
		unaware.crash()
		mover.leaveMachine(true)
		floor := s.identity("D1").Floor
		s.powerCut(s.at("A1", "C1")...)
		s.runFor(time.Second)
		s.vouch("A1")
		s.awaitMoment(10*time.Second, "a pledge", func() bool { return s.identity("D1").Floor > floor })
		s.clog(pledger, time.Minute)
		s.awaitLeader(10 * time.Second)
		s.runFor(time.Second)
		mover.returnToMachine()
		s.network.split(s.at("A1", "B1"), s.sites)
		s.network.split(s.at("C1"), s.at("D1"))
		s.runFor(5 * time.Second)
		for _, site := range s.at("A1", "B1") {
			s.network.breakStreams(site)
		}
		pledger.cloggedUntil = 0
		mover.start()
		unaware.start()
		led := s.runUntil(20*time.Second, s.leads(s.at("C1", "D1", "E1")))
		s.runFor(3 * time.Second)
		require.False(t, led)
		s.healAll()
	}, votesHideRuns)
}

// E1 misses the swap of C1's identities, and D1 all that follows it. Only the log has told D1 of the later run.
func TestAMarkIsVoidOnceALaterRunHasBeenSwappedIn(t *testing.T) {
	needsRule(t, plainShape(), func(s scene) {
		owner, h := s.owner("A2", 0)
		mover, witness := s.byName["C1"], s.byName["D1"]
		s.byName["E1"].crash()
		s.network.split(s.at("C1"), s.at("D1"))
		mover.leaveMachine(true)
		mover.start()
		s.awaitMoment(10*time.Second, "the swap", func() bool {
			entry := witness.images[0].log[witness.members[0].core.LastIndex()]
			return entry.GetType() == raftpb.EntryConfChangeV2 && decodeChange(entry).GetTransition() == raftpb.ConfChangeTransitionJointExplicit
		})
		s.runFor(5 * time.Millisecond)
		witness.crash()
		s.write(owner, h)
		s.runFor(2 * time.Second)
		mover.returnToMachine()
		s.staysLeaderless(s.at("C1", "D1", "E1"))
		s.healAll()
	}, trustsEarlierRun)
}

// C1 has moved, and the cell has no voter to spare. Its old machine then boots, for a moment or for long enough to catch up.
func TestAReplacedMachineThatBootsCostsItsSuccessorNoVote(t *testing.T) {
	for _, date := range []int64{0, 1, today, lastDate} {
		for _, stay := range []time.Duration{300 * time.Millisecond, 10 * time.Second} {
			fleet := plainShape()
			fleet.voters = 3
			scriptIn(t, fleet, 1, func(s scene) {
				mover := s.byName["C1"]
				s.runFor(2 * time.Second)
				mover.takeBackup()
				mover.date = today
				mover.leaveMachine(false)
				mover.start()
				s.runFor(time.Second)
				s.settle()
				owner, h := s.owner("A2", 0)
				s.byName["B1"].crash()
				s.write(owner, h)

				mover.date = date
				mover.bootStray()
				s.runFor(stay)
				mover.returnToMachine()
				mover.start()
				require.True(t, s.writesWithin(grantWithin, owner, h), "date %d, for %v", date, stay)
				s.healAll()
			})
		}
	}
}

// Each machine's clock is behind the one before, and none has the disk of the last.
func TestASiteIsSeatedAgainWhateverItsDate(t *testing.T) {
	script(t, func(s scene) {
		mover := s.byName["C1"]
		for _, date := range []int64{lastDate, today, 1, -day} {
			mover.date = date
			mover.leaveMachine(false)
			mover.start()
			s.runFor(time.Second)
			s.settle()
		}
	})
}

// D1 and E1 have seen C1 apply a write since the image. Without that nothing could tell this from a pause.
func TestAMachineRestoredWithItsMemoryIsExposedByPeersThatHaveSeenItGoOn(t *testing.T) {
	script(t, func(s scene) {
		owner, h := s.owner("A2", 0)
		restored := s.byName["C1"]
		restored.left = &machine{restored.copyDisk(), restored.marks}
		s.write(owner, h)
		s.runFor(5 * time.Second)
		for _, site := range s.at("D1", "E1") {
			site.crash()
		}
		s.write(owner, h)
		restored.returnToMachine()
		s.staysLeaderless(s.at("C1", "D1", "E1"))
		s.healAll()
		require.EqualValues(t, 2, s.model.records[key].version)
	})
}

// D1 and E1 have seen C1 go on in cell 1 alone. The write that they lack is in cell 0.
func TestAMachineThatOneCellExposesVotesInNoOther(t *testing.T) {
	needsRule(t, plainShape(), func(s scene) {
		restored := s.byName["C1"]
		s.runFor(5 * time.Second)
		restored.left = &machine{restored.copyDisk(), restored.marks}
		s.operator.desire(1, []string{"B1", "A1", "C1", "D1", "E1"})
		s.runFor(5 * time.Second)
		for _, site := range s.at("D1", "E1") {
			site.crash()
		}
		s.write(s.owner("A2", 0))
		restored.returnToMachine()
		s.staysLeaderless(s.at("C1", "D1", "E1"))
		require.Equal(t, wire.Trust_OUTDATED, restored.members[0].core.Status().Trust, "nobody may vouch for it")
		s.healAll()
		require.EqualValues(t, 1, s.model.records[key].version)
		s.runFor(time.Second)
		for _, m := range restored.members {
			require.False(t, m.core.Status().WentBack, "%v has caught up", m)
		}
	}, keepsExposure)
}

// A1 and E1 are switched off and replaced, A1 with a log that is longer than the change's. B1 and C1 are drained, and
// get new disks and then the maps. D1 goes back to before all this.
func TestFormerVotersWithNewDisksReviveNothing(t *testing.T) {
	needsRule(t, plainShape(), func(s scene) {
		leader, restored := s.byName["A1"], s.byName["D1"]
		off, drained := s.at("A1", "E1"), s.at("B1", "C1")
		s.runFor(2 * time.Second)
		s.network.split(s.at("A1"), s.except(leader))
		for range 200 {
			leader.members[0].do(func() { leader.members[0].core.Propose(wire.Encode(&wire.Command{}), 0, func(bool) {}) })
			s.runFor(time.Millisecond)
		}
		restored.takeBackup()
		for _, site := range off {
			site.reboot()
		}
		s.network.breakStreams(leader)
		// None of its tail may arrive late.
		s.runFor(3 * time.Second)
		s.network.heal()
		s.awaitLeader(5 * time.Second)
		s.owner("C2", 0)
		for _, desired := range [][]string{{"B1", "D1", "C1", "A2", "E2"}, {"B2", "D1", "C2", "A2", "E2"}} {
			s.operator.requestAt("D1", 0, &wire.Request{Desired: &wire.DesiredVoters{Epoch: uint64(s.now), Sites: desired}}, func(*wire.Reply) {})
			s.await(30*time.Second, "the change", func() bool {
				return !slices.ContainsFunc(s.cell.voters(), func(site *site) bool { return !slices.Contains(desired, site.name) })
			})
		}
		s.runFor(5 * time.Second)
		for _, site := range drained {
			site.reboot()
			site.damageDisk(wiped)
			site.start()
			s.await(5*time.Second, "the maps", func() bool { return !site.damaged(0) })
		}
		restored.reboot()
		restored.damageDisk(rolledBack)
		s.staysLeaderless(slices.Concat(off, drained, []*site{restored}))
	}, ignoresMaps, ignoresMappedTerm)
}

// A1's old disk ends in entries that were never committed. The next leader has replaced them, and remembers that A1 has its own.
func TestAnOldDiskAppliesNoTailThatWasReplaced(t *testing.T) {
	scriptIn(t, plainShape(), 1, func(s scene) {
		owner, h := s.owner("A2", 0)
		old, cutOff := s.byName["A1"], s.at("A1", "A2")
		require.True(t, s.leads(cutOff)())
		s.network.split(cutOff, s.except(cutOff...))
		for range 20 {
			owner.write(false, h)
			s.runFor(25 * time.Millisecond)
		}
		s.await(10*time.Second, "another leader", s.leads(s.except(cutOff...)))
		old.crash()
		s.byName["A2"].crash()
		old.left = &machine{old.copyDisk(), old.marks}
		s.network.heal()
		old.start()
		s.runFor(3 * time.Second)
		old.returnToMachine()
		old.start()
		s.runFor(3 * time.Second)

		heir, h := s.owner("B2", 0)
		for range 30 {
			s.write(heir, h)
		}
		s.healAll()
	})
}
