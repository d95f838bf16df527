package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/kestrel/internal/core/replica/raftlog"
	"example.com/kestrel/internal/wire"
)

func TestAReplicaThatLacksWhatItAcknowledgedStartsAgainEmpty(t *testing.T) {
	l := newLoner(t)
	r := l.core
	r.addPeer("b")
	dismissedBy := func(term, commit uint64) bool {
		r.onRaft("b", raftlog.MessageFromWire(&wire.RaftMessage{Type: int32(raftpb.MsgHeartbeat), From: 99, To: r.identity.Replica, Term: term, Commit: commit}))
		_, dismissed := r.Dismissed()
		return dismissed
	}
	require.False(t, dismissedBy(100, r.LastIndex()))
	require.False(t, dismissedBy(99, r.LastIndex()+1))
	require.True(t, dismissedBy(100, r.LastIndex()+1))
}
