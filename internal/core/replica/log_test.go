package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/kestrel/internal/wire"
)

func TestAReplicaThatLacksWhatItAcknowledgedStartsAgainEmpty(t *testing.T) {
	l := newLoner(t)
	r := l.core
	r.addPeer("b")
	dismissedBy := func(term, commit uint64) bool {
		r.onRaft("b", MessageFromWire(&wire.RaftMessage{Type: int32(raftpb.MsgHeartbeat), From: 99, To: r.identity.Replica, Term: term, Commit: commit}))
		_, dismissed := r.Dismissed()
		return dismissed
	}
	require.False(t, dismissedBy(100, r.LastIndex()))
	require.False(t, dismissedBy(99, r.LastIndex()+1))
	require.True(t, dismissedBy(100, r.LastIndex()+1))
}

func TestAnOnlyVoterIsOutgrownByAMembershipThatItsLogLacks(t *testing.T) {
	l := newLoner(t)
	r := l.core
	l.ask(&wire.Request{Command: []byte("x")})
	l.run(3, TickPeriod)
	require.False(t, r.Outgrown(r.membership.Index))
	require.True(t, r.Outgrown(r.Applied()))
	require.True(t, r.Outgrown(r.LastIndex()+1))

	r.applied--
	require.False(t, r.Outgrown(r.LastIndex()), "the entry may be that membership")
	r.barrier = r.LastIndex()
	require.False(t, r.Outgrown(r.LastIndex()+1), "the entry may add voters")
}
