package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/wire"
)

// confine changes what a site's replica is told of its room.
func (s scene) confine(site string, change func(*replica.Allowance)) {
	s.byName[site].members[0].core.Allow = func(use replica.Use) replica.Allowance {
		room := replica.Ample(use)
		change(&room)
		return room
	}
}

// staged counts the keys of a copy that the site has not installed.
func (s scene) staged(site string) int {
	im := s.byName[site].images[0]
	return len(im.generation(im.identity.Generation + 1).values)
}

func TestLogThatDoesNotFitInMemoryIsHeldOnDisk(t *testing.T) {
	fleet := plainShape()
	fleet.checkpointBytes = 300
	scriptIn(t, fleet, 1, func(s scene) {
		s.lagBehind(s.byName["D1"])
		s.confine("A1", func(room *replica.Allowance) { room.Log = 16 << 10 })
		stop := s.writeOn()
		s.await(2*time.Minute, "D1 to catch up", s.caughtUp("D1"))
		require.Equal(t, 1, s.counts.Snapshots)
		stop()
		leader := s.byName["A1"].images[0]
		s.await(15*time.Second, "the log to go", func() bool { return leader.log[leader.checkpoint().Index] == nil })
	})
}

func TestACopyThatIsGivenUpFreesItsPart(t *testing.T) {
	for name, end := range map[string]func(s scene){
		"the source is gone": func(s scene) { s.network.split(s.at("D1"), s.sites) },
		"the disk is used up": func(s scene) {
			s.confine("D1", func(room *replica.Allowance) { room.Shortage = &wire.Shortage{Disk: wire.Shortage_EXHAUSTED} })
		},
	} {
		script(t, func(s scene) {
			s.lagBehind(s.byName["D1"])
			s.await(10*time.Second, "part of a copy", func() bool { return s.staged("D1") > 20 })
			end(s)
			s.await(20*time.Second, "it to go, since "+name, func() bool { return s.staged("D1") == 0 })
		})
	}
}

func TestAnOldAnnouncementStartsNoCopy(t *testing.T) {
	script(t, func(s scene) {
		owner, _ := s.owner("A2", 0)
		s.hoard(owner, 1500)
		s.runFor(10 * time.Second)
		announcement := &wire.RaftMessage{Type: int32(raftpb.MsgSnap), From: 1, To: 2, Term: s.identity("B1").Term, Index: s.cell.last() - 1}
		s.byName["B1"].members[0].receive("A1", &wire.Envelope{Raft: []*wire.RaftMessage{announcement}})
		require.False(t, s.runUntil(5*time.Second, func() bool { return s.staged("B1") > 0 }))
	})
}

func TestACopyEndsOnASlowLink(t *testing.T) {
	fleet := plainShape()
	fleet.chunkBytes = 200 << 10
	scriptIn(t, fleet, 1, func(s scene) {
		owner, _ := s.owner("A2", 0)
		s.hoard(owner, 15_000)
		slow := s.byName["D1"]
		slow.crash()
		slow.damageDisk(wiped)
		slow.bulkRate = 16 << 10
		slow.start()
		s.await(3*time.Minute, "the copy", func() bool { return slow.working(0) })
	})
}

// The voters save their checkpoints at different moments, so the seeds differ in whose is the newest.
func TestAVoterCopiesTheStateOnceWhoeverLeads(t *testing.T) {
	for name, change := range map[string]func(s scene){
		"the leader resigns during the copy": func(s scene) {
			s.await(time.Minute, "half of the copy", func() bool { return s.staged("D1") > 700 })
			s.byName["A1"].members[0].core.Resign()
		},
		"the leader dies after it": func(s scene) {
			s.awaitMoment(time.Minute, "the copy", func() bool { return s.counts.Snapshots > 0 })
			s.byName["A1"].crash()
		},
	} {
		t.Run(name, func(t *testing.T) {
			fleet := plainShape()
			fleet.checkpointBytes = 300
			for seed := range uint64(2) {
				scriptIn(t, fleet, seed, func(s scene) {
					s.lagBehind(s.byName["D1"])
					s.network.split(s.at("D1"), s.sites)
					stop := s.writeOn()
					s.runFor(3 * time.Second)
					s.network.heal()
					change(s)
					s.await(10*time.Second, "the next leader", s.leads(s.at("B1", "C1", "E1")))
					s.await(2*time.Minute, "D1 to catch up", s.caughtUp("D1"))
					require.Equal(t, 1, s.counts.Snapshots)
					stop()
					for _, voter := range s.at("B1", "C1", "E1") {
						disk := voter.images[0]
						s.await(30*time.Second, "the log to go", func() bool { return disk.log[disk.checkpoint().Index] == nil })
					}
				})
			}
		})
	}
}

func TestACopyKeepsManyChunksOnTheirWay(t *testing.T) {
	copyWith := func(chunks int, loss float64) (took time.Duration) {
		fleet := plainShape()
		fleet.copiedChunks = chunks
		scriptIn(t, fleet, 1, func(s scene) {
			s.lagBehind(s.byName["D1"])
			s.await(10*time.Second, "part of a copy", func() bool { return s.staged("D1") > 0 })
			if s.loss = loss; loss > 0 {
				s.network.breakStreams(s.byName["D1"])
			}
			took = s.await(time.Minute, "the copy", func() bool { return s.counts.Snapshots > 0 })
		})
		return took
	}
	require.Less(t, copyWith(0, 0), copyWith(1, 0)/5)
	require.Less(t, copyWith(0, mildLoss), 8*time.Second, "a lost chunk is asked for again")
}

func TestANewcomerRefusesAStateWhoseKeysItCannotHold(t *testing.T) {
	script(t, func(s scene) {
		owner, _ := s.owner("A2", 0)
		s.hoard(owner, 1500)
		s.runFor(10 * time.Second)
		s.operator.desire(0, []string{"A1", "B1", "C1", "D1", "E2"})
		s.await(10*time.Second, "a replica at E2", func() bool { return s.byName["E2"].members[0] != nil })
		s.confine("E2", func(room *replica.Allowance) { room.KeysLimit = 100 << 10 })
		votes := func() bool { return s.byName["E2"].members[0].core.Seated() }
		require.False(t, s.runUntil(30*time.Second, func() bool { return votes() || s.staged("E2") > 0 }))
		peers := s.byName["A1"].members[0].core.Status().Peers
		require.True(t, slices.ContainsFunc(peers, func(p *wire.ReplicaStatus_Peer) bool { return p.Site == "E2" && p.Exhausted }), "its parent must hear of it: %v", peers)

		s.confine("E2", func(room *replica.Allowance) { room.KeysLimit = 1 << 20 })
		s.await(2*time.Minute, "E2 to vote", votes)
	})
}
