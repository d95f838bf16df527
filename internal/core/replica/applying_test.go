package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/kestrel/internal/core/replica/raftlog"
	"example.com/kestrel/internal/wire"
)

// follow hands the replica committed commands of a mebibyte each, from the leader of a later term.
func (l *loner) follow(t *testing.T, commands int) {
	const term = 100
	data, err := (&wire.Proposal{Term: term, Command: mebibyte}).MarshalVT()
	require.NoError(t, err)
	lastTerm, last := l.core.log.Last()
	message := &wire.RaftMessage{
		Type: int32(raftpb.MsgApp), From: 99, To: l.core.identity.Replica, Term: term, LogTerm: lastTerm, Index: last, Commit: last + uint64(commands),
	}
	for i := range commands {
		message.Entries = append(message.Entries, &wire.Entry{Term: term, Index: last + 1 + uint64(i), Data: data})
	}
	l.core.step(raftlog.MessageFromWire(message))
	l.run(2, time.Millisecond)
	require.Equal(t, message.Commit, l.core.LastIndex())
}

func TestAFollowerTakesEntriesNoFasterThanItAppliesThem(t *testing.T) {
	l := newLoner(t)
	for range 50 {
		l.follow(t, 8)
		require.LessOrEqual(t, l.core.LastIndex()-l.core.Applied(), uint64(maxInflightBytes>>20))
	}
}

// Before it stands, Raft reads the log from the start of the batch that is being applied.
func TestAReplicaCanStandInTheMiddleOfABurst(t *testing.T) {
	l := newLoner(t)
	l.core.CheckpointBytes = 1 << 10
	l.follow(t, 20)
	l.run(10, time.Millisecond)
	require.Less(t, l.core.Applied(), l.core.LastIndex())
	require.NotPanics(t, func() { require.NoError(t, l.core.node.Campaign()) })
	l.run(100, 100*time.Millisecond)
	require.True(t, l.core.Leading())
	require.Greater(t, l.checkpoint.Index, uint64(20))
}
