package raftlog

import (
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
