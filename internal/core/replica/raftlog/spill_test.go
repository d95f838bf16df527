package raftlog

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func TestEntriesThatAreAwaitedAgainHaveTheirOwnTerms(t *testing.T) {
	var entries []*raftpb.Entry
	for i, term := range []uint64{1, 1, 2, 3, 3, 4, 4} {
		entries = append(entries, &raftpb.Entry{Index: new(uint64(i + 1)), Term: &term})
	}
	for _, awaitedAtFirst := range []uint64{4, 7} {
		log := New(nil)
		require.NoError(t, log.Append(entries))
		log.Spill(entries[:6], awaitedAtFirst)
		require.NoError(t, log.Compact(6))
		log.Spill(nil, 1)
		for _, entry := range entries {
			term, err := log.Term(entry.GetIndex())
			require.NoError(t, err)
			require.Equal(t, entry.GetTerm(), term, "entry %d", entry.GetIndex())
		}
	}
}

func TestEntriesThatWereReplacedAreNotReadBack(t *testing.T) {
	entry := func(index, term uint64) *raftpb.Entry { return &raftpb.Entry{Index: &index, Term: &term} }
	// The disk still has entries 3 to 5 of term 1, which were never committed.
	written := []*raftpb.Entry{entry(1, 1), entry(2, 1), entry(3, 1), entry(4, 1), entry(5, 1), entry(3, 2), entry(4, 3), entry(5, 3), entry(6, 3)}
	log := New(func(index, term uint64) []*raftpb.Entry {
		return slices.DeleteFunc(slices.Clone(written), func(e *raftpb.Entry) bool { return e.GetIndex() < index || e.GetTerm() != term })
	})
	require.NoError(t, log.Append(written[:5]))
	require.NoError(t, log.Append(written[5:]))
	committed := slices.Concat(written[:2], written[5:])
	log.Spill(committed, 0)
	require.NoError(t, log.Compact(6))
	var sent []*raftpb.Entry
	for len(sent) < len(committed) {
		next, err := log.Entries(uint64(len(sent)+1), 7, math.MaxUint64)
		require.NoError(t, err)
		sent = append(sent, next...)
	}
	require.Equal(t, committed, sent)
}
