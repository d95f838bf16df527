package backup_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/config"
	"example.com/kestrel/internal/control/backupfile"
	"example.com/kestrel/internal/disk/datadir"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/launch/launchtest"
	"example.com/kestrel/internal/net/auth"
	"example.com/kestrel/internal/net/pki"
	"example.com/kestrel/internal/shared/limits"
)

// foundAgain wipes the sites, and founds a cluster on them from whatever files they have.
func (o *operator) foundAgain(sites ...*launch.Site) {
	for _, site := range sites {
		require.NoError(o.T, errors.Join(site.Wipe(), datadir.Format(site.DataDir), site.Start()))
	}
	launchtest.WaitReady(o.T, o.Cluster, sites...)
}

func TestAGenerationIsSpentForAClusterFoundedAgain(t *testing.T) {
	t.Parallel()
	o, file := start(t, 1), filepath.Join(t.TempDir(), "backup")
	o.put(o.session(client.Controller{Name: "writer"}), "r0-s0/key", []byte("saved"))
	o.Expect(0, "saved 1 record", "backup", file)
	o.foundAgain(o.Sites...)
	o.Expect(0, "restored 1 record", "restore", file, "--generation", "1")
	highest := o.nextFence("r0-s0/key")
	o.foundAgain(o.Sites...)
	o.Expect(2, "generation is spent", "restore", file, "--generation", "1")
	o.Expect(0, "restored 1 record", "restore", file, "--generation", "2")
	require.Greater(t, o.nextFence("r0-s0/key"), highest)
}

// An owner that cannot reach the new cluster believes for as long as the old one's last confirmation lasts.
func TestARestoreOutlastsTheOldLeases(t *testing.T) {
	t.Parallel()
	o, file := start(t, 1), filepath.Join(t.TempDir(), "backup")
	o.put(o.session(client.Controller{Name: "writer"}), "r0-s0/key", []byte("saved"))
	o.Expect(0, "saved 1 record", "backup", file)
	o.foundAgain(o.Sites...)
	began := time.Now()
	o.Expect(0, "restored 1 record", "restore", file, "--generation", "1")
	require.Greater(t, time.Since(began), limits.MaximumTTL)
}

func TestARestoreThatCannotKnowTheSpentGenerationsRefuses(t *testing.T) {
	t.Parallel()
	old, file, fetched := start(t, 1), filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "backup")
	old.put(old.session(client.Controller{Name: "writer"}), "r0-s0/key", []byte("saved"))
	old.Expect(0, "saved 1 record", "backup", file)
	require.NoError(t, os.Link(file, fetched))
	first, second := start(t, 1), start(t, 1)
	first.Expect(0, "restored 1 record", "restore", file, "--generation", "1")
	second.Expect(2, "no ledger says", "restore", fetched, "--generation", "1")
	second.Expect(2, "no ledger says", "restore", file, "--generation", "1", "--ledger", fetched+".lost")
	second.Expect(0, "restored 1 record", "restore", fetched, "--generation", "2", "--new-ledger")
	require.Greater(t, second.nextFence("r0-s0/key"), first.nextFence("r0-s0/key"))
}

func TestSitesThatAreFormattedAgainDoNotStandForALedger(t *testing.T) {
	t.Parallel()
	o, file := start(t, 1), filepath.Join(t.TempDir(), "backup")
	o.put(o.session(client.Controller{Name: "writer"}), "r0-s0/key", []byte("saved"))
	o.Expect(0, "saved 1 record", "backup", file)
	o.foundAgain(o.Sites...)
	o.Expect(0, "restored 1 record", "restore", file, "--generation", "1")
	require.NoError(t, os.Remove(filepath.Join(filepath.Dir(file), backupfile.LedgerName)))
	o.foundAgain(o.Sites...)
	o.Expect(2, "no ledger says", "restore", file, "--generation", "1")
	// Nor does the ledger that a scheduled backup of the empty cluster starts.
	o.Expect(0, "saved 0 records", "backup", file+"-later")
	o.Expect(2, "no ledger says", "restore", file, "--generation", "1")
}

func TestRestoreKeepsTheAuthority(t *testing.T) {
	t.Parallel()
	cluster := launchtest.Start(t, launch.Spec{Sites: []int{3}, ClientTLS: true})
	o, dir := &operator{launchtest.Operator{Cluster: cluster, T: t, At: cluster.Sites[0]}}, t.TempDir()
	as := func(identity string, exit int, text string, args ...string) string {
		t.Helper()
		return o.Expect(exit, text, append(args, "--identity", identity)...)
	}
	file, pool, admin := filepath.Join(dir, "backup"), filepath.Join(dir, "pool"), o.Files.Operator()
	_, err := o.Files.Issue(pool, auth.Identity{Role: auth.RoleController, Name: "pool", Prefixes: []string{"*/subscribers/"}}, nil, pki.DefaultLifetime)
	require.NoError(t, err)
	identity, err := client.LoadIdentity(pool)
	require.NoError(t, err)
	controller, err := client.Dial([]string{o.At.Addr}, client.WithTLS(identity))
	require.NoError(t, err)
	defer controller.Close()
	as(admin, 0, "is in", "admin", "add-home", "added", "r0")
	session := o.Session(controller, client.Controller{Name: "pool"})
	o.put(session, "r0-s0/subscribers/7", []byte("first"))
	highest := o.put(session, "added/subscribers/8", []byte("second")).Fence()
	as(admin, 0, "saved 2 records", "backup", file)

	// The second site misses the disaster. The new cluster has a site that the backup lacks.
	stray := o.Sites[1]
	stray.Stop()
	o.At.Kill()
	third := o.Sites[2]
	require.NoError(t, third.Wipe())
	formerID := clusterOf(t, o.Files.Config(stray.Name))
	topology, err := os.ReadFile(o.Files.Topology())
	require.NoError(t, err)
	renamed := filepath.Join(dir, "topology.yaml")
	require.NoError(t, os.WriteFile(renamed, []byte(strings.ReplaceAll(string(topology), "name: "+stray.Name, "name: new")), 0o600))
	output, err := exec.CommandContext(t.Context(), launchtest.Binary(t), "init", renamed, "--for-restore",
		"--dir", string(o.Files), "--data-root", filepath.Dir(o.At.DataDir)).CombinedOutput()
	require.NoError(t, err, "%s", output)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(markRootOf(t, o.Files.Config("new")))) })
	require.NoError(t, o.At.Start())
	o.await("the old disk to be refused", func() bool { return !o.At.Running() })
	require.Contains(t, o.At.LogTail(), "in cluster "+formerID)

	require.NoError(t, errors.Join(o.At.Wipe(), datadir.Format(o.At.DataDir), o.At.Start()))
	require.NoError(t, errors.Join(datadir.Format(third.DataDir), third.Start()))
	// The former site's files are two levels deeper, and its data directory is named relative to them.
	strayFiles := o.Files.Site(stray.Name)
	require.NoError(t, os.Rename(filepath.Join(string(o.Files), "former", formerID, "sites", stray.Name), strayFiles))
	require.NoError(t, stray.Start())
	o.await("the old node to be refused", func() bool { return strings.Contains(o.At.LogTail(), "node/"+stray.Name+" is revoked") })
	stray.Kill()

	stray.Argv[len(stray.Argv)-1] = o.Files.Config("new")
	require.NoError(t, errors.Join(datadir.Format(filepath.Join(filepath.Dir(o.At.DataDir), "new")), stray.Start()))
	launchtest.WaitReady(t, o.Cluster)
	as(pool, 4, "", "get", "r0-s0/subscribers/7", "--timeout", "1s")
	as(pool, 4, "closed until it is restored", "get", "added/subscribers/8")
	as(admin, 4, "closed until it is restored", "list", "add")
	as(admin, 4, "awaits its restore", "admin", "open-home", "new")
	as(admin, 2, "awaits its restore", "admin", "add-home", "added", "r0")
	as(admin, 0, "gives up their records: added", "restore", file, "--generation", "1", "--home", "r0-s0")
	as(pool, 0, "first", "get", "r0-s0/subscribers/7")
	as(pool, 4, "", "get", "added/subscribers/8", "--timeout", "1s")
	as(admin, 4, "", "list", "add", "--timeout", "1s")
	as(admin, 0, "restored 2 records", "restore", file, "--generation", "1")
	as(pool, 0, "first", "get", "r0-s0/subscribers/7")
	as(pool, 0, "second", "get", "added/subscribers/8")
	require.Greater(t, o.put(o.Session(controller, client.Controller{Name: "pool"}), "new/subscribers/9", nil).Fence(), highest)
}

func clusterOf(t *testing.T, configFile string) string {
	cfg, err := config.Load(configFile)
	require.NoError(t, err)
	return cfg.ClusterID
}

func markRootOf(t *testing.T, configFile string) string {
	return config.MarkRoot(clusterOf(t, configFile))
}
