package raftlog

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

func entries(first, last uint64) (list []*raftpb.Entry) {
	for index := first; index <= last; index++ {
		list = append(list, &raftpb.Entry{Index: &index, Term: new(uint64(1)), Data: []byte("x")})
	}
	return list
}

func TestNothingOvertakesABatchOrRunsBeforeItsSync(t *testing.T) {
	var saved []Write
	var syncs []func()
	var ran []string
	w := NewWriter(func(write Write, synced func()) { saved, syncs = append(saved, write), append(syncs, synced) })
	note := func(name string) func() { return func() { ran = append(ran, name) } }

	w.AppendSoon(entries(1, 2), note("first"))
	w.SetTime(time.Second)
	w.AppendSoon(entries(3, 3), note("second"))
	require.Empty(t, saved)
	w.Append(Write{}, note("vote"))
	w.AfterAll(note("commit"))
	require.Equal(t, []Write{{Entries: entries(1, 3)}, {}}, saved)
	require.Empty(t, ran)

	w.SetTime(3 * time.Second)
	require.Equal(t, 3*time.Second, w.Age())
	syncs[0]()
	require.Equal(t, []string{"first", "second"}, ran)
	require.Equal(t, 2*time.Second, w.Age())
	syncs[1]()
	require.Equal(t, []string{"first", "second", "vote", "commit"}, ran)
	require.True(t, w.Idle())
}

// spilled has the entries up to 10. Those up to 6 have left the memory, and a follower has those up to 3.
func spilled(t *testing.T, readDisk func(index, term uint64) []*raftpb.Entry) *Log {
	l := New(readDisk)
	require.NoError(t, l.Append(entries(1, 10)))
	l.Spill(entries(1, 6), 3)
	require.NoError(t, l.Compact(6))
	return l
}

func TestAwaitedEntriesAreReadFromTheDisk(t *testing.T) {
	l := spilled(t, func(index, _ uint64) []*raftpb.Entry { return entries(index, index+1) })
	var read []*raftpb.Entry
	for next, _ := l.FirstIndex(); next <= 10; {
		some, err := l.Entries(next, 11, math.MaxUint64)
		require.NoError(t, err)
		read = append(read, some...)
		next += uint64(len(some))
	}
	require.Equal(t, EntriesToWire(entries(4, 10)), EntriesToWire(read))

	l.Spill(nil, 6)
	require.Zero(t, l.SpilledBytes(), "the follower has caught up")
}

func TestEntriesThatTheDiskHasDroppedAreCompacted(t *testing.T) {
	l := spilled(t, func(_, _ uint64) []*raftpb.Entry { return nil })
	_, err := l.Entries(4, 11, math.MaxUint64)
	require.ErrorIs(t, err, raft.ErrCompacted)
	first, _ := l.FirstIndex()
	require.EqualValues(t, 7, first)
}

func TestAnEntryThatIsReplacedArrivesAnew(t *testing.T) {
	var a Arrivals
	a.Note(time.Second, 1, 0)
	a.Note(2*time.Second, 5, 0)
	a.Note(3*time.Second, 3, 0)
	require.Equal(t, time.Second, a.By(time.Minute, 2))
	require.Equal(t, 3*time.Second, a.By(time.Minute, 3))
	require.Equal(t, 3*time.Second, a.By(time.Minute, 5))
}
