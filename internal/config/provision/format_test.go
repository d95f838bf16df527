package provision

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/config"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/disk/datadir"
	"example.com/kestrel/internal/disk/mapfile"
)

// formatNewDisk gives a site an empty disk, formats it, and returns why it would found nothing.
func formatNewDisk(t *testing.T, dir Dir, site string, anew bool) (string, error) {
	cfg, err := config.Load(dir.Config(site))
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(cfg.DataDir))
	because, err := Format(cfg, anew)
	require.Equal(t, because == "" && err == nil, datadir.Formatted(cfg.DataDir))
	return because, err
}

func TestASiteFoundsOnceForEachCluster(t *testing.T) {
	dir, fleet, options := Dir(t.TempDir()), topologytest.Reference(1, 3), Options{DataRoot: t.TempDir()}
	expect := func(site string, anew bool, want string) {
		t.Helper()
		because, err := formatNewDisk(t, dir, site, anew)
		require.NoError(t, err)
		require.Equal(t, want, because)
	}
	require.NoError(t, dir.Init(fleet, options))
	expect("r0-s0", false, "")
	expect("r0-s0", false, "it has been formatted for this cluster before")
	expect("r0-s0", true, "")

	_, err := dir.Update(topologytest.Reference(1, 4), options)
	require.NoError(t, err)
	expect("r0-s1", false, "site r0-s3 has been added to its topology since init")
	expect("r0-s3", false, "it was added to a cluster that existed")
	_, err = formatNewDisk(t, dir, "r0-s3", true)
	require.ErrorContains(t, err, "cannot found")

	// The new files are copied over the old, so the record stays.
	record, err := os.ReadFile(filepath.Join(dir.Site("r0-s0"), "r0-s0.formatted"))
	require.NoError(t, err)
	_, err = dir.InitForRestore(fleet, options)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(dir.Site("r0-s0"), "r0-s0.formatted"), record, 0o600))
	expect("r0-s0", false, "")
}

func TestTheFilesOfAnEarlierReleaseFoundNothing(t *testing.T) {
	dir := Dir(t.TempDir())
	require.NoError(t, dir.Init(topologytest.Reference(1, 1), Options{DataRoot: t.TempDir()}))
	cfg, err := config.Load(dir.Config("r0-s0"))
	require.NoError(t, err)
	maps, _, err := mapfile.Read(cfg.Founding, cfg.ClusterID)
	require.NoError(t, err)
	maps[0].Charters = nil
	require.NoError(t, mapfile.Write(cfg.Founding, cfg.ClusterID, maps...))
	because, err := formatNewDisk(t, dir, "r0-s0", false)
	require.NoError(t, err)
	require.Contains(t, because, "before 0.6.0")
}

func TestAFormatThatFailsSpendsNothing(t *testing.T) {
	dir := Dir(t.TempDir())
	require.NoError(t, dir.Init(topologytest.Reference(1, 1), Options{DataRoot: t.TempDir()}))
	cfg, err := config.Load(dir.Config("r0-s0"))
	require.NoError(t, err)
	require.NoError(t, os.MkdirAll(filepath.Join(cfg.DataDir, "other"), 0o700))
	_, err = Format(cfg, false)
	require.ErrorContains(t, err, "not empty")
	because, err := formatNewDisk(t, dir, "r0-s0", false)
	require.NoError(t, err)
	require.Empty(t, because)
}
