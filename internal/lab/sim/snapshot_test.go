package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/kestrel/internal/wire"
)

// lagBehind leaves sites so far behind that their snapshot takes many seconds.
func (s scene) lagBehind(sites ...*site) {
	owner, h := s.owner("A2", 0)
	s.hoard(owner, 1500)
	s.network.split(sites, s.sites)
	for range 200 {
		s.write(owner, h)
	}
	s.network.heal()
}

func TestRecoveryElectionOutlastsALongSnapshot(t *testing.T) {
	scriptIn(t, threeVoters(), 1, func(s scene) {
		s.lagBehind(s.byName["B1"])
		s.byName["C1"].crash()
		s.byName["C1"].damageDisk(wiped)
		s.powerCut(s.at("A1", "B1", "C1")...)
		s.healAll()
	})
}

// A1 and B1 commit nothing until D1 has caught up, so each in turn gives way to the other.
func TestSnapshotOutlastsChangesOfLeader(t *testing.T) {
	script(t, func(s scene) {
		s.lagBehind(s.byName["D1"])
		s.network.split(s.at("C1", "E1"), s.sites)
		s.addOperator(s.byName["A2"]).put(&wire.Mutation{Key: key}, identity)
		last := s.cell.last()
		s.await(time.Minute, "a commit", func() bool { return s.cell.last() > last })
		require.Positive(t, s.counts.Snapshots)
	})
}

// Each entry would lengthen the log that the voter is chasing.
func TestVoterProposesNothingWhileItCopiesTheState(t *testing.T) {
	script(t, func(s scene) {
		lagging := s.byName["D1"]
		s.lagBehind(lagging)
		lagging.crash()
		lagging.start()
		before := s.entries()
		s.await(time.Minute, "the snapshot", func() bool { return s.counts.Snapshots > 0 })
		require.LessOrEqual(t, s.entries(), before+2)
		s.healAll()
	})
}

// writeOn makes 25 log entries a second until the function that it returns is called.
func (s scene) writeOn() (stop func()) {
	writer := s.controllers[0]
	var next func()
	next = func() {
		if writer != nil {
			writer.write(false, writer.holding(key))
			s.after(40*time.Millisecond, next)
		}
	}
	next()
	return func() { writer = nil }
}

func (s scene) caughtUp(site string) func() bool {
	return func() bool { return s.byName[site].members[0].core.Applied()+10 > s.cell.last() }
}

func TestSnapshotOutlastsManyCheckpoints(t *testing.T) {
	fleet := plainShape()
	fleet.checkpointBytes = 300
	scriptIn(t, fleet, 1, func(s scene) {
		s.lagBehind(s.byName["D1"])
		s.writeOn()
		last := s.cell.last()
		s.await(2*time.Minute, "D1 to catch up", s.caughtUp("D1"))
		require.Greater(t, s.cell.last(), last+200, "the leader did not move on meanwhile")
		require.Equal(t, 1, s.counts.Snapshots)
	})
}

func TestLogIsHeldOnlyUpToItsLimit(t *testing.T) {
	fleet := plainShape()
	fleet.checkpointBytes, fleet.keptLogBytes = 300, 16<<10
	scriptIn(t, fleet, 1, func(s scene) {
		s.lagBehind(s.byName["D1"])
		stop := s.writeOn()
		s.await(3*time.Minute, "a second snapshot", func() bool { return s.counts.Snapshots > 1 })
		stop()
		s.await(3*time.Minute, "D1 to catch up", s.caughtUp("D1"))
	})
}

// It may be elected before it gives that fetch up, and then be the only source.
func TestReplicaWithAStalledFetchServesSnapshots(t *testing.T) {
	script(t, func(s scene) {
		s.network.cut(s.at("B1"), s.at("E1"))
		announcement := &wire.RaftMessage{Type: int32(raftpb.MsgSnap), From: 5, To: 2, Term: s.identity("B1").Term}
		s.byName["B1"].members[0].receive("E1", &wire.Envelope{Raft: []*wire.RaftMessage{announcement}})
		var reply *wire.Reply
		s.addOperator(s.byName["B2"]).requestAt("B1", 0, &wire.Request{Snapshot: &wire.SnapshotRequest{}}, func(got *wire.Reply) { reply = got })
		s.await(2*time.Second, "a chunk", func() bool { return reply != nil })
		require.Equal(t, wire.Reply_OK, reply.Outcome)
	})
}

func TestACopyFromARebootedWinnerHoldsOffNoRecoveryElection(t *testing.T) {
	scriptIn(t, threeVoters(), 1, func(s scene) {
		s.lagBehind(s.byName["B1"])
		s.byName["C1"].crash()
		s.byName["C1"].damageDisk(wiped)
		s.powerCut(s.at("A1", "B1", "C1")...)
		s.await(10*time.Second, "the copy", func() bool { return s.staged("B1") > 0 })
		floor := s.identity("B1").Floor
		s.byName["A1"].reboot()
		s.byName["A1"].start()
		s.await(1500*time.Millisecond, "the next recovery election", func() bool { return s.identity("B1").Floor > floor })
		s.healAll()
	})
}
