package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/wire"
)

func (s scene) status(site string) *wire.ReplicaStatus {
	return s.byName[site].members[0].core.Status()
}

// counted reports whether the leader counts a site among its working voters.
func (s scene) counted(site string) bool {
	return slices.ContainsFunc(s.status(s.cell.leader().name).Peers, func(p *wire.ReplicaStatus_Peer) bool { return p.Site == site && p.Standing })
}

// staleRead asks a replica from its own site.
func (s scene) staleRead(site string) (outcome wire.Reply_Outcome) {
	at, answered := s.byName[site], false
	at.replies[1] = func(reply *wire.Reply) { outcome, answered = reply.Outcome, true }
	query := wire.Encode(&wire.Query{Kind: &wire.Query_Stats{Stats: &wire.StatsQuery{}}})
	at.members[0].receive(site, &wire.Envelope{Request: &wire.Request{Id: 1, Query: query, Stale: true}})
	s.await(time.Second, "an answer", func() bool { return answered })
	return outcome
}

func TestAReplicaThatGetsNoEntriesServesNothingAndStillVotes(t *testing.T) {
	script(t, func(s scene) {
		owner, h := s.owner("A2", 0)
		require.Equal(t, wire.Reply_OK, s.staleRead("D1"))
		s.byName["D1"].widest = 200
		s.hoard(owner, 50)
		s.write(owner, h)
		s.await(5*time.Second, "D1 to notice", func() bool { return s.status("D1").Lagging })
		require.Equal(t, wire.Reply_UNAVAILABLE, s.staleRead("D1"))
		require.True(t, s.status("D1").Standing)

		s.byName["D1"].widest = 0
		s.await(10*time.Second, "D1 to catch up", func() bool { return s.counted("D1") })
		require.Equal(t, wire.Reply_OK, s.staleRead("D1"))
	})
}

func TestARestartedReplicaLagsUntilItHasCaughtUp(t *testing.T) {
	script(t, func(s scene) {
		owner, h := s.owner("A2", 0)
		s.byName["D1"].crash()
		s.write(owner, h)
		missed := s.cell.last()
		s.byName["D1"].start()
		s.clog(s.byName["D1"], 2*time.Second)
		s.await(10*time.Second, "D1 to count", func() bool { return !s.status("D1").Lagging })
		require.GreaterOrEqual(t, s.status("D1").Applied, missed)
	})
}

func TestAVoterThatCanSaveNoCheckpointNeitherLeadsNorCounts(t *testing.T) {
	for _, victim := range []string{"A1", "D1"} {
		script(t, func(s scene) {
			owner, h := s.owner("A2", 0)
			s.runFor(5 * time.Second)
			site := s.byName[victim]
			site.savesStall = true
			s.confine(victim, func(room *replica.Allowance) { room.Disk = 0 })
			for range 6 {
				s.operator.put(&wire.Mutation{Key: key, Fence: 1 << 50, Value: make([]byte, 512<<10)}, identity)
			}
			s.runFor(2 * time.Second)
			require.True(t, s.writesWithin(10*time.Second, owner, h))
			s.await(10*time.Second, victim+" to be found out", func() bool {
				return s.cell.leader() != nil && s.cell.leader() != site && !s.counted(victim)
			})
			require.False(t, s.runUntil(12*time.Second, func() bool { return s.cell.leader() == site }))
			s.keeps(owner, h)
		})
	}
}

// C2 would wait for its grant at C1, the only voter of its region, whose heartbeats are back before its entries.
func TestAGrantToAReturningRegionDoesNotWaitForItsReplica(t *testing.T) {
	for seed := range uint64(8) {
		scriptIn(t, plainShape(), seed, func(s scene) {
			owner, h := s.owner("A2", 0)
			heal := s.network.split(s.at("C1", "C2"), s.sites)
			s.write(owner, h)
			s.runFor(8 * time.Second)
			heal()
			s.clog(s.byName["C1"], 2500*time.Millisecond)
			s.await(time.Second, "C1 to hear its leader", func() bool { return s.status("C1").Leader != "" })
			require.True(t, s.status("C1").Lagging)
			waiter := s.waiter("C2")
			owner.release(h, &wire.Release{})
			s.await(1500*time.Millisecond, "the grant", func() bool { return waiter.holds(key) })
		})
	}
}
