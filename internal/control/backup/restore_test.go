package backup_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/control/backupfile"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/launch/launchtest"
	"example.com/kestrel/internal/net/auth"
	"example.com/kestrel/internal/shared/limits"
)

// fillLarge writes a home that takes several pages and several chunks of a snapshot.
func (o *operator) fillLarge(home string) {
	session := o.session(client.Controller{Name: "large"})
	for i := range 7 {
		o.put(session, fmt.Sprintf("%s/large-%d", home, i), bytes.Repeat([]byte{byte(i)}, limits.ValueBytes))
	}
}

func TestRestoreKeepsRecordsAndRaisesFences(t *testing.T) {
	t.Parallel()
	old, ctx, dir := start(t, 1, 1, 1), t.Context(), t.TempDir()
	file := filepath.Join(dir, "monday")
	old.Expect(0, "is in", "admin", "add-home", "billing", "r2")
	old.fillLarge("r0-s0")
	plain, pooled := old.session(client.Controller{Name: "plain"}), old.session(client.Controller{Name: "member", Pool: "pool"})
	_, err := old.put(plain, "billing/twice", []byte("first"), client.InBundle("pair")).Put(ctx, []byte("\xff\x00second"))
	require.NoError(t, err)
	old.put(plain, "r1-s0/empty", nil)
	require.NoError(t, old.put(plain, "r1-s0/deleted", []byte("gone")).Delete(ctx))
	_, err = plain.TryAcquire(ctx, "r1-s0/unwritten")
	require.NoError(t, err)
	old.put(pooled, "r1-s0/pooled", []byte("for the heir"))
	want := old.contents("")

	old.Expect(0, "saved 11 records of 4 homes", "backup", file)
	old.Expect(2, "replaces none", "backup", file)
	old.Expect(4, "overwrites none", "restore", file, "--generation", "1")
	old.Expect(0, "is in", "admin", "add-home", "later", "r0")
	highest := max(old.nextFence("later/key"), old.nextFence("billing/after"), old.nextFence("r0-s0/after"), old.nextFence("r1-s0/after"))

	// The new cluster has another shape, and lacks a region.
	first := start(t, 2, 1)
	whole, err := os.ReadFile(file)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(file+".cut", whole[:len(whole)/2], 0o600))
	first.Expect(2, "cut short", "restore", file+".cut", "--generation", "1", "--region", "r1")
	first.Expect(2, "must be from 1 to 511", "restore", file, "--generation", "0")
	first.Expect(2, "must be from 1 to 511", "restore", file, "--generation", "512")
	first.Expect(2, "which this cluster lacks", "restore", file, "--generation", "1")
	first.Expect(0, "can be restored", "restore", file, "--generation", "1", "--region", "r1", "--dry-run")
	require.Empty(t, first.contents(""))
	require.Less(t, first.nextFence("r0-s1/own"), client.Fence(10), "a refused restore raises nothing")
	ledger, err := os.ReadFile(filepath.Join(dir, backupfile.LedgerName))
	require.NoError(t, err)
	require.NotRegexp(t, "generation: [1-9]", string(ledger))
	want["r0-s1/own"] = first.contents("")["r0-s1/own"]

	first.Expect(0, "restored 11 records", "restore", file, "--generation", "1", "--region", "r1")
	require.Equal(t, want, first.contents(""))
	for record, err := range first.Dial().List(ctx, client.Filter{}) {
		require.NoError(t, err)
		require.Empty(t, record.Owner, record.Key)
	}
	_, err = first.Dial().Put(ctx, "billing/twice", nil, plain.Leases()[0].Fence())
	require.ErrorIs(t, err, client.ErrFenced)
	heir := first.session(client.Controller{Name: "heir", Pool: "pool", Capacity: 10})
	first.await("the pooled record", func() bool { return len(heir.Leases()) == 1 })
	value, _ := heir.Leases()[0].Value()
	require.Equal(t, "for the heir", string(value))
	require.Greater(t, heir.Leases()[0].Fence(), highest)

	// Repeating a finished restore undoes nothing.
	first.put(first.session(client.Controller{Name: "writer"}), "r1-s0/empty", []byte("newer"))
	want = first.contents("")
	first.Expect(0, "restored", "restore", file, "--generation", "1", "--region", "r1")
	require.Equal(t, want, first.contents(""))

	// A home that the backup never knew, in a cell that is founded later, is above the old fences too.
	first.Expect(0, "has 2 cells", "admin", "grow", "r0", "2")
	first.Expect(0, "is in cell-1-2", "admin", "add-home", "later", "r0")
	latest := highest
	for _, key := range []string{"later/key", "billing/after", "r0-s0/after", "r1-s0/deleted"} {
		fence := first.nextFence(key)
		require.Greater(t, fence, highest, key)
		latest = max(latest, fence)
	}

	// Neither the backup nor a third cluster knows of the first restore, but the ledger does.
	second := start(t, 1)
	second.Expect(2, "generation is spent", "restore", file, "--generation", "1", "--region", "r0")
	second.Expect(0, "restored 1 record of 1 home", "restore", file, "--generation", "2", "--region", "r0", "--home", "billing")
	require.Equal(t, map[string]string{"billing/twice": want["billing/twice"]}, second.contents(""))
	require.Greater(t, second.nextFence("billing/twice"), latest)
	// So does a backup of the restored cluster, wherever it is kept.
	elsewhere := filepath.Join(t.TempDir(), "tuesday")
	first.Expect(0, "the generation is 1", "backup", elsewhere)
	second.Expect(2, "must be from 2", "restore", elsewhere, "--generation", "1")
}

func TestRestoreResumes(t *testing.T) {
	t.Parallel()
	old, ctx, path := start(t, 1), t.Context(), filepath.Join(t.TempDir(), "backup")
	old.fillLarge("r0-s0")
	old.Expect(0, "saved 7 records", "backup", path)
	file, err := backupfile.Open(path)
	require.NoError(t, err)
	defer file.Close()

	// The first attempt sends one page, and then every node crashes.
	fresh := start(t, 3)
	server, intake := kestrelv1.NewBackupClient(fresh.Dial().Conn()), &kestrelv1.Intake{}
	fresh.await("the homes to close", func() bool {
		intake, err = server.BeginRestore(ctx, &kestrelv1.BeginRestoreRequest{Source: file.Source, Summary: file.Summary, Generation: 1})
		require.NoError(t, err)
		return intake.Waiting == ""
	})
	cutShort := errors.New("cut short")
	require.ErrorIs(t, file.Pages(func(page *kestrelv1.BackupPage) error {
		require.NotEmpty(t, page.Next)
		_, err := server.RestorePage(ctx, &kestrelv1.RestorePageRequest{Source: file.Source + 2, Home: intake.Homes[0], Page: page})
		require.ErrorContains(t, err, "not being restored from this backup")
		_, err = server.RestorePage(ctx, &kestrelv1.RestorePageRequest{Source: file.Source, Home: intake.Homes[0], Page: page})
		require.NoError(t, err)
		return cutShort
	}), cutShort)
	for _, site := range fresh.Sites {
		site.Kill()
	}
	require.NoError(t, fresh.Start())
	launchtest.WaitReady(t, fresh.Cluster)

	// Half a home is neither served nor backed up.
	fresh.Expect(4, "", "get", "r0-s0/large-0", "--timeout", "1s")
	fresh.Expect(2, "half restored", "backup", path+".half")
	require.NoFileExists(t, path+".half")
	fresh.Expect(0, "restored 7 records", "restore", path, "--generation", "1")
	require.Equal(t, old.contents(""), fresh.contents(""))
}

// Each writer counts up in two records of a home at once, so a backup shows when it was taken and
// whether it is of one moment.
func TestBackupsUnderWritesMovesAndCrashes(t *testing.T) {
	t.Parallel()
	o, ctx, dir := start(t, 1, 1, 1), t.Context(), t.TempDir()
	running, stop := context.WithCancel(ctx)
	var background sync.WaitGroup
	defer background.Wait()
	defer stop()
	session, admin := o.session(client.Controller{Name: "writer"}), kestrelv1.NewAdminClient(o.Dial().Conn())
	acknowledged, moves := map[string]*atomic.Uint64{}, atomic.Int64{}
	for _, site := range o.Sites {
		home, count := site.Name, &atomic.Uint64{}
		acknowledged[home] = count
		a, b := o.put(session, home+"/a", []byte("0")), o.put(session, home+"/b", []byte("0"))
		background.Go(func() {
			for n := uint64(1); running.Err() == nil; n++ {
				value := []byte(strconv.FormatUint(n, 10))
				if _, err := session.Write(ctx, client.Mutation{Lease: a, Value: value}, client.Mutation{Lease: b, Value: value}); err == nil {
					count.Store(n)
				}
				time.Sleep(5 * time.Millisecond)
			}
		})
		background.Go(func() {
			for n := site.RegionIndex; running.Err() == nil; n++ {
				if moved, err := admin.MoveHome(running, &kestrelv1.MoveHomeRequest{Home: home, To: launch.RegionName(n % 3)}); err == nil && moved.From != moved.To {
					moves.Add(1)
				}
				time.Sleep(20 * time.Millisecond)
			}
		})
	}
	deadline := time.Now().Add(launchtest.Patience)
	for i := 0; i < 20 || moves.Load() < 40; i++ {
		require.True(t, time.Now().Before(deadline), "%d backups and %d moves", i, moves.Load())
		if i == 10 {
			background.Go(func() { time.Sleep(20 * time.Millisecond); _ = o.Sites[1].Restart() })
		}
		before, path := map[string]uint64{}, filepath.Join(dir, strconv.Itoa(i))
		for home, count := range acknowledged {
			before[home] = count.Load()
		}
		o.Expect(0, "saved 6 records of 3 homes", "backup", path)
		file, err := backupfile.Open(path)
		require.NoError(t, err)
		require.NoError(t, file.Pages(func(page *kestrelv1.BackupPage) error {
			require.Equal(t, page.Records[0].Value, page.Records[1].Value, "backup %d tears a write to %s", i, page.Home)
			saved, err := strconv.ParseUint(string(page.Records[0].Value), 10, 64)
			require.GreaterOrEqual(t, saved, before[page.Home], "backup %d lacks an acknowledged write to %s", i, page.Home)
			return err
		}))
		require.NoError(t, file.Close())
	}
}

func TestOnlyOperators(t *testing.T) {
	t.Parallel()
	cluster, dir := launchtest.Start(t, launch.Spec{Sites: []int{1}, ClientTLS: true}), t.TempDir()
	o, file, controller := &operator{launchtest.Operator{Cluster: cluster, T: t, At: cluster.Sites[0]}}, filepath.Join(dir, "backup"), filepath.Join(dir, "controller")
	_, err := o.Files.Issue(controller, auth.Identity{Role: auth.RoleController, Name: "c", Prefixes: []string{"r0-s0/"}}, nil, time.Hour)
	require.NoError(t, err)
	o.Expect(4, "denied", "backup", file, "--identity", controller)
	require.NoFileExists(t, file)
	o.Expect(0, "saved", "backup", file, "--identity", o.Files.Operator())
	o.Expect(4, "denied", "restore", file, "--generation", "1", "--identity", controller)
	o.Expect(4, "denied", "admin", "recover-cell", "cell-1-1", "--identity", controller)
}
