package store_test

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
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

// The cluster has one node, so nothing but its own disk can bring a write back.
func TestFullDiskStopsTheNodeAndLosesNothing(t *testing.T) {
	t.Parallel()
	if os.Getenv(inNamespace) == "" {
		runWithOwnMounts(t)
		return
	}
	cluster, err := launch.Create(launch.Spec{Dir: t.TempDir(), Binary: launchtest.Binary(t), Sites: []int{1}})
	require.NoError(t, err)
	site := cluster.Sites[0]
	if err := syscall.Mount("tmpfs", site.DataDir, "tmpfs", 0, "size=24m"); err != nil {
		t.Skipf("cannot mount a small file system: %v", errors.Join(err, cluster.Close()))
	}
	defer func() { require.NoError(t, errors.Join(cluster.Close(), syscall.Unmount(site.DataDir, 0))) }()
	require.NoError(t, datadir.Format(site.DataDir))
	ballast := filepath.Join(site.DataDir, "ballast")

	const size = 100 << 10
	var acknowledged []string
	// The disk fills first under the log, and then with more room under a checkpoint or the log.
	for round, room := range []int{1 << 20, 17 << 20} {
		require.NoError(t, os.WriteFile(ballast, make([]byte, 24<<20-room), 0o600))
		require.NoError(t, site.Start())
		launchtest.WaitReady(t, cluster)
		c, err := client.Dial([]string{site.Addr}, client.WithTimeout(3*time.Second))
		require.NoError(t, err)
		session, err := c.Open(t.Context(), client.Controller{Name: "writer", TTL: 10 * time.Second})
		require.NoError(t, err)
		before := len(acknowledged)
		for i := 0; site.Running(); i++ {
			require.Less(t, i, 1000, "the node goes on although its disk is full")
			if key := fmt.Sprintf("r0-s0/%d-%d", round, i); put(t, session, key, size) == nil {
				acknowledged = append(acknowledged, key)
			}
		}
		c.Close()
		require.Greater(t, len(acknowledged), before)
		require.Contains(t, site.LogTail(), "no space left on device")

		// Starting on a disk that is still full may fail, and must do no harm.
		require.NoError(t, site.Start())
		time.Sleep(300 * time.Millisecond)
		site.Kill()
		require.NoError(t, os.Remove(ballast))
		require.NoError(t, syscall.Mount("", site.DataDir, "", syscall.MS_REMOUNT, fmt.Sprintf("size=%dm", 24+round*64)))
		require.NoError(t, site.Start())
		launchtest.WaitReady(t, cluster)
		requireValues(t, site, acknowledged, size)
		site.Stop()
	}
	setAside, err := filepath.Glob(filepath.Join(site.DataDir, "*", "*.corrupt"))
	require.NoError(t, err)
	require.Empty(t, setAside)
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
