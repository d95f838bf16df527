package store_test

import (
	"archive/zip"
	"bytes"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/config"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/disk/mapfile"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/launch/launchtest"
	"example.com/kestrel/internal/wire"
)

// The data folder of a one-site cluster that crashed, and a backup from a little earlier. Once a
// format is released its files stay as they are, and a new format gets files of its own.
const (
	fixtureFolder = "testdata/data-v1.zip"
	fixtureBackup = "testdata/backup-v1"
	fixtureBytes  = 100
)

var rewriteFixture = flag.Bool("rewrite-fixture", false, "write the files in testdata with this build")

var (
	// In the tables and the backup, and only in the log.
	savedKeys  = []string{"r0-s0/pooled", "billing/saved"}
	loggedKeys = []string{"r0-s0/logged", "billing/logged"}
)

func writeFixture(t *testing.T) {
	cluster := launchtest.Start(t, launch.Spec{Sites: []int{1}})
	site := cluster.Sites[0]
	kestrel(t, "admin", "add-home", "billing", "r0", "--addr", site.Addr)
	plain := open(t, site, client.Controller{Name: "plain"})
	require.NoError(t, put(t, open(t, site, client.Controller{Name: "member", Pool: "pool"}), savedKeys[0], fixtureBytes))
	require.NoError(t, put(t, plain, savedKeys[1], fixtureBytes))
	backup, err := os.ReadFile(checkpoint(t, site))
	require.NoError(t, err)
	for _, key := range loggedKeys {
		require.NoError(t, put(t, plain, key, fixtureBytes))
	}
	cfg, err := config.Load(cluster.Files.Config(site.Name))
	require.NoError(t, err)
	await(t, "the cached maps", func() bool {
		maps, _, _ := mapfile.Read(filepath.Join(site.DataDir, "maps"), cfg.ClusterID)
		return directory.Atlas(maps).Homes()["billing"] != nil
	})
	site.Kill()
	var folder bytes.Buffer
	archive := zip.NewWriter(&folder)
	require.NoError(t, errors.Join(archive.AddFS(os.DirFS(site.DataDir)), archive.Close(), os.MkdirAll("testdata", 0o755)))
	require.NoError(t, errors.Join(os.WriteFile(fixtureFolder, folder.Bytes(), 0o644), os.WriteFile(fixtureBackup, backup, 0o644)))
}

// withFixture returns a one-site cluster, not yet started, whose data folder is the fixture.
func withFixture(t *testing.T) (*launch.Cluster, *launch.Site) {
	cluster, err := launch.Create(launch.Spec{Dir: t.TempDir(), Binary: launchtest.Binary(t), Sites: []int{1}})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Close()) })
	archive, err := zip.OpenReader(fixtureFolder)
	require.NoError(t, err)
	defer archive.Close()
	site := cluster.Sites[0]
	require.NoError(t, errors.Join(site.Wipe(), site.Backdate(), os.CopyFS(site.DataDir, archive)))
	return cluster, site
}

func TestReleasedFolderOpens(t *testing.T) {
	if *rewriteFixture {
		writeFixture(t)
	}
	t.Parallel()
	cluster, site := withFixture(t)
	require.NoError(t, site.Start())
	launchtest.WaitReady(t, cluster)
	requireValues(t, site, append(savedKeys, loggedKeys...), fixtureBytes)
	var records []string
	for record, err := range dial(t, site).List(t.Context(), client.Filter{}) {
		require.NoError(t, err)
		records = append(records, fmt.Sprintf("%s %d %d %s", record.Key, record.Version, record.Fence, record.Pool))
	}
	require.Equal(t, []string{"billing/logged 1 4 ", "billing/saved 1 2 ", "r0-s0/logged 1 3 ", "r0-s0/pooled 1 1 pool"}, records)
	lease, err := open(t, site, client.Controller{Name: "next"}).TryAcquire(t.Context(), "billing/new")
	require.NoError(t, err)
	require.EqualValues(t, 5, lease.Fence())
	// A new home takes a commit by the root, the region and the cell.
	kestrel(t, "admin", "add-home", "new", "r0", "--addr", site.Addr)
	setAside, err := filepath.Glob(filepath.Join(site.DataDir, "*", "*.corrupt"))
	require.NoError(t, err)
	require.Empty(t, setAside)
}

func TestReleasedBackupRestores(t *testing.T) {
	t.Parallel()
	site := launchtest.Start(t, launch.Spec{Sites: []int{1}}).Sites[0]
	kestrel(t, "restore", fixtureBackup, "--generation", "1", "--ledger", filepath.Join(t.TempDir(), "ledger"), "--addr", site.Addr)
	requireValues(t, site, savedKeys, fixtureBytes)
}

func TestNewerFormatIsRefusedUntouched(t *testing.T) {
	t.Parallel()
	for complaint, upgrade := range map[string]func(dir string) error{
		"replicas-v2, a format that this release cannot read": func(dir string) error {
			return os.Rename(filepath.Join(dir, "replicas-v1"), filepath.Join(dir, "replicas-v2"))
		},
		"replicas-v3, a format that this release cannot read": func(dir string) error { return os.Mkdir(filepath.Join(dir, "replicas-v3"), 0o700) },
		"the format is 2": func(dir string) error {
			return os.WriteFile(filepath.Join(dir, "maps"), wire.Encode(&wire.SavedMaps{Format: 2}), 0o600)
		},
	} {
		_, site := withFixture(t)
		require.NoError(t, upgrade(site.DataDir))
		before := describeFolder(t, site.DataDir)
		require.NoError(t, site.Start())
		await(t, "the node to exit", func() bool { return !site.Running() })
		require.Contains(t, site.LogTail(), complaint)
		require.Equal(t, before, describeFolder(t, site.DataDir), complaint)
	}
}

func describeFolder(t *testing.T, dir string) (files []string) {
	require.NoError(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		data, _ := os.ReadFile(path) // A directory has none.
		files = append(files, fmt.Sprintf("%s %v %x", path, info.ModTime(), sha256.Sum256(data)))
		return nil
	}))
	return files
}
