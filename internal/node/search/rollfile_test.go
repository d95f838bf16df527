package search

import (
	"context"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/search/gossip"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/wire/searchwire"
)

func TestTheRollAndItsChangesOutlastARunThatSavedNone(t *testing.T) {
	dir := t.TempDir()
	stopped, stop := context.WithCancel(t.Context())
	stop()
	run := func(roll *searchwire.Roll, changes ...*searchwire.Change) (awaited []uint64) {
		s := newService(t)
		file := s.OpenRoll(dir, slog.New(slog.DiscardHandler))
		for _, change := range changes {
			require.NoError(t, s.changes.note(change))
		}
		s.roll.Store(roll)
		require.NoError(t, file.Run(stopped))
		s.node.Tick(clock.Now().Add(2 * gossip.Interval))
		return s.node.Roll().Missing
	}
	stamp := func(number uint64) *searchwire.Stamp { return &searchwire.Stamp{Run: 2, Number: number} }
	require.Empty(t, run(&searchwire.Roll{Heard: []uint64{2}, Missing: []uint64{1}, Seen: []*searchwire.Stamp{stamp(2)}},
		&searchwire.Change{Stamp: stamp(2), Arrived: []uint64{2}}, &searchwire.Change{Stamp: stamp(3), Arrived: []uint64{3}}))
	require.Equal(t, []uint64{1, 2, 3}, run(nil, &searchwire.Change{Stamp: stamp(4), Retired: []uint64{1}}))
	require.Equal(t, []uint64{2, 3}, run(nil))
	require.Equal(t, []uint64{2, 3}, run(&searchwire.Roll{Seen: []*searchwire.Stamp{stamp(9)}}))
	require.Empty(t, run(nil))
}
