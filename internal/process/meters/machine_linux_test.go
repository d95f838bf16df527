package meters

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

func TestTheLeastQuotaAboveTheNodeCounts(t *testing.T) {
	root := t.TempDir()
	for name, text := range map[string]string{
		"cpu.max": "max 100000\n", "a/cpu.max": "50000 100000\n", "a/b/cpu.max": "200000 100000\n",
		"cpu/cpu.cfs_quota_us": "-1\n", "cpu/cpu.cfs_period_us": "100000\n",
		"cpu/c/cpu.cfs_quota_us": "2500\n", "cpu/c/cpu.cfs_period_us": "10000\n",
	} {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(root, name)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(root, name), []byte(text), 0o600))
	}
	first := []string{"cpu", "cpuacct"}
	require.InDelta(t, 0.5, quota(root, []procfs.Cgroup{{Path: "/a/b"}}), 1e-6)
	require.InDelta(t, 0.25, quota(root, []procfs.Cgroup{{HierarchyID: 1, Controllers: first, Path: "/c"}, {Path: "/"}}), 1e-6)
	require.Zero(t, quota(root, []procfs.Cgroup{{HierarchyID: 1, Controllers: first, Path: "/gone"}, {HierarchyID: 2, Path: "/a"}}))
}

func TestTheMachineIsNamedAndCounted(t *testing.T) {
	first, second := &wire.Meters{}, &wire.Meters{}
	readMachine(first)
	readMachine(second)
	require.NotZero(t, first.Machine)
	require.Equal(t, first.Machine, second.Machine)
	require.Equal(t, runtime.NumCPU(), int(first.Cores))
	require.Positive(t, first.Worked)
}

func BenchmarkRead(b *testing.B) {
	for b.Loop() {
		readMachine(&wire.Meters{})
	}
}
