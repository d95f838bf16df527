package store_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/disk/datadir"
	"example.com/kestrel/internal/disk/store"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/launch/launchtest"
	"example.com/kestrel/internal/wire"
)

const inNamespace = "KESTREL_TEST_MOUNTS"

// onSmallDisk returns a cluster of one node, not yet started, so nothing but its own disk can bring a write
// back. It returns nil where the test has run in another process.
func onSmallDisk(t *testing.T, mebibytes int) *launch.Cluster {
	t.Parallel()
	if os.Getenv(inNamespace) == "" {
		runWithOwnMounts(t)
		return nil
	}
	cluster, err := launch.Create(launch.Spec{Dir: t.TempDir(), Binary: launchtest.Binary(t), Sites: []int{1}})
	require.NoError(t, err)
	dir := cluster.Sites[0].DataDir
	if err := syscall.Mount("tmpfs", dir, "tmpfs", 0, fmt.Sprintf("size=%dm", mebibytes)); err != nil {
		t.Skipf("cannot mount a small file system: %v", errors.Join(err, cluster.Close()))
	}
	t.Cleanup(func() {
		setAside, err := filepath.Glob(filepath.Join(dir, "*", "*.corrupt"))
		require.NoError(t, errors.Join(err, cluster.Close(), syscall.Unmount(dir, 0)))
		require.Empty(t, setAside)
	})
	require.NoError(t, datadir.Format(dir))
	return cluster
}

func TestAFillingDiskRefusesGrowthUntilDeletesFreeIt(t *testing.T) {
	cluster := onSmallDisk(t, 96)
	if cluster == nil {
		return
	}
	const size = 256 << 10
	site := cluster.Sites[0]
	require.NoError(t, site.Start())
	launchtest.WaitReady(t, cluster)
	session := open(t, site, client.Controller{Name: "writer"})
	var leases []*client.Lease
	var keys []string
	grow := func() error {
		key := fmt.Sprint("r0-s0/", len(keys))
		lease, err := session.TryAcquire(t.Context(), key)
		if err != nil {
			return err
		}
		if _, err := lease.Put(t.Context(), value(key, size)); err != nil {
			return errors.Join(err, lease.Delete(t.Context()))
		}
		leases, keys = append(leases, lease), append(keys, key)
		return nil
	}
	err := grow()
	for ; err == nil; err = grow() {
		require.Less(t, len(keys), 96<<20/size)
	}
	require.ErrorIs(t, err, client.ErrRefused)
	require.ErrorContains(t, err, "disk of site r0-s0 is nearly full")
	require.Greater(t, len(keys)*size, 16<<20)
	// The refusal may come and go until checkpoints have caught up with the log.
	await(t, "the status to name the cause", func() bool {
		status, _ := exec.CommandContext(t.Context(), launchtest.Binary(t), "status", "--addr", site.Addr).CombinedOutput()
		return grow() != nil && strings.Contains(string(status), "Disk is short on r0-s0")
	})

	// Overwrites of more than the whole disk take no space for good.
	for i := range 2 * 96 << 20 / size {
		_, err := leases[i%len(keys)].Put(t.Context(), value(keys[i%len(keys)], size))
		require.NoError(t, err, "%v", logOnError{site})
	}
	requireValues(t, site, keys, size)
	for _, lease := range leases {
		require.NoError(t, lease.Delete(t.Context()))
	}
	target := len(keys) + len(keys)/2
	await(t, "the space to come back", func() bool { return grow() == nil && len(keys) >= target })
	require.True(t, site.Running())
	require.NotContains(t, site.LogTail(), "no space left")
}

func TestADiskThatOthersFillStallsTheNodeAndLosesNothing(t *testing.T) {
	cluster := onSmallDisk(t, 128)
	if cluster == nil {
		return
	}
	const size, count = 100 << 10, 20
	site := cluster.Sites[0]
	ballast := filepath.Join(site.DataDir, "ballast")
	require.NoError(t, site.Start())
	// The disk fills with no space left, and with space for some log but not for a checkpoint. The node is
	// given space while it runs, and after it has crashed and started again on the full disk.
	for round, test := range []struct {
		room  int64
		crash bool
	}{{0, false}, {0, true}, {2 << 20, false}, {2 << 20, true}} {
		launchtest.WaitReady(t, cluster)
		c, err := client.Dial([]string{site.Addr}, client.WithTimeout(3*time.Second))
		require.NoError(t, err)
		session, err := c.Open(t.Context(), client.Controller{Name: "writer", TTL: 10 * time.Second})
		require.NoError(t, err)
		// Write number n goes to record n%count, and ends with n.
		var leases [count]*client.Lease
		write := func(n int) error {
			lease := leases[n%count]
			_, err := lease.Put(t.Context(), binary.BigEndian.AppendUint32(value(lease.Key(), size), uint32(n)))
			return err
		}
		for n := range count {
			await(t, "a new record", func() bool {
				leases[n], err = session.TryAcquire(t.Context(), fmt.Sprintf("r0-s0/%d-%d", round, n))
				return err == nil
			})
			await(t, "its first write", func() bool { return write(n) == nil })
		}
		fill(t, ballast, test.room)
		failed := count
		for ; write(failed) == nil; failed++ {
			require.Less(t, failed, 5000, "the node goes on although its disk is full")
			if failed%(10*count) == 0 {
				fill(t, ballast, 0)
			}
		}
		c.Close()
		require.True(t, site.Running())
		await(t, "the cause in the log", func() bool { return strings.Contains(site.LogTail(), "no space left on device") })
		if test.crash {
			site.Kill()
			require.NoError(t, site.Start())
			time.Sleep(300 * time.Millisecond)
			site.Kill()
		}
		require.NoError(t, os.Remove(ballast))
		if test.crash {
			require.NoError(t, site.Start())
		}
		launchtest.WaitReady(t, cluster)
		reader := dial(t, site)
		for n := failed - count; n < failed; n++ {
			key := leases[n%count].Key()
			record, err := reader.Get(t.Context(), key)
			require.NoError(t, err)
			require.True(t, bytes.HasPrefix(record.Value, value(key, size)))
			last := int(binary.BigEndian.Uint32(record.Value[size:]))
			require.True(t, last == n || last == failed && n%count == failed%count, "%s holds write %d, not %d", key, last, n)
		}
	}
}

func TestANodeStartsOnAFullDisk(t *testing.T) {
	cluster := onSmallDisk(t, 64)
	if cluster == nil {
		return
	}
	site := cluster.Sites[0]
	ballast := filepath.Join(site.DataDir, "ballast")
	require.NoError(t, site.Start())
	launchtest.WaitReady(t, cluster)
	site.Kill()
	fill(t, ballast, 0)
	require.NoError(t, site.Start())
	await(t, "a replica to wait", func() bool { return strings.Contains(site.LogTail(), "waits for room") })
	require.NoError(t, os.Remove(ballast))
	launchtest.WaitReady(t, cluster)
}

func TestAFirstStartWaitsForRoom(t *testing.T) {
	cluster := onSmallDisk(t, 64)
	if cluster == nil {
		return
	}
	site := cluster.Sites[0]
	ballast := filepath.Join(site.DataDir, "ballast")
	fill(t, ballast, 0)
	require.NoError(t, site.Start())
	await(t, "the node to wait", func() bool { return strings.Contains(site.LogTail(), "waits for room") || !site.Running() })
	require.True(t, site.Running())
	require.NoError(t, os.Remove(ballast))
	launchtest.WaitReady(t, cluster)
}

func TestAStartWaitsForRoomToMakeItsDataFolder(t *testing.T) {
	cluster := onSmallDisk(t, 1)
	if cluster == nil {
		return
	}
	site := cluster.Sites[0]
	// In memory a folder takes no block, so this disk lacks an inode for it.
	disk := filepath.Dir(site.DataDir)
	require.NoError(t, syscall.Mount("tmpfs", disk, "tmpfs", 0, "nr_inodes=1"))
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(disk, syscall.MNT_DETACH)) })
	require.NoError(t, site.Start())
	await(t, "the node to wait", func() bool { return strings.Contains(site.LogTail(), "waits for room") || !site.Running() })
	require.True(t, site.Running(), "%v", logOnError{site})
	require.NoError(t, syscall.Mount("tmpfs", disk, "tmpfs", syscall.MS_REMOUNT, "nr_inodes=1000"))
	await(t, "the node to start", func() bool { return strings.Contains(site.LogTail(), "node started") })
}

func storeIn(t *testing.T, dir string, log io.Writer) store.Config {
	config := store.Config{
		Dir: filepath.Join(dir, "replica"), MarkFile: filepath.Join(t.TempDir(), "mark"), Logger: slog.New(slog.NewTextHandler(log, nil)),
		Failed: func(err error) { panic(err) }, Finished: func(...func()) {},
	}
	config.Shared = store.NewShared(dir, 64<<20, config.Logger)
	t.Cleanup(config.Shared.Close)
	return config
}

// waits is a log that notes whether a replica has waited for room.
type waits struct{ atomic.Bool }

func (w *waits) Write(line []byte) (int, error) {
	w.CompareAndSwap(false, bytes.Contains(line, []byte("waits for room")))
	return len(line), nil
}

func TestACheckpointThatDoesNotFitHoldsNoRoom(t *testing.T) {
	cluster := onSmallDisk(t, 16)
	if cluster == nil {
		return
	}
	dir, waited := cluster.Sites[0].DataDir, &waits{}
	config := storeIn(t, dir, waited)
	disk, err := store.Open(config)
	require.NoError(t, err)
	ballast, incoming := filepath.Join(dir, "ballast"), filepath.Join(config.Dir, "incoming-0.sst")
	fill(t, ballast, 1<<20)
	saved := value("key", 2<<20)
	disk.Save(replica.StateWrite{Changes: []replica.Change{{Key: "key", Value: saved}}}, nil)
	await(t, "the checkpoint to wait", waited.Load)
	await(t, "the room to come back", func() bool { return os.WriteFile(filepath.Join(dir, "other"), make([]byte, 512<<10), 0o600) == nil })
	require.NoError(t, errors.Join(os.Remove(ballast), disk.Close()))

	require.NoError(t, os.WriteFile(incoming, saved, 0o600))
	disk, err = store.Open(config)
	require.NoError(t, err)
	defer disk.Close()
	require.NoFileExists(t, incoming, "a start frees what a crash has left")
	read, _ := disk.Get(0, "key")
	require.True(t, bytes.Equal(saved, read))
}

func TestAnAbandonedStoreWaitsForNoRoom(t *testing.T) {
	cluster := onSmallDisk(t, 16)
	if cluster == nil {
		return
	}
	dir := cluster.Sites[0].DataDir
	disk, err := store.Open(storeIn(t, dir, io.Discard))
	require.NoError(t, err)
	fill(t, filepath.Join(dir, "ballast"), 0)
	disk.Append(replica.LogWrite{Identity: &wire.Identity{Writes: 1}}, nil)
	disk.Save(replica.StateWrite{Changes: []replica.Change{{Key: "key", Value: value("key", 1<<20)}}}, nil)
	disk.Abandon()
}

// fill grows a file until its disk has only so much space.
func fill(t *testing.T, path string, room int64) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	require.NoError(t, err)
	defer file.Close()
	for zeros := make([]byte, 1<<20); err == nil; {
		_, err = file.Write(zeros)
	}
	require.ErrorIs(t, err, syscall.ENOSPC)
	info, err := file.Stat()
	require.NoError(t, errors.Join(err, file.Truncate(info.Size()-room)))
}

func TestReplicaRunsWithoutRoomForItsMark(t *testing.T) {
	t.Parallel()
	if os.Getenv(inNamespace) == "" {
		runWithOwnMounts(t)
		return
	}
	marks := t.TempDir()
	if err := syscall.Mount("tmpfs", marks, "tmpfs", 0, "size=4k"); err != nil {
		t.Skipf("cannot mount a small file system: %v", err)
	}
	defer func() { require.NoError(t, syscall.Unmount(marks, 0)) }()
	require.NoError(t, os.WriteFile(filepath.Join(marks, "ballast"), make([]byte, 4<<10), 0o600))
	config := store.Config{
		Dir: t.TempDir(), MarkFile: filepath.Join(marks, "mark"), Logger: slog.New(slog.DiscardHandler),
		Failed: func(err error) { panic(err) }, Finished: func(...func()) {},
	}
	config.Shared = store.NewShared(config.Dir, 64<<20, config.Logger)
	defer config.Shared.Close()
	for writes := range uint64(2) {
		disk, err := store.Open(config)
		require.NoError(t, err)
		saved := disk.Open()
		require.Equal(t, writes, saved.Identity.GetWrites())
		require.False(t, saved.Proven)
		disk.Append(replica.LogWrite{Identity: &wire.Identity{Lineage: 7, Writes: writes + 1}}, nil)
		require.NoError(t, disk.Close())
	}
}

// runWithOwnMounts runs the test again, in namespaces in which it may mount and nobody else sees it.
func runWithOwnMounts(t *testing.T) {
	var output strings.Builder
	test := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	test.Env, test.Stdout, test.Stderr = append(os.Environ(), inNamespace+"=1"), &output, &output
	test.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	if err := test.Start(); err != nil {
		t.Skipf("this machine allows no user namespace: %v", err)
	}
	require.NoError(t, test.Wait(), "%s", &output)
	if strings.Contains(output.String(), "--- SKIP") {
		t.Skip(output.String())
	}
}

// logOnError prints as the end of a node's log, which it reads only then.
type logOnError struct{ site *launch.Site }

func (l logOnError) String() string { return l.site.LogTail() }
