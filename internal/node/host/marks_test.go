package host

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/replica/lineage"
	"example.com/kestrel/internal/disk/wal"
)

func TestDurableMarksAreCheckedBeforeTheDataFolderExists(t *testing.T) {
	dir := t.TempDir()
	data := filepath.Join(dir, "not", "formatted")
	require.ErrorContains(t, CheckDurableMarks(dir, data), "on the file system of data_dir")
	require.ErrorContains(t, CheckDurableMarks(filepath.Join(dir, "unmounted"), data), "mount its device")
	require.NoError(t, CheckDurableMarks("/dev", data))
}

func TestMarksThatCouldGoBackWithTheDataAreRefused(t *testing.T) {
	data, link := t.TempDir(), filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(data, link))
	require.ErrorContains(t, CheckMarks(filepath.Join(link, "marks"), "", data), "pass for current")
	if onDisk(data) {
		require.ErrorContains(t, CheckMarks(data+"-marks", "", data), "not in memory")
		require.NoError(t, CheckMarks("/dev/shm/not/made", "", data))
	}
}

func TestNodesThatShareAMarkDirShareNoMarks(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "marks")
	for range 2 {
		require.Equal(t, dir, claimMarkDir(dir, "first.nyc"))
		require.Equal(t, filepath.Join(dir, "second.nyc"), claimMarkDir(dir, "second.nyc"))
	}
}

func TestExposuresAreSavedAsTheyAreCounted(t *testing.T) {
	dir := t.TempDir()
	for restarts := range uint64(3) {
		var e exposures
		require.NoError(t, e.load(dir))
		require.Equal(t, lineage.Exposures{Disks: 2 * restarts, Proofs: restarts}, e.total())
		require.NoError(t, e.add(lineage.Exposures{Disks: 2, Proofs: 1}, wal.Once))
	}
}

func TestMarksInTheDefaultFolderNeedNoOwner(t *testing.T) {
	for dir, owner := range map[string]string{"/dev/shm/kestrel-abc/nyc": "", "/run/marks/nyc": "abc.nyc"} {
		require.Equal(t, owner, (&Host{Config: Config{ClusterID: "abc", Site: "nyc", MarkDir: dir}}).ownerInMarks())
	}
}
