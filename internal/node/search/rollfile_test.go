package search

import (
	"context"
	"log/slog"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/search/gossip"
	"example.com/kestrel/internal/wire/searchwire"
)

func TestTheRollOutlastsARunThatNeverHadOne(t *testing.T) {
	dir := t.TempDir()
	stopped, stop := context.WithCancel(t.Context())
	stop()
	run := func(roll *searchwire.Roll) (found []uint64) {
		s := &Service{node: &gossip.Node{}}
		file := s.OpenRoll(dir, slog.New(slog.DiscardHandler))
		found = slices.Concat(file.saved.GetMissing(), file.saved.GetAbsent())
		s.roll.Store(roll)
		require.NoError(t, file.Run(stopped))
		return found
	}
	require.Empty(t, run(&searchwire.Roll{Heard: []uint64{2}, Missing: []uint64{1}}))
	require.Equal(t, []uint64{1, 2}, run(nil))
	require.Equal(t, []uint64{1, 2}, run(&searchwire.Roll{}))
	require.Empty(t, run(&searchwire.Roll{Absent: []uint64{3}}))
	require.Equal(t, []uint64{3}, run(nil))
}
