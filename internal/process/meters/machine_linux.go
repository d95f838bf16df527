package meters

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"example.com/kestrel/internal/wire"
)

const controlGroups = "/sys/fs/cgroup"

// readMachine leaves out whatever the kernel does not show.
func readMachine(meters *wire.Meters) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return
	}
	self, err := proc.Self()
	if err != nil {
		return
	}
	var allowed unix.CPUSet
	stat, err := proc.Stat()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return
	}
	// Containers of one kernel see one boot ID. Nodes that are pinned to other cores do not compete.
	if boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id"); err == nil {
		meters.Machine = xxhash.Sum64(fmt.Append(boot, allowed))
	}
	for number, core := range stat.CPU {
		if allowed.IsSet(int(number)) {
			// Work of low priority gives way, so it is left out.
			meters.Worked += core.User + core.System + core.IRQ + core.SoftIRQ
			meters.Withheld += core.Steal
			meters.Cores++
		}
	}
	if used, err := self.Stat(); err == nil {
		meters.Own = used.CPUTime()
	}
	groups, _ := self.Cgroups()
	meters.Quota = quota(controlGroups, groups)
	interfaces, _ := self.NetDev()
	meters.Sent, meters.Link = busiestLink(interfaces)
}

// quota is the least that the node's control group, or one above it, allows, or else zero.
func quota(root string, groups []procfs.Cgroup) (least float32) {
	for _, group := range groups {
		mount, files := root, []string{"cpu.max"}
		if slices.Contains(group.Controllers, "cpu") {
			mount, files = filepath.Join(root, "cpu"), []string{"cpu.cfs_quota_us", "cpu.cfs_period_us"}
		} else if group.HierarchyID != 0 {
			continue
		}
		// A container has its own group at the mount, so the walk ends there.
		for path, more := filepath.Join("/", group.Path), true; more; path, more = filepath.Dir(path), path != "/" {
			var allowed, period float32
			_, _ = fmt.Sscan(readFiles(filepath.Join(mount, path), files...), &allowed, &period) // No limit is "max", or -1.
			if allowed > 0 && period > 0 && (least == 0 || allowed/period < least) {
				least = allowed / period
			}
		}
	}
	return least
}

func busiestLink(interfaces procfs.NetDev) (sent uint64, bytesPerSecond float32) {
	var busiest procfs.NetDevLine
	for name, line := range interfaces {
		if name != "lo" && line.TxBytes > busiest.TxBytes {
			busiest = line
		}
	}
	var megabits float32
	_, _ = fmt.Sscan(readFiles(filepath.Join("/sys/class/net", busiest.Name), "speed"), &megabits) // Most virtual ones have none, or -1.
	return busiest.TxBytes, max(megabits, 0) * 1e6 / 8
}

// readFiles joins the contents of those that exist.
func readFiles(dir string, names ...string) string {
	var all strings.Builder
	for _, name := range names {
		text, _ := os.ReadFile(filepath.Join(dir, name))
		all.Write(text)
	}
	return all.String()
}
