package revert

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/control/backupfile"
)

func TestABackupOfANamesakeIsRefusedUnlessItIsAskedFor(t *testing.T) {
	cluster := &kestrelv1.PlanRevertResponse{Cluster: "kestrel", ClusterId: "ours", Incarnation: 7}
	check := func(id string, incarnation uint64, other bool) error {
		past := &backupfile.File{Summary: &kestrelv1.BackupSummary{Cluster: "kestrel", ClusterId: id, Incarnation: incarnation}}
		return Request{Past: past, OtherCluster: other}.checkOrigin(cluster)
	}
	require.NoError(t, check("ours", 7, false))
	require.NoError(t, check("ours", 0, false), "an early release's backup has no incarnation")
	require.ErrorIs(t, check("theirs", 7, false), client.ErrInvalid)
	require.ErrorIs(t, check("ours", 8, false), client.ErrInvalid)
	require.NoError(t, check("theirs", 8, true))
}
