package backupfile

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALedgerThatARestoredClusterStartsKnowsItsGeneration(t *testing.T) {
	path := filepath.Join(t.TempDir(), LedgerName)
	require.NoError(t, StartLedger(path, Restore{Generation: 1, ClusterID: "second"}))
	require.ErrorIs(t, Claim(path, Restore{Generation: 1, ClusterID: "third"}, false, true), ErrSpent)
	require.NoError(t, Claim(path, Restore{Generation: 2, ClusterID: "third"}, false, true))
}
