package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/core/replica/raftlog"
	"example.com/kestrel/internal/wire"
)

func threeVoters() shape {
	fleet := plainShape()
	fleet.regions, fleet.voters = 3, 3
	return fleet
}

func TestDeafLeaderIsReplaced(t *testing.T) {
	script(t, func(s scene) {
		owner, h := s.owner("B2", 0)
		deaf := s.cell.leader()
		s.network.cut(s.sites, []*site{deaf})
		s.await(5*time.Second, "a new leader", func() bool { return s.cell.leader() != nil && s.cell.leader() != deaf })
		s.write(owner, h)
		s.keeps(owner, h)
	})
}

// The cell's voters were A1, B1 and C1. To C1's old disk and to B1, which was cut off, they still are.
func TestEndedMembershipCannotBeRevived(t *testing.T) {
	scriptIn(t, threeVoters(), 1, func(s scene) {
		owner, h := s.owner("C2", 0)
		restored := s.byName["C1"]
		restored.takeBackup()
		s.network.split(s.at("B1"), s.sites)
		s.await(20*time.Second, "A1 to be dismissed", func() bool {
			if s.cell.membership.Desired.Epoch == 0 {
				s.operator.desire(0, []string{"C1", "A2", "B1"})
			}
			return s.byName["A1"].images[0] == nil
		})
		s.write(owner, h)

		restored.reboot()
		restored.damageDisk(rolledBack)
		s.network.heal()
		s.network.split(s.at("A2"), s.sites)
		restored.start()
		s.runFor(15 * time.Second)
		require.Nil(t, s.cell.leader())
		s.healAll()
		require.EqualValues(t, 1, s.model.records[key].version)
	})
}

// Only the leader and the site that it dismissed know that the change is over.
func TestLeaderLosesItsDiskAsAChangeEnds(t *testing.T) {
	scriptIn(t, threeVoters(), 1, func(s scene) {
		leader := s.byName["A1"]
		s.operator.desire(0, []string{"A1", "C1", "C2"})
		s.await(5*time.Second, "a joint membership", func() bool { return len(s.cell.membership.Outgoing) > 0 })
		s.awaitMoment(5*time.Second, "the last entry to arrive", func() bool {
			im := s.byName["C2"].images[0]
			last := im.log[s.byName["C2"].members[0].core.LastIndex()]
			return last.GetType() != raftpb.EntryNormal && last.GetIndex() > s.cell.membership.Index && len(decodeChange(last).Changes) == 0
		})
		s.network.cut(s.at("A1", "B1"), s.at("C1", "C2"))
		s.await(5*time.Second, "B1 to be dismissed", func() bool { return s.byName["B1"].tombstones[0] != nil })
		require.NotEqual(t, s.cell.membership.Index, s.byName["C2"].images[0].checkpoint().Membership.Index)
		leader.crash()
		leader.damageDisk(wiped)
		// The word that the change is committed must not wait in a stream.
		s.runFor(20 * time.Second)
		s.healAll()
	})
}

// A change of voters leaves the replicas with different memberships for a while.
func TestPowerCutAtAnyMomentOfAChange(t *testing.T) {
	for moment := range 12 {
		for _, sites := range [][]string{{"A1", "A2", "B1", "B2", "C1", "C2"}, {"B2", "C2"}, {"C1", "C2"}} {
			t.Run(fmt.Sprint(moment, sites), func(t *testing.T) {
				scriptIn(t, threeVoters(), uint64(moment), func(s scene) {
					s.operator.desire(0, []string{"C2", "A1", "B2"})
					s.await(5*time.Second, "a joint membership to be near", func() bool { return len(s.cell.membership.Learners) > 0 })
					s.runFor(time.Duration(moment) * 200 * time.Millisecond)
					s.powerCut(s.at(sites...)...)
					s.healAll()
				})
			})
		}
	}
}

func TestRestartedVoterVouchesThoughItsFirstRequestIsLost(t *testing.T) {
	scriptIn(t, threeVoters(), 1, func(s scene) {
		owner, h := s.owner("B2", 0)
		s.byName["C1"].crash()
		restarted, leader := s.byName["B1"], s.byName["A1"]
		restarted.crash()
		restarted.start()
		toLeader := s.network.streams[streamKey{restarted.number, leader.number, replica.PathLog}]
		s.await(2*time.Second, "its request for a new round", func() bool { return len(toLeader.queue) > 0 })
		toLeader.queue = nil
		s.runFor(3 * time.Second)
		require.True(t, owner.holds(key))
		s.keeps(owner, h)
	})
}

// Raft has a deposed leader pass on what it proposes, however old the membership that it saw.
func TestForwardedChangeOfMembersIsDropped(t *testing.T) {
	scriptIn(t, threeVoters(), 1, func(s scene) {
		change, err := proto.Marshal(&raftpb.ConfChangeV2{Changes: []*raftpb.ConfChangeSingle{
			{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: new(uint64(3))},
		}})
		require.NoError(t, err)
		entries := raftlog.EntriesToWire([]*raftpb.Entry{{Type: raftpb.EntryConfChangeV2.Enum(), Data: change}})
		forwarded := &wire.RaftMessage{Type: int32(raftpb.MsgProp), From: 2, To: 1, Entries: entries}
		s.byName["A1"].members[0].receive("B1", &wire.Envelope{Raft: []*wire.RaftMessage{forwarded}})
		s.runFor(2 * time.Second)
		require.EqualValues(t, 1, s.cell.membership.Index)
	})
}

func TestPowerCutOfAllEvictsNobody(t *testing.T) {
	script(t, func(s scene) {
		owner, h := s.owner("B2", 0)
		s.write(owner, h)
		s.waiter("C2")
		s.powerCut(s.sites...)
		s.runFor(15 * time.Second)
		s.keeps(owner, h)
		s.write(owner, h)
	})
}

func TestHealedSplitEvictsNobody(t *testing.T) {
	script(t, func(s scene) {
		owner, h := s.owner("B2", 0)
		s.waiter("C2")
		for _, period := range []time.Duration{time.Second, 3 * time.Second, 20 * time.Second} {
			for region := range s.regions {
				s.network.split(s.region(region), s.except(s.region(region)...))
			}
			s.runFor(period)
			s.network.heal()
			s.runFor(5 * time.Second)
			s.keeps(owner, h)
		}
	})
}

func TestLossAndBlipsEvictNobody(t *testing.T) {
	fleet := plainShape()
	fleet.loss, fleet.jitter = mildLoss, 20*time.Millisecond
	scriptIn(t, fleet, 1, func(s scene) {
		owner, h := s.owner("B2", 0)
		s.waiter("C2")
		for end := s.now + 30*time.Minute; s.now < end; {
			region := s.region(s.random.IntN(s.regions))
			repair := s.network.split(region, s.except(region...))
			s.runFor(s.between(0, time.Second))
			repair()
			s.runFor(s.between(2*time.Second, 6*time.Second))
		}
		s.keeps(owner, h)
	})
}

func TestLeaseSurvivesAMoveOfItsHome(t *testing.T) {
	script(t, func(s scene) {
		owner, h := s.owner("B2", 0)
		waiter := s.waiter("C2")
		for moves := range 3 {
			s.operator.freeze(homeOf(key))
			s.await(10*time.Second, "the move", func() bool { return s.counts.Moves > moves })
			s.write(owner, h)
			s.runFor(5 * time.Second)
			s.keeps(owner, h)
		}
		owner.release(h, &wire.Release{})
		s.await(2*time.Second, "the waiter's turn", func() bool { return waiter.holds(key) })
	})
}

// The old cell goes on confirming an owner that never hears of the move, and the new one expires it.
func TestOwnerThatMissesAMoveStopsBelieving(t *testing.T) {
	script(t, func(s scene) {
		owner, _ := s.owner("B2", 0)
		waiter := s.waiter("C2")
		s.clog(owner.site, time.Minute)
		s.operator.freeze(homeOf(key))
		s.take(waiter)
		require.NotNil(t, owner.holding(key))
		require.False(t, owner.holds(key))
	})
}

// Its appends get out and their acknowledgements are small, so it can commit. But no large write reaches it.
func TestLeaderThatOnlySmallMessagesReachGivesWay(t *testing.T) {
	for _, widest := range []int{576, 1400} {
		script(t, func(s scene) {
			owner, h := s.owner("B2", 0)
			leader := s.cell.leader()
			leader.widest = widest
			s.await(7*time.Second, "another leader", func() bool { return s.cell.leader() != nil && s.cell.leader() != leader })
			s.keeps(owner, h)
		})
	}
}

// Each new connection passes a few acknowledgements before its first large message wedges it.
func TestLeaderWhoseConnectionsKeepWedgingGivesWay(t *testing.T) {
	script(t, func(s scene) {
		s.owner("A1", 0)
		defer s.writeOn()()
		leader := s.cell.leader()
		leader.widest = 576
		s.await(7*time.Second, "the clog", func() bool { return s.cell.leader() == nil })
		for _, connection := range s.network.streams {
			connection.queue = nil
		}
		s.await(2500*time.Millisecond, "another leader", func() bool { return s.cell.leader() != nil && s.cell.leader() != leader })
	})
}

func TestLeaderWithCloggedStreamsGivesWay(t *testing.T) {
	script(t, func(s scene) {
		owner, _ := s.owner("B2", 0)
		waiter := s.waiter("C2")
		s.clog(s.cell.leader(), time.Minute)
		owner.die()
		s.take(waiter)
	})
}
