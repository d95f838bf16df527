package backupfile

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/yamlfile"
)

func TestALedgerThatARestoredClusterStartsKnowsItsGeneration(t *testing.T) {
	path := filepath.Join(t.TempDir(), LedgerName)
	require.NoError(t, NoteBackup(path, 1, &kestrelv1.BackupSummary{ClusterId: "second"}))
	require.ErrorIs(t, Claim(path, Restore{Generation: 1, ClusterID: "third"}, false, true), ErrSpent)
	require.NoError(t, Claim(path, Restore{Generation: 2, ClusterID: "third"}, false, true))
}

func TestALedgerCoversOnlyTheBackupsThatItCanKnowOf(t *testing.T) {
	path := filepath.Join(t.TempDir(), LedgerName)
	covers := func(generation uint32, summary *kestrelv1.BackupSummary) bool {
		covered, err := Covers(path, generation, summary)
		require.NoError(t, err)
		return covered
	}
	first, again := &kestrelv1.BackupSummary{ClusterId: "id", Incarnation: 1}, &kestrelv1.BackupSummary{ClusterId: "id", Incarnation: 1 << 63}
	require.False(t, covers(0, first))
	require.NoError(t, NoteBackup(path, 0, again))
	require.False(t, covers(0, first))
	require.True(t, covers(0, again))
	require.False(t, covers(1, again))

	// A restore that used another copy of the ledger shows in the next backup.
	require.NoError(t, NoteBackup(path, 2, again))
	require.True(t, covers(0, first))
	require.ErrorIs(t, Claim(path, Restore{Generation: 2, ClusterID: "third"}, false, true), ErrSpent)
}

func TestABackupLeavesALedgerThatRelease030Reads(t *testing.T) {
	path := filepath.Join(t.TempDir(), LedgerName)
	require.NoError(t, NoteBackup(path, 0, &kestrelv1.BackupSummary{ClusterId: "id", Incarnation: 7}))
	data, err := yamlfile.Read(path)
	require.NoError(t, err)
	var old struct {
		Version  int `yaml:"version"`
		Restores []struct {
			Generation uint32 `yaml:"generation"`
			ClusterID  string `yaml:"cluster_id"`
		} `yaml:"restores"`
	}
	require.NoError(t, yamlfile.Decode(data, &old))
}

func TestAPendingLineOfGenerationZeroStillCovers(t *testing.T) {
	path := filepath.Join(t.TempDir(), LedgerName)
	require.NoError(t, ledger{Version: ledgerVersion, Restores: []Restore{{ClusterID: "id", Pending: 7}}}.write(path))
	covered, err := Covers(path, 0, &kestrelv1.BackupSummary{ClusterId: "id", Incarnation: 7})
	require.NoError(t, err)
	require.True(t, covered)
}

func TestALedgerIsWrittenWhereItsLinkLeads(t *testing.T) {
	for _, exists := range []bool{true, false} {
		dir := t.TempDir()
		require.NoError(t, os.MkdirAll(filepath.Join(dir, "disk", "backups"), 0o700))
		require.NoError(t, os.Symlink("disk/backups", filepath.Join(dir, "backups")))
		shared, linked := filepath.Join(dir, "disk", "shared.yaml"), filepath.Join(dir, "backups", LedgerName)
		require.NoError(t, os.Symlink("../shared.yaml", linked))
		if exists {
			require.NoError(t, NoteBackup(shared, 0, &kestrelv1.BackupSummary{ClusterId: "first"}))
		}
		require.NoError(t, NoteBackup(linked, 1, &kestrelv1.BackupSummary{ClusterId: "second"}))
		require.ErrorIs(t, Claim(shared, Restore{Generation: 1, ClusterID: "third"}, false, true), ErrSpent)
		require.NoError(t, Claim(linked, Restore{Generation: 2, ClusterID: "third"}, false, false))
		require.ErrorIs(t, Claim(shared, Restore{Generation: 2, ClusterID: "fourth"}, false, true), ErrSpent)
	}
}

func TestALedgerWhoseLinkLeadsNowhereIsNotReplaced(t *testing.T) {
	for _, target := range []string{"unmounted/ledger.yaml", LedgerName} {
		linked := filepath.Join(t.TempDir(), LedgerName)
		require.NoError(t, os.Symlink(target, linked))
		require.Error(t, Claim(linked, Restore{Generation: 1, ClusterID: "second"}, false, false))
	}
}
