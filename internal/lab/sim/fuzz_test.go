package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/replica/raftlog"
	"example.com/kestrel/internal/wire"
)

// FuzzEnvelope gives a message to a working cell's leader and to a follower. Nodes trust each
// other, so a lie may break a promise; but nothing that decodes may make a core panic. Raft's own
// messages are only converted, since Raft stops on purpose when a peer contradicts its log.
func FuzzEnvelope(f *testing.F) {
	for _, envelope := range []*wire.Envelope{
		{Raft: []*wire.RaftMessage{{Type: 3, Term: 2, Index: 1}}},
		{Heartbeat: &wire.Heartbeat{Replica: 3, Term: 2, Standing: true, HearsYou: true, MembersIndex: 9, SavedTerm: 2, SavedIndex: 4, PledgedReplica: 2, Seat: 1}},
		{Request: &wire.Request{Id: 1, Command: foundingCommands(1)[0]}},
		{Request: &wire.Request{Query: wire.Encode(&wire.Query{Kind: &wire.Query_Get{Get: key}}), Stale: true, WaitMs: 100}},
		{Request: &wire.Request{Desired: &wire.DesiredVoters{Epoch: 1, Sites: []string{"A2", "B1", "nowhere"}}}},
		{Request: &wire.Request{Snapshot: &wire.SnapshotRequest{}}},
		{RecoveryElection: &wire.RecoveryElection{Nonce: 1, Term: 5, LastTerm: 4, LastIndex: 9}},
		{Pledge: &wire.Pledge{Nonce: 1, Replica: 2, HasState: true}},
		{SnapshotRequest: &wire.SnapshotRequest{From: []byte("h/")}},
		{SnapshotChunk: &wire.SnapshotChunk{View: 1, Keys: [][]byte{{'c'}}, Values: [][]byte{{}}, Checkpoint: &wire.Checkpoint{Index: 9}}},
		{DismissedAt: 7, Tombstone: &wire.Tombstone{Term: 2, Index: 8}},
		{Withdrawal: &wire.Withdrawal{Sessions: []uint64{1, 2}, Supports: []uint64{3}}},
		{Withdrawal: &wire.Withdrawal{Sessions: []uint64{1}, Supports: []uint64{6}, LeftUs: []uint32{6}}},
	} {
		f.Add(wire.Encode(envelope), true)
	}
	f.Fuzz(func(t *testing.T, payload []byte, fromVoter bool) {
		envelope := &wire.Envelope{}
		if envelope.UnmarshalVT(payload) != nil {
			return
		}
		for _, message := range envelope.Raft {
			raftlog.MessageFromWire(message)
		}
		envelope.Raft = nil
		w := newWorld(1, nil)
		w.shape = threeVoters()
		err := w.play(func() {
			w.found()
			w.addController(w.sites[0], &wire.Controller{Name: "owner"}, 0).acquire(key, false, "")
			w.runFor(2 * time.Second)
			for _, to := range []string{"A1", "B1"} {
				w.byName[to].members[0].receive(map[bool]string{true: "C1", false: "C2"}[fromVoter], decode[wire.Envelope](wire.Encode(envelope)))
			}
			w.runFor(time.Second)
		}).Err
		if !errors.As(err, new(violation)) {
			require.NoError(t, err)
		}
	})
}
