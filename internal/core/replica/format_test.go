package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"

	"example.com/kestrel/internal/core/replica/raftlog"
	"example.com/kestrel/internal/wire"
)

// versioned notes the format of each command that it applies.
type versioned struct {
	bulky
	formats []Format
}

func (v *versioned) SetFormat(format Format) { v.formats = append(v.formats, format) }

// offer hands the replica one committed command of a format, from the leader of a later term.
func (l *loner) offer(format Format) {
	const term = 100
	lastTerm, last := l.core.log.Last()
	data := wire.Encode(&wire.Proposal{Term: term, Command: []byte("x"), Format: uint32(format)})
	l.core.step(raftlog.MessageFromWire(&wire.RaftMessage{
		Type: int32(raftpb.MsgApp), From: 99, To: l.core.identity.Replica, Term: term, LogTerm: lastTerm, Index: last, Commit: last + 1,
		Entries: []*wire.Entry{{Term: term, Index: last + 1, Data: data}},
	}))
	l.run(3, time.Millisecond)
}

func TestEachEntryIsAppliedInItsOwnFormat(t *testing.T) {
	l, machine := newLoner(t), &versioned{}
	l.core.machine = machine
	l.core.Propose([]byte("x"), 0, func(bool) {})
	l.run(3, time.Millisecond)
	l.offer(Format030)
	l.offer(Format040)
	require.Equal(t, []Format{CurrentFormat, Format030, Format040}, machine.formats)
	require.NoError(t, l.core.Halted())
}

func TestAnEntryOfALaterFormatIsNeitherSavedNorApplied(t *testing.T) {
	l := newLoner(t)
	last, writes := l.core.LastIndex(), l.core.identity.Writes
	l.offer(CurrentFormat + 1)
	require.ErrorIs(t, l.core.Halted(), ErrNewerFormat)
	require.Equal(t, []uint64{last, last, writes}, []uint64{l.core.LastIndex(), l.core.Applied(), l.core.identity.Writes})
}

func TestAnEntryOfAnUnreleasedFormatIsNeitherSavedNorApplied(t *testing.T) {
	for _, format := range []Format{1, 3, 4} {
		l := newLoner(t)
		last := l.core.LastIndex()
		l.offer(format)
		require.ErrorIs(t, l.core.Halted(), ErrUnreleasedFormat)
		require.Equal(t, []uint64{last, last}, []uint64{l.core.LastIndex(), l.core.Applied()})
	}
}

func TestASnapshotOfALaterFormatIsNotSaved(t *testing.T) {
	l := newLoner(t)
	l.core.snapshots.fetch = &fetch{site: "b", request: &wire.SnapshotRequest{}}
	l.core.onChunk("b", &wire.SnapshotChunk{Checkpoint: &wire.Checkpoint{Membership: &wire.Membership{}, Format: uint32(CurrentFormat + 1)}})
	require.ErrorIs(t, l.core.Halted(), ErrNewerFormat)
	require.Empty(t, l.saved)
}

// laterLog is a disk whose log ends in an entry of a later format.
type laterLog struct{ *loner }

func (l laterLog) Open() Saved {
	data := wire.Encode(&wire.Proposal{Format: uint32(CurrentFormat + 1)})
	return Saved{Entries: raftlog.EntriesFromWire([]*wire.Entry{{Term: l.checkpoint.Term, Index: l.checkpoint.Index + 1, Data: data}})}
}

func TestADiskOfALaterFormatIsLeftUntouched(t *testing.T) {
	l := newLoner(t)
	require.EqualValues(t, BaseFormat, l.checkpoint.Format)
	config := l.core.Config
	config.Disk = laterLog{l}
	_, err := New(config, bulky{}, 0)
	require.ErrorIs(t, err, ErrNewerFormat)

	l.checkpoint.Format = uint32(CurrentFormat + 1)
	_, err = New(l.core.Config, bulky{}, 0)
	require.ErrorIs(t, err, ErrNewerFormat)
	require.Empty(t, l.logged)
}

func TestAStateIsInTheNewestFormatOfItsLogAndNoNewer(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		entries := rapid.SliceOf(rapid.SampledFrom([]Format{Format040, Format050, BaseFormat, BaseFormat + 1, BaseFormat + 2})).Draw(t, "entries")
		var state Format
		for i, entry := range entries {
			applied := state.advance(entry)
			require.Equal(t, max(slices.Max(entries[:i+1]), BaseFormat), state)
			require.True(t, entry < BaseFormat && applied == entry || entry >= BaseFormat && applied == state)
		}
	})
}

func TestAReplicaWritesInItsFleetsFormatAndSavesInItsStates(t *testing.T) {
	l, machine := newLoner(t), &versioned{}
	_, err := New(l.core.Config, machine, 0)
	require.NoError(t, err)
	require.Equal(t, []Format{BaseFormat}, machine.formats, "a checkpoint may come before any entry")

	l.core.machine, l.core.FleetFormat = machine, func() Format { return Format050 }
	l.core.Propose([]byte("x"), 0, func(bool) {})
	l.run(3, time.Millisecond)
	require.Equal(t, []Format{BaseFormat, Format050}, machine.formats)
}
