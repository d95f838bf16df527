package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/kestrel/internal/core/replica/raftlog"
	"example.com/kestrel/internal/wire"
)

// confine gives a replica so much memory for its log, and returns the most that it has said it holds.
func confine(l *loner, bytes int) (most *int) {
	most = new(int)
	l.core.Allow = func(use Use) Allowance {
		*most = max(*most, use.Log)
		allowed := Ample(use)
		allowed.Log = bytes
		return allowed
	}
	return most
}

func logBytes(t *testing.T, r *Replica) int {
	first, _ := r.log.FirstIndex()
	entries, err := r.log.Entries(first, r.LastIndex()+1, 1<<40)
	require.NoError(t, err)
	return raftlog.Bytes(entries)
}

func TestTheLogStaysWithinItsAllowance(t *testing.T) {
	const allowed = 24 << 20
	l := newLoner(t)
	most := confine(l, allowed)
	write := func(command []byte) {
		l.ask(&wire.Request{Command: command})
		l.run(3, time.Millisecond)
	}
	for range 100 {
		write(mebibyte)
		require.LessOrEqual(t, logBytes(t, l.core), allowed)
	}
	require.Equal(t, map[wire.Reply_Outcome]int{wire.Reply_OK: 100}, l.outcomes)

	clear(l.outcomes)
	l.slow = true
	for range 200 {
		write(mebibyte)
	}
	require.LessOrEqual(t, l.outcomes[wire.Reply_OK], allowed>>20)
	require.Equal(t, 200, l.outcomes[wire.Reply_OK]+l.outcomes[wire.Reply_BUSY])
	require.LessOrEqual(t, logBytes(t, l.core), *most)
	require.LessOrEqual(t, *most, allowed+2*len(mebibyte))

	clear(l.outcomes)
	write([]byte("small"))
	l.slow = false
	l.run(3, time.Millisecond)
	write(mebibyte)
	require.Equal(t, map[wire.Reply_Outcome]int{wire.Reply_OK: 2}, l.outcomes)
}

func TestEntriesAreShedFarBehindACheckpoint(t *testing.T) {
	l := newLoner(t)
	l.slow = true
	for range 64 {
		l.ask(&wire.Request{Command: mebibyte})
		l.run(3, time.Millisecond)
	}
	// A follower's leader may have more memory than it has.
	confine(l, 24<<20)
	l.run(3, time.Millisecond)
	entries := raftlog.MessageFromWire(&wire.RaftMessage{Type: int32(raftpb.MsgApp), Entries: []*wire.Entry{{}}})
	require.True(t, l.core.sheds(entries))
	l.slow = false
	l.run(3, time.Millisecond)
	require.False(t, l.core.sheds(entries))
}

func TestAFailoverPutsCheckpointsOff(t *testing.T) {
	l, hushed := newLoner(t), true
	l.core.Allow = func(use Use) Allowance {
		allowed := Ample(use)
		allowed.Hushed = hushed
		return allowed
	}
	before := l.checkpoint.Index
	for range 2 * defaultCheckpointBytes >> 20 {
		l.ask(&wire.Request{Command: mebibyte})
		l.run(3, 100*time.Millisecond)
	}
	require.Equal(t, before, l.checkpoint.Index)
	hushed = false
	l.run(1, time.Millisecond)
	require.Greater(t, l.checkpoint.Index, before)
}

func TestLogIsKeptForAPeerOnlyWhileItsPaddingFitsTheDisk(t *testing.T) {
	a := newTrio(t)["a"].core
	copying := a.peer("c")
	copying.Heartbeat.CopyIndex, copying.advancedAt = new(a.table.saved.Index), a.now
	a.footprint.Disk = 10 << 20
	for padded, kept := range map[int]bool{10 << 20: true, 30 << 20: false} {
		a.PaddedBytes = func() int { return padded }
		require.Equal(t, kept, a.logToKeep() == a.table.saved.Index)
	}
}
