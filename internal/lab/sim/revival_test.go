package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

// rollBack reboots sites on their last backups.
func (s scene) rollBack(sites ...*site) {
	for _, site := range sites {
		site.reboot()
		site.damageDisk(rolledBack)
		site.start()
	}
}

func (s scene) leads(sites []*site) func() bool {
	return func() bool {
		return slices.ContainsFunc(sites, func(site *site) bool { return site.members[0] != nil && site.members[0].core.Leading() })
	}
}

// D1 and E1 are replaced while cut off, and never learn of it. A1 and B1 then go back to before that.
func TestFormerVotersAndOldDisksReviveNothing(t *testing.T) {
	script(t, func(s scene) {
		owner, h := s.owner("C2", 0)
		restored, former := s.at("A1", "B1"), s.at("D1", "E1")
		for _, site := range restored {
			site.takeBackup()
		}
		s.network.split(former, s.except(former...))
		desired := &wire.DesiredVoters{Epoch: uint64(s.now), Sites: []string{"C1", "D2", "E2", "A1", "B1"}}
		s.operator.requestAt("A1", 0, &wire.Request{Desired: desired}, func(*wire.Reply) {})
		s.await(30*time.Second, "the change", func() bool { return slices.Equal(s.cell.voters(), s.at("A1", "B1", "C1", "D2", "E2")) })
		s.runFor(3 * time.Second)
		s.write(owner, h)

		stale := slices.Concat(restored, former)
		s.network.heal()
		s.network.split(stale, s.except(stale...))
		s.rollBack(restored...)
		require.False(t, s.runUntil(30*time.Second, s.leads(stale)))
		s.write(owner, h)
		s.healAll()
		require.EqualValues(t, 2, s.model.records[key].version)
	})
}

// Only A1, B1 and C1 have the write.
func TestTwoOldDisksWaitForTheVoterThatRemembers(t *testing.T) {
	script(t, func(s scene) {
		owner, h := s.owner("A2", 0)
		restored := s.at("B1", "C1")
		for _, site := range restored {
			site.takeBackup()
		}
		s.network.split(s.at("D1", "E1"), s.sites)
		s.write(owner, h)
		s.byName["A1"].reboot()
		s.rollBack(restored...)
		s.network.heal()
		require.False(t, s.runUntil(30*time.Second, s.leads(s.sites)))
		s.healAll()
		require.EqualValues(t, 1, s.model.records[key].version)
	})
}

func TestNobodyCanVouchForADiskBehindItsMark(t *testing.T) {
	script(t, func(s scene) {
		owner, h := s.owner("A2", 0)
		restored := s.byName["C1"]
		restored.takeBackup()
		s.network.split(s.at("D1", "E1"), s.sites)
		s.write(owner, h)
		for _, site := range s.at("A1", "B1", "C1") {
			site.crash()
		}
		restored.damageDisk(rolledBack)
		restored.start()
		s.network.heal()
		// The finding outlives the mark.
		for range 2 {
			s.runFor(time.Second)
			s.vouch("C1")
			require.False(t, s.runUntil(10*time.Second, s.leads(s.sites)))
			s.powerCut(restored)
		}
		s.healAll()
		require.EqualValues(t, 1, s.model.records[key].version)
	})
}

// D1 and E1 have seen C1 apply the first write, and only its own disk and two absent ones have the second.
func TestNobodyCanVouchForADiskThatPeersKnowToBeOld(t *testing.T) {
	for _, old := range []bool{false, true} {
		script(t, func(s scene) {
			owner, h := s.owner("A2", 0)
			restored, survivors := s.byName["C1"], s.at("C1", "D1", "E1")
			restored.takeBackup()
			s.write(owner, h)
			s.runFor(5 * time.Second)
			for _, site := range s.at("D1", "E1") {
				site.reboot()
			}
			s.write(owner, h)
			for _, site := range s.at("A1", "B1", "C1") {
				site.reboot()
			}
			if old {
				restored.damageDisk(rolledBack)
			}
			s.powerCut(survivors...)
			for _, site := range survivors {
				s.vouch(site.name)
			}
			require.Equal(t, !old, s.runUntil(10*time.Second, s.leads(survivors)))
			require.Equal(t, old, restored.members[0].core.Status().WentBack)
			s.healAll()
			require.EqualValues(t, 2, s.model.records[key].version)
		})
	}
}

func TestRecoveryElectionWaitsForSlowDisks(t *testing.T) {
	for seed := range uint64(6) {
		scriptIn(t, threeRegions(), seed, func(s scene) {
			s.runFor(2 * time.Second)
			s.syncTime, s.steadySyncs = 1800*time.Millisecond, true
			s.powerCut(s.sites...)
			s.awaitLeader(30 * time.Second)
		})
	}
}

func TestANewGroupStartsWithoutOneFounder(t *testing.T) {
	w := newWorld(1, story(t))
	w.shape, w.quiet = plainShape(), true
	require.NoError(t, w.play(func() {
		w.found()
		w.byName["A1"].crash()
		scene{world: w, t: t, cell: w.ledgers[0]}.awaitLeader(5 * time.Second)
	}).Err)
}

func TestSlowDisksEverywhereKeepTheirLeader(t *testing.T) {
	scriptIn(t, threeRegions(), 1, func(s scene) {
		owner, h := s.owner("A2", 0)
		s.syncTime, s.steadySyncs = 3*time.Second, true
		for range 5 {
			require.True(t, s.writesWithin(15*time.Second, owner, h))
		}
		s.keeps(owner, h)
	})
}
