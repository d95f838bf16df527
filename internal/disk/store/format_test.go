package store_test

import (
	"archive/zip"
	"bytes"
	"crypto/sha256"
	"encoding/json"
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
	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/disk/datadir"
	"example.com/kestrel/internal/disk/mapfile"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/launch/launchtest"
	"example.com/kestrel/internal/wire"
)

// Each release wrote the data folder of a one-site cluster that crashed, and a backup from a little
// earlier. Those files stay as they are.
var releases = []string{"0.3.0", "0.4.0", "0.5.0", "0.6.0", "0.7.0", "0.8.0"}

const fixtureBytes = 100

func fixtureFolder(release string) string { return "testdata/data-" + release + ".zip" }
func fixtureBackup(release string) string { return "testdata/backup-" + release }

var newFixture = flag.String("new-fixture", "", "write this `release`'s files in testdata with this build")

var (
	// In the tables and the backup, and only in the log.
	savedKeys  = []string{"r0-s0/pooled", "billing/saved"}
	loggedKeys = []string{"r0-s0/logged", "billing/logged"}
)

func writeFixture(t *testing.T, release string) {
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
	require.NoError(t, errors.Join(os.WriteFile(fixtureFolder(release), folder.Bytes(), 0o644), os.WriteFile(fixtureBackup(release), backup, 0o644)))
}

// withFixture returns a one-site cluster, not yet started, whose data folder is a release's.
func withFixture(t *testing.T, release string) (*launch.Cluster, *launch.Site) {
	cluster, err := launch.Create(launch.Spec{Dir: t.TempDir(), Binary: launchtest.Binary(t), Sites: []int{1}})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Close()) })
	archive, err := zip.OpenReader(fixtureFolder(release))
	require.NoError(t, err)
	defer archive.Close()
	site := cluster.Sites[0]
	require.NoError(t, errors.Join(site.Wipe(), os.CopyFS(site.DataDir, archive)))
	if release == "0.3.0" {
		require.NoError(t, site.Backdate())
		return cluster, site
	}
	cfg, err := config.Load(cluster.Files.Config(site.Name))
	require.NoError(t, err)
	moveToCluster(t, site.DataDir, cfg.ClusterID)
	return cluster, site
}

// moveToCluster changes the cluster that a data folder names, since each test draws a new ID.
func moveToCluster(t *testing.T, dataDir, clusterID string) {
	var former datadir.Stamp
	encoded, err := os.ReadFile(filepath.Join(dataDir, "cluster.json"))
	require.NoError(t, errors.Join(err, json.Unmarshal(encoded, &former)))
	dirs, err := filepath.Glob(filepath.Join(dataDir, "replicas-v1", "*"))
	require.NoError(t, err)
	for _, dir := range append(dirs, dataDir) {
		stamp, found, err := datadir.Inspect(dir, former.ClusterID, former.Site, "*")
		require.NoError(t, err)
		require.Equal(t, datadir.Stamped, found)
		stamp.ClusterID = clusterID
		require.NoError(t, stamp.Write(dir))
	}
	path := filepath.Join(dataDir, "maps")
	maps, _, err := mapfile.Read(path, former.ClusterID)
	require.NoError(t, err)
	require.NoError(t, mapfile.Write(path, clusterID, maps...))
}

func forEachRelease(t *testing.T, test func(t *testing.T, release string)) {
	t.Parallel()
	for _, release := range releases {
		t.Run(release, func(t *testing.T) { test(t, release) })
	}
}

func TestReleasedFolderOpens(t *testing.T) {
	if *newFixture != "" {
		writeFixture(t, *newFixture)
	}
	forEachRelease(t, testFolderOpens)
}

func describeRecords(t *testing.T, site *launch.Site) (records []string) {
	for record, err := range dial(t, site).List(t.Context(), client.Filter{}) {
		require.NoError(t, err)
		records = append(records, fmt.Sprintf("%s %d %d %s", record.Key, record.Version, record.Fence, record.Pool))
	}
	return records
}

func testFolderOpens(t *testing.T, release string) {
	cluster, site := withFixture(t, release)
	require.NoError(t, site.Start())
	launchtest.WaitReady(t, cluster)
	requireValues(t, site, append(savedKeys, loggedKeys...), fixtureBytes)
	records := describeRecords(t, site)
	require.Equal(t, []string{"billing/logged 1 4 ", "billing/saved 1 2 ", "r0-s0/logged 1 3 ", "r0-s0/pooled 1 1 pool"}, records)
	lease, err := open(t, site, client.Controller{Name: "next"}).TryAcquire(t.Context(), "billing/new")
	require.NoError(t, err)
	require.EqualValues(t, 5, lease.Fence())
	// A new home takes a commit by the root, the region and the cell.
	kestrel(t, "admin", "add-home", "new", "r0", "--addr", site.Addr)
	setAside, err := filepath.Glob(filepath.Join(site.DataDir, "*", "*.corrupt"))
	require.NoError(t, err)
	require.Empty(t, setAside)

	// Each release refuses a folder with such a name that it does not know. The maps of 0.3.0 give way
	// to this cluster's founding file, which has the current format.
	format := replica.BaseFormat
	switch release {
	case "0.3.0":
		format = replica.CurrentFormat
	case "0.7.0":
		format = replica.Format070
	case "0.8.0":
		format = replica.Format080
	}
	require.FileExists(t, filepath.Join(site.DataDir, fmt.Sprint("replicas-v1.log-format-", format)),
		"an older release would open the folder, and misread its new entries")
}

func TestReleasedBackupRestores(t *testing.T) {
	forEachRelease(t, func(t *testing.T, release string) {
		site := launchtest.Start(t, launch.Spec{Sites: []int{1}}).Sites[0]
		restore := []string{"restore", fixtureBackup(release), "--generation", "1", "--ledger", filepath.Join(t.TempDir(), "ledger"), "--addr", site.Addr}
		if release != "0.3.0" && release != "0.4.0" {
			// Later releases keep a ledger beside a backup, and the fixture has none.
			restore = append(restore, "--new-ledger")
		}
		kestrel(t, restore...)
		requireValues(t, site, savedKeys, fixtureBytes)
		require.Equal(t, []string{"billing/saved 1 2 ", "r0-s0/pooled 1 1 pool"}, describeRecords(t, site))
	})
}

func TestNewerFormatIsRefusedUntouched(t *testing.T) {
	t.Parallel()
	next := fmt.Sprint("log-format-", replica.CurrentFormat+1)
	for complaint, upgrade := range map[string]func(dir string) error{
		"replicas-v2, a format that this release cannot read": func(dir string) error {
			return os.Rename(filepath.Join(dir, "replicas-v1"), filepath.Join(dir, "replicas-v2"))
		},
		"replicas-v3, a format that this release cannot read": func(dir string) error { return os.Mkdir(filepath.Join(dir, "replicas-v3"), 0o700) },
		next + ", a format that this release cannot read": func(dir string) error {
			return os.WriteFile(filepath.Join(dir, "replicas-v1."+next), nil, 0o600)
		},
		"the format is 2": func(dir string) error {
			return os.WriteFile(filepath.Join(dir, "maps"), wire.Encode(&wire.SavedMaps{Format: 2}), 0o600)
		},
	} {
		_, site := withFixture(t, releases[0])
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
