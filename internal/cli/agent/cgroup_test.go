package agent

import (
	"maps"
	"slices"
	"testing"
	"testing/fstest"
	"time"

	"github.com/shirou/gopsutil/v4/cpu"
	"github.com/stretchr/testify/require"
)

func files(contents map[string]string) cgroups {
	root := fstest.MapFS{}
	for name, text := range contents {
		if name != cgroupList {
			name = cgroupMount + "/" + name
		}
		root[name] = &fstest.MapFile{Data: []byte(text + "\n")}
	}
	return cgroups{root}
}

func TestTheTightestGroupLimitsTheMachine(t *testing.T) {
	for name, contents := range map[string]map[string]string{
		"second version, limited by a parent": {
			cgroupList: "0::/pod/agent", "pod/agent/memory.max": "max", "pod/agent/cpu.max": "max 100000",
			"pod/memory.max": "1000", "pod/memory.current": "700", "pod/memory.stat": "anon 600\ninactive_file 100",
			"pod/cpu.max": "50000 100000", "pod/cpu.stat": "usage_usec 2000000",
		},
		"first version, in a container that sees only its own group": {
			cgroupList:                     "4:memory:/docker/1\n3:cpu,cpuacct:/docker/1",
			"memory/memory.limit_in_bytes": "1000", "memory/memory.usage_in_bytes": "700", "memory/memory.stat": "total_inactive_file 100",
			"cpu,cpuacct/cpu.cfs_quota_us": "5000", "cpu,cpuacct/cpu.cfs_period_us": "10000", "cpu,cpuacct/cpuacct.usage": "2000000000",
		},
		"first version, with its accounts apart": {
			cgroupList:                       "4:memory:/a\n2:cpuacct:/a\n1:cpu:/a\n0::/",
			"memory/a/memory.limit_in_bytes": "1000", "memory/a/memory.usage_in_bytes": "600",
			"memory/memory.limit_in_bytes": "9223372036854771712", "cpu/cpu.cfs_quota_us": "-1", "cpu/cpu.cfs_period_us": "100000",
			"cpu/a/cpu.cfs_quota_us": "5000", "cpu/a/cpu.cfs_period_us": "10000", "cpuacct/a/cpuacct.usage": "2000000000",
		},
	} {
		free, total := files(contents).memory(5000, 8000)
		require.Equal(t, []float64{400, 1000}, []float64{free, total}, name)
		require.Equal(t, []quota{{.5, 2 * time.Second, true}}, slices.Collect(maps.Values(files(contents).quotas())), name)
	}
}

func TestWithoutLimitsTheMachineCounts(t *testing.T) {
	free, total := files(nil).memory(5000, 8000)
	percent, cores := new(meter).busy(files(nil).quotas(), time.Now(), 30, 8)
	require.Equal(t, []float64{5000, 8000, 30, 8}, []float64{free, total, percent, cores})
}

func TestAQuotaIsAsBusyAsItsGroupOrItsMachine(t *testing.T) {
	var m meter
	start := time.Now()
	m.busy(map[string]quota{"a": {2, 0, true}}, start, 0, 8)
	percent, cores := m.busy(map[string]quota{"a": {2, 1500 * time.Millisecond, true}}, start.Add(time.Second), 25, 8)
	require.Equal(t, []float64{75, 2}, []float64{percent, cores})
	percent, _ = m.busy(map[string]quota{"a": {2, 1500 * time.Millisecond, true}}, start.Add(2*time.Second), 87.5, 8)
	require.Equal(t, 50.0, percent)
}

func TestAnIdleGroupIsBusyIfItsParentsQuotaIsUsedUp(t *testing.T) {
	tree := func(parentUsed string) map[string]quota {
		return files(map[string]string{
			cgroupList: "0::/pod/agent", "pod/agent/cpu.max": "50000 100000", "pod/agent/cpu.stat": "usage_usec 0",
			"pod/cpu.max": "100000 100000", "pod/cpu.stat": "usage_usec " + parentUsed,
		}).quotas()
	}
	var m meter
	start := time.Now()
	m.busy(tree("0"), start, 0, 8)
	percent, cores := m.busy(tree("1000000"), start.Add(time.Second), 12.5, 8)
	require.Equal(t, []float64{100, .5}, []float64{percent, cores})
}

func TestOnlyTheAllowedProcessorsCount(t *testing.T) {
	online := []cpu.TimesStat{{CPU: "cpu0"}, {CPU: "cpu2"}, {CPU: "cpu3"}, {CPU: "cpu4"}}
	percent, cores, err := averageAllowed(online, []float64{0, 100, 80, 0}, func(number int) bool { return number == 2 || number == 3 })
	require.NoError(t, err)
	require.Equal(t, []float64{90, 2}, []float64{percent, cores})
}
