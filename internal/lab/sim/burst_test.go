package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// The owner falls silent ahead of its region, so the reports are in hand before the election ends.
func TestANewLeaderCommitsAnExpiryInOneRoundTrip(t *testing.T) {
	for seed := range uint64(12) {
		scriptIn(t, threeRegions(), seed, func(s scene) {
			s.owner("A2", []time.Duration{limits.DefaultTTL, limits.MinimumTTL}[seed/6])
			s.waiter("B2")
			s.network.split([]*site{s.byName["A2"]}, s.sites)
			s.runFor(time.Second)
			s.network.split(s.region(0), s.sites)
			s.await(3*time.Second, "a new leader", func() bool { return s.cell.leader() != nil && s.cell.leader().region != 0 })
			took := s.await(time.Second, "the expiry", func() bool { return s.counts.Expiries > 0 })
			require.Less(t, took, s.network.RoundTrip("B", "C")*3/2, "seed %d", seed)
		})
	}
}

func TestAWeakenedCellDealsToItsVotersSitesLast(t *testing.T) {
	fleet := threeRegions()
	fleet.sitesPerRegion = 3
	for seed := range uint64(4) {
		scriptIn(t, fleet, seed, func(s scene) {
			s.operator.desire(0, []string{"A1", "A2", "B1", "B2", "C1"})
			s.take(s.addController(s.byName["A3"], &wire.Controller{Name: "owner", Pool: "pool"}, 0))
			beside := s.addController(s.byName["B2"], &wire.Controller{Name: "beside", Pool: "pool"}, 100)
			apart := s.addController(s.byName["B3"], &wire.Controller{Name: "apart", Pool: "pool"}, 1)
			s.runFor(12 * time.Second)
			s.network.split(s.region(0), s.sites)
			s.await(3*time.Second, "an heir", func() bool { return beside.holds(key) || apart.holds(key) })
			require.True(t, apart.holds(key))
		})
	}
}

// expiries lists the entries that end sessions.
func (s scene) expiries() []*wire.Proposal {
	return s.proposals(func(command *wire.Command) bool { return len(command.Expire) > 0 })
}

// proposals lists the entries whose commands match.
func (s scene) proposals(match func(*wire.Command) bool) (proposals []*wire.Proposal) {
	for _, p := range s.cell.pages[2:] {
		if p.entry.GetType() != raftpb.EntryNormal {
			continue
		}
		if proposal := decode[wire.Proposal](p.entry.Data); match(decode[wire.Command](proposal.Command)) {
			proposals = append(proposals, proposal)
		}
	}
	return proposals
}

// The second owner's TTL is a little longer, so its sponsors tell of it in their next message.
func TestOwnersThatDieTogetherEndInOneEntry(t *testing.T) {
	for seed := range uint64(12) {
		scriptIn(t, threeRegions(), seed, func(s scene) {
			first, _ := s.owner("A2", limits.DefaultTTL)
			second := s.addController(s.byName["A2"], &wire.Controller{Name: "second", TtlMs: first.spec.TtlMs + 20}, 0)
			second.acquire("a/2", true, "")
			waiter := s.waiter("B2")
			s.runFor(5 * time.Second)
			first.die()
			second.die()
			s.await(limits.DefaultTTL+time.Second/2, "the waiter's turn", func() bool { return waiter.holds(key) })
			require.Equal(t, 2, s.counts.Expiries)
			require.Len(t, s.expiries(), 1, "seed %d", seed)
		})
	}
}

func TestTheEndOfAStandbyHoldsUpNoAnswer(t *testing.T) {
	scriptIn(t, threeRegions(), 1, func(s scene) {
		standby := s.addController(s.byName["C2"], &wire.Controller{Name: "standby", Pool: "pool"}, 10)
		s.runFor(5 * time.Second)
		standby.die()
		s.await(limits.DefaultTTL+time.Second/2, "its end", func() bool { return len(s.expiries()) > 0 })
		require.Zero(t, s.expiries()[0].HoldUs)
	})
}

func TestDroppingAVoterSavesNoCheckpointInTheBurst(t *testing.T) {
	fleet := threeRegions()
	fleet.checkpointBytes = 8 << 10
	scriptIn(t, fleet, 1, func(s scene) {
		owner, _, _ := s.loseRegion()
		s.await(2*time.Second, "a new leader", func() bool { return s.cell.leader() != nil && s.cell.leader().region != 0 })
		saved := func() int { return len(s.cell.leader().members[0].disk.checkpoint().Membership.Voters) }
		s.hoard(owner, 200)
		s.await(3*time.Second, "four voters", func() bool { return len(s.cell.voters()) == 4 && len(s.cell.halves()) == 1 })
		s.runFor(time.Second / 2)
		require.Equal(t, 5, saved())
		s.await(4*time.Second, "the checkpoint", func() bool { return saved() == 4 })
	})
}

func TestAStarvedLeaderStaysIfItsNeighbourIsStarvedToo(t *testing.T) {
	scriptIn(t, threeRegions(), 1, func(s scene) {
		s.runFor(10 * time.Second)
		owner, _ := s.owner("C2", 0)
		leader := s.cell.leader()
		var pause func()
		pause = func() {
			for _, site := range s.region(leader.region) {
				s.pauseSite(site, 500*time.Millisecond)
			}
			s.after(700*time.Millisecond, pause)
		}
		pause()
		term := leader.members[0].core.Term()
		s.keepWriting(owner, 20*time.Second, func() {})
		require.Equal(t, term, leader.members[0].core.Term())
	})
}
