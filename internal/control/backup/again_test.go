package backup_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/control/backupfile"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/launch/launchtest"
	"example.com/kestrel/internal/shared/limits"
)

func TestTheSameFileFillsAHomeAgainInAnotherGeneration(t *testing.T) {
	t.Parallel()
	o := start(t, 1)
	file := craft(t, &kestrelv1.BackupPage{Home: "r0-s0", Records: []*kestrelv1.BackupRecord{{Key: "r0-s0/key", Value: []byte("saved"), Version: 1}}})
	o.Expect(0, "restored 1 record", "restore", file, "--generation", "1")
	o.Expect(4, "overwrites none", "restore", file, "--generation", "2")
	lease, err := o.session(client.Controller{Name: "faulty"}).TryAcquire(t.Context(), "r0-s0/key")
	require.NoError(t, err)
	require.NoError(t, lease.Delete(t.Context()))
	o.Expect(0, "left as they are now: r0-s0", "restore", file, "--generation", "1")
	o.Expect(0, "restored 1 record", "restore", file, "--generation", "2")
	o.Expect(0, "saved", "get", "r0-s0/key")
}

func TestBundlesOfOneLabelStayApart(t *testing.T) {
	t.Parallel()
	old, file := start(t, 1), filepath.Join(t.TempDir(), "backup")
	for _, name := range []string{"east", "west"} {
		old.put(old.session(client.Controller{Name: name, Pool: "pool"}), "r0-s0/"+name, nil, client.InBundle("chain"))
	}
	old.Expect(0, "saved 2 records", "backup", file)
	fresh := start(t, 1)
	fresh.Expect(0, "restored", "restore", file, "--generation", "1")
	heir := fresh.session(client.Controller{Name: "heir", Pool: "pool", Capacity: 1})
	fresh.await("a bundle of one record", func() bool { return len(heir.Leases()) == 1 })
}

func TestAnAbandonedRestoreLeavesClosedHomes(t *testing.T) {
	t.Parallel()
	o, dir := start(t, 1), t.TempDir()
	file, err := backupfile.Open(craft(t, &kestrelv1.BackupPage{Home: "extra"}))
	require.NoError(t, err)
	defer file.Close()
	intake, err := kestrelv1.NewBackupClient(o.Dial().Conn()).BeginRestore(t.Context(),
		&kestrelv1.BeginRestoreRequest{Source: file.Source, Summary: file.Summary, Generation: 1})
	require.NoError(t, err)
	require.Contains(t, intake.Waiting, "raising the fences")
	o.Expect(0, "cut short. Repeat it, or give up the records with admin open-home: extra", "status")
	o.Expect(0, "home extra is not saved", "backup", filepath.Join(dir, "meanwhile"))
	o.Expect(0, "home extra is open", "admin", "open-home", "extra")
	require.Greater(t, o.nextFence("extra/key"), client.Fence(intake.Floor))
}

func TestABackupNamesAHomeThatARestoreHasYetToPlace(t *testing.T) {
	t.Parallel()
	o := start(t, 3)
	_, err := o.Grow([]int{3, 1})
	require.NoError(t, err)
	o.Expect(0, "add region r1", "admin", "apply", o.Files.Topology())
	summary := &kestrelv1.BackupSummary{Fence: 9, Homes: []*kestrelv1.BackupHome{{Name: "extra", Region: "r1", Revision: 1}}}
	file, err := backupfile.Open(save(t, summary, &kestrelv1.BackupPage{Home: "extra"}))
	require.NoError(t, err)
	defer file.Close()
	o.await("a restore that waits for a cell", func() bool {
		intake, _ := kestrelv1.NewBackupClient(o.Dial().Conn()).BeginRestore(t.Context(),
			&kestrelv1.BeginRestoreRequest{Source: file.Source, Summary: file.Summary, Generation: 1})
		return strings.Contains(intake.GetWaiting(), "has no cell yet")
	})
	o.Expect(0, "home extra is not saved", "backup", filepath.Join(t.TempDir(), "meanwhile"))
}

// replace is the first two steps of a restore, for a cluster with TLS.
func (o *operator) replace() {
	for _, site := range o.Sites {
		site.Kill()
	}
	output, err := exec.CommandContext(o.T.Context(), launchtest.Binary(o.T), "init", o.Files.Topology(), "--for-restore",
		"--dir", string(o.Files), "--data-root", filepath.Dir(o.At.DataDir)).CombinedOutput()
	require.NoError(o.T, err, "%s", output)
	marks := markRootOf(o.T, o.Files.Config(o.At.Name))
	o.T.Cleanup(func() { require.NoError(o.T, os.RemoveAll(marks)) })
	o.foundAgain(o.Sites...)
}

func TestOnlyAWholeBackupOpensOtherHomesAndCopiesSpendGenerations(t *testing.T) {
	t.Parallel()
	cluster := launchtest.Start(t, launch.Spec{Sites: []int{3}, ClientTLS: true})
	o := &operator{launchtest.Operator{Cluster: cluster, T: t, At: cluster.Sites[0]}}
	admin := func(exit int, text string, args ...string) {
		t.Helper()
		o.Expect(exit, text, append(args, "--identity", o.Files.Operator())...)
	}
	// Each file is in a folder of its own, with no ledger.
	backup := func(summary *kestrelv1.BackupSummary) string {
		summary.Homes = []*kestrelv1.BackupHome{{Name: "r0-s0"}}
		return save(t, summary, &kestrelv1.BackupPage{Home: "r0-s0"})
	}
	o.replace()
	const closed = "gives up their records: r0-s1"
	admin(0, closed, "restore", backup(&kestrelv1.BackupSummary{RecoveryToken: "of one cell"}), "--generation", "1")
	admin(0, closed, "restore", backup(&kestrelv1.BackupSummary{Partial: true}), "--generation", "2")
	admin(0, "would be opened empty: r0-s1", "restore", backup(&kestrelv1.BackupSummary{}), "--generation", "3", "--dry-run")
	admin(0, "opened empty: r0-s1", "restore", backup(&kestrelv1.BackupSummary{}), "--generation", "3")

	o.replace()
	admin(2, "generation is spent", "restore", backup(&kestrelv1.BackupSummary{}), "--generation", "3")
	require.NoError(t, os.Remove(filepath.Join(o.Files.Operator(), backupfile.LedgerName)))
	admin(2, "generation is spent", "restore", backup(&kestrelv1.BackupSummary{}), "--generation", "1")
	// The folder counts one earlier cluster, which has used three generations.
	admin(2, "no ledger says", "restore", backup(&kestrelv1.BackupSummary{}), "--generation", "2")
	admin(0, "restored", "restore", backup(&kestrelv1.BackupSummary{}), "--generation", "4", "--new-ledger")
}

// interruptRecovery loses a cell and retires it towards a target, and returns the command that resumes.
func (o *operator) interruptRecovery(cell group.ID, to string) []string {
	o.loseReplicas(cell, o.Sites[1:]...)
	plan := o.plan(cell.String())
	command := []string{"admin", "recover-cell", cell.String(), "--confirm", tokenInPlan.FindStringSubmatch(plan)[1], "--save", filepath.Join(o.T.TempDir(), "salvage")}
	o.Expect(5, "is retired", append(command, "--to", to, "--wait", "1ms")...)
	return command
}

func TestASalvageFindsAReplicaThatNoMapNames(t *testing.T) {
	t.Parallel()
	o, cell := start(t, 4), group.Cell(1, 1)
	o.put(o.session(client.Controller{Name: "writer"}), "r0-s0/key", []byte("saved"))
	voters := o.groups()[cell.String()].Voters
	o.settle(cell.String(), voters...)
	former := o.Site(voters[slices.IndexFunc(voters, func(site string) bool { return site != o.At.Name })])
	former.Kill()
	kept, folder := t.TempDir(), filepath.Join(former.DataDir, "replicas-v1", strconv.Itoa(int(cell)))
	require.NoError(t, os.CopyFS(kept, os.DirFS(folder)))
	require.NoError(t, former.Start())
	o.Expect(0, "", "admin", "drain", former.Name, "--wait", "2m")
	for _, site := range o.Sites {
		site.Kill()
	}
	for _, site := range o.Sites {
		require.NoError(t, os.RemoveAll(filepath.Join(site.DataDir, "replicas-v1", strconv.Itoa(int(cell)))))
	}
	require.NoError(t, errors.Join(os.CopyFS(folder, os.DirFS(kept)), o.Start()))
	o.await("a salvage of the former voter", func() bool {
		output, _ := o.Run("backup", filepath.Join(t.TempDir(), "backup"), "--salvage")
		return strings.Contains(output, "saved 1 record")
	})
}

func TestARecoveryOutlivesItsTarget(t *testing.T) {
	t.Parallel()
	o := start(t, 1, 1, 1)
	session := o.session(client.Controller{Name: "writer"})
	highest := max(o.put(session, "r0-s0/key", []byte("first")).Fence(), o.put(session, "r1-s0/key", []byte("second")).Fence())
	want := o.contents("")
	o.settle("cell-1-1", "r0-s0", "r1-s0", "r2-s0")
	o.settle("cell-2-1", "r0-s0", "r1-s0", "r2-s0")
	first := o.interruptRecovery(group.Cell(1, 1), "cell-2-1")
	o.Expect(0, "served nowhere until admin recover-cell cell-1-1 is repeated to its end: r0-s0", "status")
	second := o.interruptRecovery(group.Cell(2, 1), "cell-3-1")
	o.Expect(0, "recovered 1 record", first...)
	o.Expect(0, "recovered 1 record", second...)
	require.Equal(t, want, o.contents(""))
	require.Greater(t, o.nextFence("r0-s0/key"), highest)
	o.Expect(0, "saved 2 records of 3 homes", "backup", filepath.Join(t.TempDir(), "backup"))
}

func TestARecoveryChangesItsTargetOrDoesWithoutItsFile(t *testing.T) {
	t.Parallel()
	o, backup := start(t, 1, 1, 1), filepath.Join(t.TempDir(), "backup")
	o.Expect(0, "is in cell-1-1", "admin", "add-home", "other", "r0")
	o.fillLarge("r0-s0")
	o.put(o.session(client.Controller{Name: "writer"}), "other/key", []byte("saved"))
	want := o.contents("")
	o.Expect(0, "saved", "backup", backup)
	o.settle("cell-1-1", "r0-s0", "r1-s0", "r2-s0")
	command := o.interruptRecovery(group.Cell(1, 1), "cell-2-1")
	o.Expect(0, "restored 1 record", "restore", backup, "--generation", "1", "--home", "other")

	// The first target is readied for its pages, which come only after another has taken its place.
	file, err := backupfile.Open(command[len(command)-1])
	require.NoError(t, err)
	defer file.Close()
	server := kestrelv1.NewBackupClient(o.Dial().Conn())
	intake, err := server.RetireCell(t.Context(), &kestrelv1.RetireCellRequest{Cell: "cell-1-1", Source: file.Source, Summary: file.Summary})
	require.NoError(t, err)
	require.Len(t, intake.Homes, 1)
	o.Expect(0, "recovered", append(command, "--to", "r2")...)
	late := errors.New("late")
	require.ErrorIs(t, file.Pages(func(page *kestrelv1.BackupPage) error {
		if page.Home != "r0-s0" {
			return nil
		}
		_, err := server.RestorePage(t.Context(), &kestrelv1.RestorePageRequest{Source: file.Source, Home: intake.Homes[0], Page: page})
		require.ErrorContains(t, err, "did not take a page")
		return late
	}), late)
	o.Expect(0, "cell-3-1", "locate", "r0-s0/large-0")
	o.Expect(0, "cell-2-1", "locate", "other/key")
	require.Equal(t, want, o.contents(""))
}

func TestARestoreNeedsOnlyTheRegionsThatGetHomes(t *testing.T) {
	t.Parallel()
	o := start(t, 1, 1, 1)
	o.loseReplicas(group.Region(1), o.Sites...)
	record := func(home string) *kestrelv1.BackupPage {
		return &kestrelv1.BackupPage{Home: home, Records: []*kestrelv1.BackupRecord{{Key: home + "/key", Value: []byte("saved"), Version: 1}}}
	}
	file := craft(t, record("added"), record("r0-s0"))
	o.Expect(2, "quorum does not answer", "restore", file, "--generation", "1")
	o.Expect(0, "restored 2 records", "restore", file, "--generation", "1", "--region", "r1")
	o.Expect(0, "saved 2 records of 4 homes", "backup", filepath.Join(t.TempDir(), "backup"))
}

func TestAHomeThatWasMovingToARetiredCellIsServedAgain(t *testing.T) {
	t.Parallel()
	o, source, target := start(t, 1, 1, 1), group.Cell(1, 1), group.Cell(2, 1)
	old := o.put(o.session(client.Controller{Name: "writer"}), "r0-s0/key", []byte("saved"))
	for i := range 24 {
		o.put(o.session(client.Controller{Name: "large"}), "r0-s0/"+strconv.Itoa(i), make([]byte, limits.ValueBytes))
	}
	want := o.contents("r0-s0/")
	move := o.Command("admin", "move-home", "--at-once", "r0-s0", target.String(), "--timeout", "1m")
	before := o.applied(target.String(), "r0-s0")
	require.NoError(t, move.Start())
	for deadline := time.Now().Add(launchtest.Patience); o.applied(target.String(), "r0-s0") < before+2; {
		require.True(t, time.Now().Before(deadline), "the move does not begin")
	}
	o.loseReplicas(target, o.Sites[1:]...)
	_ = move.Wait() // Its node has crashed.

	// The old cell's replicas are out of the way when the recovery is repeated.
	aside := t.TempDir()
	swap := func(away bool) {
		for _, site := range o.Sites {
			site.Kill()
		}
		for _, site := range o.Sites {
			from, to := filepath.Join(site.DataDir, "replicas-v1", strconv.Itoa(int(source))), filepath.Join(aside, site.Name)
			if !away {
				require.NoError(t, os.RemoveAll(from))
				from, to = to, from
			}
			require.NoError(t, os.Rename(from, to))
		}
		require.NoError(t, o.Start())
		o.await("the third cell", func() bool { _, exit := o.Run("list", "r2-s0/"); return exit == 0 })
	}
	command := []string{"admin", "recover-cell", target.String(),
		"--confirm", tokenInPlan.FindStringSubmatch(o.plan(target.String()))[1], "--save", filepath.Join(t.TempDir(), "salvage")}
	o.Expect(5, "is retired", append(command, "--wait", "1ms")...)
	swap(true)
	// The survivor may have been killed before it heard of the retirement.
	var said string
	var exit int
	o.await("the survivor to let go", func() bool {
		said, exit = o.Run(append(command, "--wait", "1ms")...)
		return exit != 5 || !strings.Contains(said, "still has a replica")
	})
	require.Equal(t, 5, exit, said)
	require.Contains(t, said, "bring back or recover "+source.String())
	swap(false)
	o.Expect(0, "recovered", command...)
	o.await("the home", func() bool { _, exit := o.Run("get", "r0-s0/key", "--timeout", "2s"); return exit == 0 })
	require.Equal(t, want, o.contents("r0-s0/"))
	o.Expect(3, "", "put", "r0-s0/key", "stale", "--fence", strconv.FormatUint(uint64(old.Fence()), 10))
	o.await("no frozen home", func() bool { return len(o.groups()[source.String()].GetMovingHomes()) == 0 })
}

func TestASalvagePrefersAFormerVotersNewerReplica(t *testing.T) {
	t.Parallel()
	o, cell := start(t, 4), group.Cell(1, 1)
	voters := o.groups()[cell.String()].Voters
	others := slices.DeleteFunc(slices.Clone(voters), func(site string) bool { return site == o.At.Name })
	stays, leaves := o.Site(others[0]), o.Site(others[1])
	folder := func(site *launch.Site) string {
		return filepath.Join(site.DataDir, "replicas-v1", strconv.Itoa(int(cell)))
	}
	session, kept := o.session(client.Controller{Name: "writer", TTL: 10 * time.Second}), map[*launch.Site]string{}
	for _, site := range []*launch.Site{stays, leaves} {
		o.put(session, "r0-s0/before-"+site.Name, []byte("saved"))
		o.settle(cell.String(), voters...)
		site.Kill()
		kept[site] = t.TempDir()
		require.NoError(t, errors.Join(os.CopyFS(kept[site], os.DirFS(folder(site))), site.Start()))
		launchtest.WaitReady(t, o.Cluster, site)
	}
	o.Expect(0, "", "admin", "drain", leaves.Name, "--wait", "2m")
	for _, site := range o.Sites {
		site.Kill()
		require.NoError(t, os.RemoveAll(folder(site)))
	}
	for site, copied := range kept {
		require.NoError(t, os.CopyFS(folder(site), os.DirFS(copied)))
	}
	require.NoError(t, o.Start())
	o.await("a salvage of the former voter", func() bool {
		output, _ := o.Run("backup", filepath.Join(t.TempDir(), "backup"), "--salvage")
		return strings.Contains(output, "saved 2 records")
	})
}

func TestAFileThatMayLackHomesDoesNotEndTheWaitForThem(t *testing.T) {
	t.Parallel()
	cluster := launchtest.Start(t, launch.Spec{Sites: []int{1}, ClientTLS: true})
	o := &operator{launchtest.Operator{Cluster: cluster, T: t, At: cluster.Sites[0]}}
	admin := func(exit int, text string, args ...string) {
		t.Helper()
		o.Expect(exit, text, append(args, "--identity", o.Files.Operator())...)
	}
	o.replace()
	admin(4, "awaits its restore", "admin", "open-home", "--unlisted")
	for i, summary := range []*kestrelv1.BackupSummary{{RecoveryToken: "of one cell"}, {Partial: true}} {
		summary.Homes = []*kestrelv1.BackupHome{{Name: "r0-s0"}}
		admin(0, "open-home --unlisted", "restore", save(t, summary, &kestrelv1.BackupPage{Home: "r0-s0"}), "--generation", strconv.Itoa(i+1))
		admin(4, "closed until it is restored", "list", "space.")
		admin(4, "closed until it is restored", "get", "space.00/key")
		admin(0, "", "list", "r0-s0/")
		admin(2, "open-home --unlisted", "admin", "add-space", "space")
		admin(2, "open-home --unlisted", "admin", "add-home", "other", "r0")
	}
	admin(7, "open-home --unlisted", "status", "--check")
	admin(0, "homes of the old one may be missing", "backup", filepath.Join(t.TempDir(), "meanwhile"))
	admin(0, "awaits no homes", "admin", "open-home", "--unlisted")
	admin(0, "", "list", "space.")
	admin(2, "unknown home", "get", "space.00/key")
}

func TestNoHomeOpensWhileARestoreWaitsForTheOldLeases(t *testing.T) {
	t.Parallel()
	cluster := launchtest.Start(t, launch.Spec{Sites: []int{3}, ClientTLS: true})
	o := &operator{launchtest.Operator{Cluster: cluster, T: t, At: cluster.Sites[0]}}
	admin := func(exit int, text string, args ...string) {
		t.Helper()
		o.Expect(exit, text, append(args, "--identity", o.Files.Operator())...)
	}
	o.replace()
	file := save(t, &kestrelv1.BackupSummary{Homes: []*kestrelv1.BackupHome{{Name: "r0-s0"}}}, &kestrelv1.BackupPage{Home: "r0-s0"})
	restore := []string{"restore", file, "--generation", "1", "--home", "r0-s0"}
	admin(5, "not done yet", append(restore, "--wait", "1ms")...)
	admin(4, "leases", "admin", "open-home", "r0-s1")
	admin(4, "leases", "admin", "open-home", "--unlisted")
	admin(2, "awaits its restore", "admin", "add-home", "other", "r0")
	admin(0, "restored", restore...)
	admin(0, "is open", "admin", "open-home", "r0-s1")
	admin(0, "home other is in", "admin", "add-home", "other", "r0")
}

func TestAHalfRecoveredHomeIsGivenUpWithoutItsFile(t *testing.T) {
	t.Parallel()
	o := start(t, 1, 1, 1)
	highest := o.put(o.session(client.Controller{Name: "writer"}), "r0-s0/key", []byte("saved")).Fence()
	o.settle("cell-1-1", "r0-s0", "r1-s0", "r2-s0")
	command := o.interruptRecovery(group.Cell(1, 1), "cell-2-1")
	path := command[len(command)-1]
	file, err := backupfile.Open(path)
	require.NoError(t, err)
	defer file.Close()
	request := &kestrelv1.RetireCellRequest{Cell: "cell-1-1", Source: file.Source, Summary: file.Summary}
	o.await("the target to be ready for pages", func() bool {
		intake, _ := kestrelv1.NewBackupClient(o.Dial().Conn()).RetireCell(t.Context(), request)
		return len(intake.GetHomes()) == 1
	})

	require.NoError(t, os.Remove(path))
	o.Expect(0, "home r0-s0 is open", "admin", "open-home", "r0-s0")
	o.Expect(4, "If it is lost, use restore --home or admin open-home", command...)
	require.Empty(t, o.contents("r0-s0/"))
	require.Greater(t, o.nextFence("r0-s0/key"), highest)
	o.Expect(0, "of 3 homes", "backup", filepath.Join(t.TempDir(), "backup"))
}
