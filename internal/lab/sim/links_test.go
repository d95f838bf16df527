package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// D2 has no voter in its region, and reaches three of the five.
func TestAStandbyThatOnlyTheLeaderMissesInherits(t *testing.T) {
	script(t, func(s scene) {
		s.operator.desire(0, []string{"A1", "A2", "B1", "B2", "C1"})
		s.runFor(15 * time.Second)
		owner := s.addController(s.byName["B2"], &wire.Controller{Name: "owner", Pool: "p"}, 0)
		s.take(owner)
		standby := s.addController(s.byName["D2"], &wire.Controller{Name: "standby", Pool: "p"}, 10)
		s.runFor(3 * time.Second)
		s.network.split(s.region(0), s.region(3))
		s.runFor(3 * time.Second)
		owner.die()
		s.await(grantWithin, "the standby to inherit", func() bool { return standby.holds(key) })
	})
}

// The slow standbys' renewals pass and their writes do not. One of them is nearest to the leader.
func TestAProvenStandbyInheritsBeforeASlowOne(t *testing.T) {
	script(t, func(s scene) {
		owner := s.addController(s.byName["B2"], &wire.Controller{Name: "owner", Pool: "p"}, 0)
		s.take(owner)
		for _, site := range []string{"A2", "C2"} {
			s.addController(s.byName[site], &wire.Controller{Name: "slow", Pool: "p"}, 10)
		}
		standby := s.addController(s.byName["D2"], &wire.Controller{Name: "standby", Pool: "p"}, 10)
		s.runFor(3 * time.Second)
		for _, site := range s.at("A2", "C2") {
			s.clog(site, time.Minute)
		}
		s.runFor(7 * time.Second)
		owner.die()
		s.await(5*time.Second, "the proven standby to inherit", func() bool { return standby.holds(key) })
	})
}

// The second has had no grant to miss, so it still seems fit, and it is nearest to the leader.
func TestAStandbyBesideOneThatWasCutOffInheritsLast(t *testing.T) {
	script(t, func(s scene) {
		owner := s.addController(s.byName["A2"], &wire.Controller{Name: "owner", Pool: "p"}, 0)
		s.take(owner)
		beside := s.addController(s.byName["A2"], &wire.Controller{Name: "beside", Pool: "p"}, 10)
		far := s.addController(s.byName["D2"], &wire.Controller{Name: "far", Pool: "p"}, 10)
		s.runFor(3 * time.Second)
		owner.stalled = true
		s.await(grantWithin, "a standby to inherit", func() bool { return beside.holds(key) || far.holds(key) })
		require.True(t, far.holds(key))

		far.die()
		s.await(grantWithin, "the last standby to inherit", func() bool { return beside.holds(key) })
	})
}

// C2 reaches B1, B2 and C1, but C1 gets no log from a leader in region A.
func TestAControllerThatComesAfterALinkHasFailedIsConfirmed(t *testing.T) {
	scriptIn(t, threeRegions(), 1, func(s scene) {
		owner, _ := s.owner("A2", 0)
		s.network.split(s.region(0), s.region(2))
		s.runFor(5 * time.Second)
		waiter := s.waiter("C2")
		owner.die()
		s.await(grantWithin, "the waiter's turn", func() bool { return waiter.holds(key) })
		leader, h := s.cell.leader(), waiter.holding(key)
		s.runFor(30 * time.Second)
		if s.cell.leader() != leader || !waiter.holds(key) || waiter.holding(key) != h {
			t.Fatalf("the lead or the lease has moved again%s", s.cell.describe())
		}
	})
}

func TestRestartsOfVotersDoNotRestartALongTTL(t *testing.T) {
	for _, restarted := range [][]string{{"B1", "C1", "D1"}, {"A1", "B1", "C1", "D1"}} {
		script(t, func(s scene) {
			owner, _ := s.owner("B2", limits.MaximumTTL)
			waiter := s.waiter("C2")
			owner.die()
			died := s.now
			s.runFor(6 * time.Second)
			for _, site := range s.at(restarted...) {
				site.crash()
				site.start()
				s.runFor(time.Second)
			}
			s.await(died+13*time.Second-s.now, "the waiter's turn", func() bool { return waiter.holds(key) })
		})
	}
}

func TestALongTTLThatWasWarnedOfIsConfirmedAgain(t *testing.T) {
	script(t, func(s scene) {
		owner, h := s.owner("B2", limits.MaximumTTL)
		s.waiter("C2")
		owner.pause(6 * time.Second)
		s.runFor(4 * time.Second)
		for _, site := range s.at("B1", "C1", "D1") {
			site.crash()
			site.start()
		}
		s.runFor(2 * limits.MaximumTTL)
		s.keeps(owner, h)
	})
}
