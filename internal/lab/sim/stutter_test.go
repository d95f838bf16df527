package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

// stutter pauses the leader again and again, until it says that it is starved and for ever after. Its followers are strained, so it stays.
func (s scene) stutter() *site {
	s.strainFollowers()
	leader := s.cell.leader()
	var pause func()
	pause = func() {
		s.pauseSite(leader, 500*time.Millisecond)
		s.after(1100*time.Millisecond, pause)
	}
	pause()
	s.runFor(10 * time.Second)
	s.await(time.Second, "the same leader", func() bool { return s.cell.leader() == leader })
	return leader
}

func TestAStarvedLeaderWithoutTCPIsWaitedForOnlyOnce(t *testing.T) {
	scriptIn(t, threeRegions(), 1, func(s scene) {
		s.runFor(5 * time.Second)
		leader := s.stutter()
		s.clog(leader, time.Minute)
		s.await(10*time.Second, "another leader", func() bool { return s.cell.leader() != nil && s.cell.leader() != leader })
	})
}

func TestAStarvedLeaderHandsOverAcrossALinkThatHasFailed(t *testing.T) {
	scriptIn(t, threeRegions(), 1, func(s scene) {
		owner, _ := s.owner("A2", 0)
		s.stutter()
		s.network.split(s.region(0), s.region(2))
		owner.die()
		s.take(s.addController(s.byName["C2"], &wire.Controller{Name: "waiter"}, 0))
	})
}

// The leader waits 5 s for its starved followers. They must not then wait as long for it.
func TestAStarvedLeaderThatTurnsDeafIsWaitedForOnlyOnce(t *testing.T) {
	require.Less(t, slowestOf(t, threeRegions(), 10, func(s scene) time.Duration {
		s.starve(300 * time.Millisecond)
		s.network.cut(s.except(s.region(0)...), s.region(0))
		return s.await(time.Minute, "a leader elsewhere", func() bool { return s.cell.leader() != nil && s.cell.leader().region != 0 })
	}), leaderWithin)
}

// A known issue. The election needs region C, which is cut off for a third of the time.
func TestBlipsStillPutOffTheSuccessorOfADeafStarvedLeader(t *testing.T) {
	slowest := slowestOf(t, threeRegions(), 30, func(s scene) time.Duration {
		s.starve(400 * time.Millisecond)
		var blip func()
		blip = func() {
			s.after(800*time.Millisecond, s.network.split(s.region(2), s.except(s.region(2)...)))
			s.after(2500*time.Millisecond, blip)
		}
		blip()
		s.runFor(s.between(5*time.Second, 8*time.Second))
		s.network.cut(s.except(s.region(0)...), s.region(0))
		return s.await(13*time.Second, "a leader elsewhere", func() bool { return s.cell.leader() != nil && s.cell.leader().region != 0 })
	})
	require.Greater(t, slowest, leaderWithin, "the known issue is gone")
}

// The leader waits 7.5 s for its connections.
func TestStarvedFollowersTooWaitOnlyOnceForALeaderWithoutTCP(t *testing.T) {
	scriptIn(t, threeRegions(), 1, func(s scene) {
		s.starve(300 * time.Millisecond)
		old := s.cell.leader()
		s.clog(old, time.Minute)
		s.await(10500*time.Millisecond, "another leader", func() bool { return s.cell.leader() != nil && s.cell.leader() != old })
	})
}
