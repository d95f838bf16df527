package search

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/search/gossip"
	"example.com/kestrel/internal/shared/table"
)

func TestARetirementOutlastsACrashUntilTheRollsHaveDroppedItsHost(t *testing.T) {
	path, now := filepath.Join(t.TempDir(), "retired"), time.Now()
	saved := func() []uint64 {
		_, hosts, err := openRetired(path, now)
		require.NoError(t, err)
		return hosts
	}
	file, _, err := openRetired(path, now)
	require.NoError(t, err)
	var rows table.Builder
	report := func(id string, last bool) gossip.Report {
		return gossip.Report{Row: rows.Row(id, nil, nil), Last: last}
	}
	require.NoError(t, file.note([]gossip.Report{report("early", true), report("staying", false)}, now))
	require.NoError(t, file.note([]gossip.Report{report("late", true)}, now.Add(3*time.Second)))
	require.Equal(t, []uint64{gossip.HashID("early"), gossip.HashID("late")}, saved())
	require.NoError(t, file.prune(now.Add(6*time.Second)))
	require.Equal(t, []uint64{gossip.HashID("late")}, saved())
	require.NoError(t, file.note([]gossip.Report{report("late", false)}, now.Add(7*time.Second)))
	require.Empty(t, saved(), "a host that has returned is awaited again")
}
