package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

// The copy began under an earlier leader, and ends while its reader stands.
func TestAFinishedCopyWaitsForTheNextLeader(t *testing.T) {
	g := newTrio(t)
	a, c := g["a"], g["c"]
	delete(g, "c")
	g.commit("missed", 10)
	a.core.table.waiting = append(a.core.table.waiting, func() {})
	g.run(time.Second / 10)
	require.NoError(t, a.core.log.Compact(a.checkpoint.Index))

	c.core.snapshots.fetch = &fetch{site: "a", leader: a.core.identity.Replica, term: c.core.Term() - 1, request: &wire.SnapshotRequest{}, appended: c.core.appended}
	require.NoError(t, c.core.node.Campaign())
	c.core.onChunk("a", &wire.SnapshotChunk{View: 1, Checkpoint: a.checkpoint})
	c.run(2, time.Millisecond)

	g["c"] = c
	g.run(3 * time.Second)
	require.Equal(t, a.core.Applied(), c.core.Applied())
	require.Empty(t, a.core.snapshots.views, "it was copied again")
}
