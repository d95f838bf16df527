package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// keepWriting has an owner write five times a second, and fails if it loses its lease.
func (s scene) keepWriting(owner *controller, length time.Duration, each func()) {
	h := owner.holding(key)
	for until := s.now + length; s.now < until; s.runFor(200 * time.Millisecond) {
		require.Same(s.t, h, owner.holding(key))
		owner.write(false, h)
		each()
	}
}

func TestALeaderWithASlowLinkGivesWayAndGetsNothingBackUntilItIsWell(t *testing.T) {
	for _, delay := range []time.Duration{400 * time.Millisecond, 700 * time.Millisecond, 1500 * time.Millisecond} {
		script(t, func(s scene) {
			s.runFor(10 * time.Second)
			owner, _ := s.owner("A2", 0)
			slow := s.cell.leader()
			slow.linkDelay = delay
			s.keepWriting(owner, 4*time.Second, func() {})
			next := s.cell.leader()
			require.NotNil(t, next, delay)
			require.NotSame(t, slow, next, delay)
			s.keepWriting(owner, 90*time.Second, func() { require.NotSame(t, slow, s.cell.leader(), delay) })
			slow.linkDelay = 0
			s.await(time.Minute, "the first voter's return", func() bool { return s.cell.leader() == slow })
		})
	}
}

func TestALeaderThatAloneStuttersIsReplacedAndGetsNothingBack(t *testing.T) {
	const ms = time.Millisecond
	for _, stall := range []time.Duration{400 * ms, 500 * ms, 900 * ms, 1500 * ms, 4000 * ms} {
		for _, run := range []time.Duration{10 * ms, 600 * ms} {
			scriptIn(t, threeRegions(), 1, func(s scene) {
				s.runFor(10 * time.Second)
				owner, _ := s.owner("C2", 0)
				stuttering := s.cell.leader()
				var pause func()
				pause = func() {
					s.pauseSite(stuttering, stall)
					s.after(stall+run, pause)
				}
				pause()
				s.keepWriting(owner, 3*time.Second, func() {})
				if stall < 500*ms {
					// A leader with so little work sleeps through up to half of such a stall, and needs more of them to tell.
					s.keepWriting(owner, 2*time.Second, func() {})
				}
				next := s.cell.leader()
				require.NotNil(t, next, "%v %v", stall, run)
				require.NotSame(t, stuttering, next, "%v %v", stall, run)
				s.keepWriting(owner, 90*time.Second, func() { require.NotSame(t, stuttering, s.cell.leader(), "%v %v", stall, run) })
			})
		}
	}
}

func TestALeaderStaysWhenEveryLinkIsAsSlow(t *testing.T) {
	script(t, func(s scene) {
		s.runFor(10 * time.Second)
		leader := s.cell.leader()
		term := leader.members[0].core.Term()
		for _, site := range s.sites {
			site.linkDelay = 200 * time.Millisecond
		}
		s.runFor(time.Minute)
		require.Equal(t, term, leader.members[0].core.Term())
	})
}

func TestALeaderStaysThroughPausesAndBlips(t *testing.T) {
	script(t, func(s scene) {
		s.runFor(10 * time.Second)
		owner, _ := s.owner("A2", 0)
		leader := s.cell.leader()
		term := leader.members[0].core.Term()
		for range 5 {
			s.pauseSite(leader, 700*time.Millisecond)
			s.keepWriting(owner, 3*time.Second, func() {})
			s.after(700*time.Millisecond, s.network.split([]*site{leader}, s.sites))
			s.keepWriting(owner, 3*time.Second, func() {})
		}
		require.Equal(t, term, leader.members[0].core.Term())
	})
}

// Every node is starved, and so every part waits its longest.
func TestAStarvedCellThatLosesItsLeaderAndAnOwnerFailsOverInTime(t *testing.T) {
	for _, stall := range []time.Duration{300 * time.Millisecond, 700 * time.Millisecond, 1200 * time.Millisecond} {
		for _, lost := range [][]string{{"A1"}, {"A1", "A2"}} {
			script(t, func(s scene) {
				s.runFor(10 * time.Second)
				owner, _ := s.owner("A2", 0)
				waiter, leader := s.waiter("C2"), s.cell.leader()
				s.starve(stall)
				require.True(t, leader.members[0].core.Starved)
				require.True(t, leader.members[0].core.Leading())
				require.False(t, waiter.holds(key))
				owner.die()
				for _, site := range s.at(lost...) {
					site.crash()
				}
				s.await(grantWithin, "the waiter's turn", func() bool { return waiter.holds(key) })
			})
		}
	}
}

func TestAStarvedCellFailsOverInTimeAtEveryMoment(t *testing.T) {
	for seed := range uint64(50) {
		for _, lost := range [][]string{{"A1"}, {"A1", "A2"}} {
			scriptIn(t, plainShape(), seed+1, func(s scene) {
				s.runFor(10*time.Second + time.Duration(seed)*200*time.Millisecond)
				owner, _ := s.owner("A2", 0)
				waiter := s.waiter("C2")
				s.starve(1200 * time.Millisecond)
				owner.die()
				for _, site := range s.at(lost...) {
					site.crash()
				}
				s.await(grantWithin, "the waiter's turn", func() bool { return waiter.holds(key) })
			})
		}
	}
}

func TestStallsOfNearlyATTLPutOffNoFailover(t *testing.T) {
	require.Zero(t, lateUnderStalls(t, 1600*time.Millisecond))
}

// lateUnderStalls counts the late grants in ten runs, in each of which the leader dies with the owner.
func lateUnderStalls(t *testing.T, stall time.Duration) int {
	late := 0
	for seed := range uint64(10) {
		scriptIn(t, plainShape(), seed, func(s scene) {
			s.runFor(10*time.Second + time.Duration(seed)*300*time.Millisecond)
			owner, _ := s.owner("A2", 0)
			waiter := s.waiter("C2")
			s.starve(stall)
			owner.die()
			s.byName["A1"].crash()
			if !s.runUntil(grantWithin, func() bool { return waiter.holding(key) != nil }) {
				late++
			}
		})
	}
	return late
}

// starve has every node run for half a second between stalls, each at its own times. The stalls grow to their length.
func (s scene) starve(stall time.Duration) {
	began := s.now
	for i, site := range s.sites {
		var pause func()
		pause = func() {
			length := min(stall, 300*time.Millisecond+(s.now-began)/10)
			s.pauseSite(site, length)
			s.after(length+500*time.Millisecond+time.Duration(i)*7*time.Millisecond, pause)
		}
		pause()
	}
	s.runFor(30 * time.Second)
}
