// Package launchtest gives tests the kestrel command and real clusters of it.
package launchtest

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/lab/launch"
)

// readyTimeout is generous, since other packages' tests share the machine.
const readyTimeout = 90 * time.Second

// The command is a tool of the module, so Go links it once and keeps it in its build cache.
var build = sync.OnceValues(func() (string, error) {
	root, err := goCommand("list", "-m", "-f", "{{.Dir}}")
	if err != nil {
		return "", err
	}
	// Go keeps a test's result until a file that the test looked at changes.
	if err := filepath.WalkDir(filepath.Join(root, "internal"), func(_ string, _ fs.DirEntry, err error) error { return err }); err != nil {
		return "", err
	}
	return goCommand("tool", "-n", "kestrel")
})

func goCommand(args ...string) (string, error) {
	var complaint strings.Builder
	cmd := exec.Command("go", args...)
	cmd.Stderr = &complaint
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w\n%s", cmd, err, &complaint)
	}
	return strings.TrimSpace(string(out)), nil
}

// Binary is the path of the kestrel command, built from this checkout.
func Binary(t testing.TB) string {
	t.Helper()
	path, err := build()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// MemoryDir returns a folder whose syncs do not wait for other tests' writes, or else an ordinary one.
func MemoryDir(t testing.TB) string {
	const memory, room = "/dev/shm", 4 << 30
	var stat syscall.Statfs_t
	if syscall.Statfs(memory, &stat) != nil || stat.Bavail < room/uint64(stat.Bsize) {
		return t.TempDir()
	}
	dir, err := os.MkdirTemp(memory, "launchtest") //nolint:usetesting // TempDir cannot be told where.
	if err != nil {
		return t.TempDir()
	}
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	return dir
}

// FiveVoters customizes a topology that would get six.
func FiveVoters(fleet *topology.Topology) { fleet.Settings.VoterSpread = topology.FiveVoters }

// Start returns a cluster that is ready, and stops it when the test ends. It fills in the spec's
// Binary, and its Dir if that is empty.
// If the test fails, it prints the end of each node's log.
func Start(t testing.TB, spec launch.Spec) *launch.Cluster {
	t.Helper()
	if spec.Binary = Binary(t); spec.Dir == "" {
		spec.Dir = t.TempDir()
	}
	cluster, err := launch.Create(spec)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			for _, site := range cluster.Sites {
				t.Logf("%s:\n%s", site.Name, site.LogTail())
			}
		}
		if err := cluster.Close(); err != nil {
			t.Error(err)
		}
	})
	if err := cluster.Start(); err != nil {
		t.Fatal(err)
	}
	WaitReady(t, cluster)
	return cluster
}

// WaitReady fails the test unless the sites, or all if none is given, become ready.
func WaitReady(t testing.TB, cluster *launch.Cluster, sites ...*launch.Site) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), readyTimeout)
	defer cancel()
	if err := cluster.WaitReady(ctx, sites...); err != nil {
		t.Fatal(err)
	}
}
