package provision

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/disk/mapfile"
	"example.com/kestrel/internal/net/pki"
	"example.com/kestrel/internal/shared/durable"
)

// killedAtEachSync returns copies of a folder as a step would leave it if it were killed there.
func killedAtEachSync(t *testing.T, dir Dir, step func(Dir) error) (copies []Dir) {
	observe := func(string) {
		target := t.TempDir()
		require.NoError(t, os.CopyFS(target, os.DirFS(string(dir))))
		require.NoError(t, filepath.WalkDir(target, func(path string, _ os.DirEntry, _ error) error { return os.Chmod(path, 0o700) }))
		copies = append(copies, Dir(target))
	}
	durable.Observer.Store(&observe)
	defer durable.Observer.Store(nil)
	require.NoError(t, step(dir))
	require.NotEmpty(t, copies)
	return copies
}

func requireWhole(t *testing.T, dir Dir) directory.Atlas {
	cfg, err := install(t, dir, "r0-s0")
	require.NoError(t, err)
	_, err = pki.ClientConfig(dir.Operator())
	require.NoError(t, err)
	maps, _, err := mapfile.Read(cfg.Founding, cfg.ClusterID)
	require.NoError(t, err)
	require.NotEmpty(t, maps)
	return maps
}

func TestAnInitThatWasKilledFinishesWhenRepeated(t *testing.T) {
	step := func(dir Dir) error { return dir.Init(topologytest.Reference(1, 1), Options{DataRoot: "/data"}) }
	for _, killed := range killedAtEachSync(t, Dir(t.TempDir()), step) {
		if _, err := os.Stat(killed.founding()); err != nil {
			require.NoError(t, step(killed))
		}
		requireWhole(t, killed)
		require.ErrorIs(t, step(killed), os.ErrExist)
	}
}

func TestAnInitForARestoreKeepsTheEditsOfNodeFilesEvenIfItIsKilled(t *testing.T) {
	dir, fleet := Dir(t.TempDir()), topologytest.Reference(1, 1)
	require.NoError(t, dir.Init(fleet, Options{DataRoot: "/data"}))
	text, err := os.ReadFile(dir.Config("r0-s0"))
	require.NoError(t, err)
	const edits = "history_size: 1GiB\nlog_level: debug\ndurable_mark_dir: /marks\nlisten: {health_addr: ':7403'}\n"
	require.NoError(t, os.WriteFile(dir.Config("r0-s0"), append(text, edits...), 0o600))
	old, err := install(t, dir, "r0-s0")
	require.NoError(t, err)

	step := func(dir Dir) error {
		_, err := dir.InitForRestore(fleet, Options{DataRoot: "/default", KeepsDataDirs: true})
		return err
	}
	for _, killed := range killedAtEachSync(t, dir, step) {
		if _, err := os.Stat(killed.founding()); err != nil || !requireWhole(t, killed).Root().AwaitsRestore {
			require.NoError(t, step(killed))
		}
		require.Zero(t, requireWhole(t, killed).Root().SpentGenerations)
		cfg, _ := install(t, killed, "r0-s0")
		require.NotEqual(t, old.ClusterID, cfg.ClusterID)
		require.Equal(t, []any{old.HistorySize, old.LogLevel, old.DurableMarkDir, old.Listen, old.DataDir},
			[]any{cfg.HistorySize, cfg.LogLevel, cfg.DurableMarkDir, cfg.Listen, cfg.DataDir})
	}
}

func TestASwitchThatStoppedHalfWayLocksNoSiteOut(t *testing.T) {
	dir := Dir(t.TempDir())
	require.NoError(t, dir.Init(topologytest.Reference(1, 1), Options{DataRoot: "/data"}))
	// With one identity the steps come in one order.
	require.NoError(t, os.RemoveAll(dir.Operator()))
	_, err := dir.Revoke("operator/admin")
	require.NoError(t, err)
	require.NoError(t, dir.AddAuthority())
	keyFile := pki.FilesIn(dir.Site("r0-s0")).Key
	oldKey, err := os.ReadFile(keyFile)
	require.NoError(t, err)
	step := func(dir Dir) error {
		_, err := dir.SwitchAuthority()
		return err
	}
	stopped := killedAtEachSync(t, dir, step)
	// Release 0.6.0 wrote the certificate even if the key had failed.
	require.NoError(t, os.WriteFile(keyFile, oldKey, 0o600))
	for _, dir := range append(stopped, dir) {
		if waiting, err := dir.RetireAuthority(); err != nil || len(waiting) > 0 {
			require.NoError(t, step(dir))
			waiting, err = dir.RetireAuthority()
			require.NoError(t, err)
			require.Empty(t, waiting)
		}
		_, err := install(t, dir, "r0-s0")
		require.NoError(t, err)
	}
}

func TestASiteOfThreeThousandFitsAKubernetesSecret(t *testing.T) {
	text := "regions:\n"
	var trips []string
	for region := range 15 {
		var sites []string
		for site := 200 * region; site < 200*(region+1); site++ {
			sites = append(sites, fmt.Sprintf("{name: edge-%d, host: edge-%[1]d.region-%d.access.net.carrier.example.com}", site, region))
		}
		text += fmt.Sprintf("- {name: region-%d, round_trips: {%s}, sites: [%s]}\n", region, strings.Join(trips, ","), strings.Join(sites, ","))
		trips = append(trips, fmt.Sprintf("region-%d: 100ms", region))
	}
	fleet, err := topology.Parse([]byte(text))
	require.NoError(t, err)
	dir := Dir(t.TempDir())
	require.NoError(t, dir.Init(fleet, Options{DataRoot: "/data", Only: func(site topology.Site) bool { return site.Name == "edge-1" }}))
	files, err := os.ReadDir(dir.Site("edge-1"))
	require.NoError(t, err)
	var size int64
	for _, file := range files {
		info, err := file.Info()
		require.NoError(t, err)
		size += info.Size()
	}
	t.Log(size, "bytes")
	require.Less(t, size, int64(1<<20))
}
