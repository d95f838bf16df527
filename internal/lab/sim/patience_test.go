package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

// strainFollowers has their nodes find their timers a little late from now on, as on a full machine. None could then do better than the leader.
func (s scene) strainFollowers() {
	for _, follower := range s.except(s.cell.leader()) {
		follower.lateness = 30 * time.Millisecond
	}
}

// stumble pauses the leader of strained followers for less than it takes to replace it.
func (s scene) stumble() *site {
	s.strainFollowers()
	leader := s.cell.leader()
	s.pauseSite(leader, 750*time.Millisecond)
	s.runFor(1200 * time.Millisecond)
	return leader
}

func TestALeaderThatHasStumbledIsWaitedFor(t *testing.T) {
	for _, stumbled := range []bool{false, true} {
		scriptIn(t, threeRegions(), 1, func(s scene) {
			leader := s.cell.leader()
			if s.runFor(5 * time.Second); stumbled {
				s.stumble()
			}
			s.pauseSite(leader, 1800*time.Millisecond)
			s.runFor(3 * time.Second)
			require.Equal(t, stumbled, s.cell.leader() == leader)
		})
	}
}

func TestALeaderThatHasStumbledIsNotWaitedForWhenItsRegionGoesDark(t *testing.T) {
	scriptIn(t, threeRegions(), 1, func(s scene) {
		s.runFor(5 * time.Second)
		s.stumble()
		s.network.split(s.region(0), s.sites)
		s.await(1600*time.Millisecond, "a new leader", func() bool { return s.cell.leader() != nil && s.cell.leader().region != 0 })
	})
}

func TestWordThatTheLeaderIsGoneHastensItsSuccessorAndUnseatsNoLiveOne(t *testing.T) {
	scriptIn(t, threeRegions(), 1, func(s scene) {
		s.runFor(5 * time.Second)
		leader := s.cell.leader()
		tell := func() {
			for _, voter := range s.cell.voters() {
				voter.members[0].core.Gone(leader.name)
			}
		}
		for range 40 {
			tell()
			s.runFor(70 * time.Millisecond)
		}
		require.Equal(t, leader, s.cell.leader())

		s.pauseSite(leader, time.Minute)
		s.runFor(150 * time.Millisecond)
		tell()
		s.await(800*time.Millisecond, "a new leader", func() bool { return s.cell.leader() != nil && s.cell.leader() != leader })
	})
}

func TestSuccessorsPadTheirLinksAsSoonAsTheCellHasGrown(t *testing.T) {
	for seed := range uint64(5) {
		scriptIn(t, threeRegions(), seed, func(s scene) {
			command := wire.Encode(&wire.Command{Operations: []*wire.Operation{{Identity: strings.Repeat("x", 300<<10)}}})
			s.cell.leader().members[0].core.Propose(command, 0, func(bool) {})
			s.runFor(time.Second)
			for _, voter := range s.cell.voters() {
				require.Equal(t, voter.region == 1, voter.warmed > 1<<20, "seed %d: %s", seed, voter)
			}
		})
	}
}

func TestALateLeaderCausesNoPadding(t *testing.T) {
	scriptIn(t, threeRegions(), 1, func(s scene) {
		command := wire.Encode(&wire.Command{Operations: []*wire.Operation{{Identity: strings.Repeat("x", 300<<10)}}})
		s.cell.leader().members[0].core.Propose(command, 0, func(bool) {})
		s.runFor(5 * time.Second)
		before := map[*site]int{}
		for _, voter := range s.cell.voters() {
			before[voter] = voter.warmed
		}
		// The leader's neighbour gets the longest log, and so the first turn to stand.
		leader := s.cell.leader()
		for _, far := range slices.Concat(s.region(1), s.region(2)) {
			s.clog(far, 2*time.Second)
		}
		leader.members[0].receive(leader.name, &wire.Envelope{Request: &wire.Request{Command: command}})
		s.runFor(300 * time.Millisecond)
		s.pauseSite(leader, 900*time.Millisecond)
		s.runFor(3 * time.Second)
		for _, voter := range s.cell.voters() {
			require.Equal(t, voter.region == 1, voter.warmed > 1<<20, "only the successor's region prepares for a burst: %s", voter)
			require.Equal(t, before[voter], voter.warmed, "%s", voter)
		}
	})
}

func TestAReadIsAnsweredThoughItsQuorumTakesLongerThanItsRetry(t *testing.T) {
	scriptIn(t, threeRegions(), 1, func(s scene) {
		s.runFor(5 * time.Second)
		for range 10 {
			for from, row := range s.network.roundTrips {
				for to := range row {
					if from != to {
						row[to] = min(row[to]+100*time.Millisecond, time.Second)
					}
				}
			}
			s.runFor(time.Second)
		}
		var answer *wire.Answer
		leader := s.cell.leader().name
		s.newcomer(leader).readAt(leader, 0, key, func(a *wire.Answer) { answer = a })
		s.await(2500*time.Millisecond, "the answer", func() bool { return answer != nil })
	})
}

func TestAStarvedLeaderOfStrainedFollowersIsKeptUntilItDies(t *testing.T) {
	scriptIn(t, threeRegions(), 1, func(s scene) {
		s.runFor(5 * time.Second)
		s.strainFollowers()
		leader := s.cell.leader()
		starve := func() {
			for range 20 {
				s.pauseSite(leader, 350*time.Millisecond)
				s.runFor(360 * time.Millisecond)
			}
		}
		starve()
		s.pauseSite(leader, 3500*time.Millisecond)
		s.runFor(4 * time.Second)
		require.Equal(t, leader, s.cell.leader())

		starve()
		s.pauseSite(leader, time.Minute)
		s.await(6500*time.Millisecond, "a new leader", func() bool { return s.cell.leader() != nil && s.cell.leader() != leader })
	})
}
