package agent

import (
	"io/fs"
	"math"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	cgroupList  = "proc/self/cgroup"
	cgroupMount = "sys/fs/cgroup"
)

// cgroups reads the limits of the process's control groups, of either version, from a file system's
// root. A file that is missing or unreadable limits nothing.
type cgroups struct{ root fs.FS }

// lineage returns the folders of a controller's group and of its ancestors, whose limits bind too.
// In a container the mount may show only the last few of them.
func (c cgroups) lineage(controller string) (folders []string) {
	list, _ := fs.ReadFile(c.root, cgroupList)
	for line := range strings.Lines(string(list)) {
		parts := strings.SplitN(strings.TrimSpace(line), ":", 3)
		if len(parts) < 3 || parts[1] != "" && !slices.Contains(strings.Split(parts[1], ","), controller) {
			continue
		}
		for group := path.Clean("/" + parts[2]); ; group = path.Dir(group) {
			if folders = append(folders, path.Join(cgroupMount, parts[1], group)); group == "/" {
				break
			}
		}
	}
	return folders
}

// number returns the number that follows a key in a file, or without a key its first word.
func (c cgroups) number(folder, file, key string) (float64, bool) {
	words := c.words(folder, file)
	at := 0
	if key != "" {
		if at = slices.Index(words, key) + 1; at == 0 {
			return 0, false
		}
	}
	return parseAt(words, at)
}

func (c cgroups) words(folder, file string) []string {
	data, _ := fs.ReadFile(c.root, path.Join(folder, file))
	return strings.Fields(string(data))
}

// parseAt is false for "max" and -1, which both mean no limit.
func parseAt(words []string, at int) (float64, bool) {
	if at >= len(words) {
		return 0, false
	}
	value, err := strconv.ParseUint(words[at], 10, 64)
	return float64(value), err == nil
}

// memory lowers the machine's free and total bytes to what the groups allow. Files that the kernel
// can drop from its cache count as free, as they do for the machine.
func (c cgroups) memory(free, total float64) (float64, float64) {
	versions := []struct{ limit, usage, cache string }{
		{"memory.max", "memory.current", "inactive_file"},
		{"memory.limit_in_bytes", "memory.usage_in_bytes", "total_inactive_file"},
	}
	machine := total
	for _, folder := range c.lineage("memory") {
		for _, files := range versions {
			if limit, ok := c.number(folder, files.limit, ""); ok && limit < machine {
				usage, _ := c.number(folder, files.usage, "")
				cache, _ := c.number(folder, "memory.stat", files.cache)
				free, total = min(free, max(limit-max(usage-cache, 0), 0)), min(total, limit)
			}
		}
	}
	return free, total
}

// quota is a group's limit on CPU, and the time that the group has used.
type quota struct {
	cores float64
	used  time.Duration
	// metered is false if the group's use is unknown.
	metered bool
}

// quotas has each limit by its group's folder. Any of them can be the one that is used up.
func (c cgroups) quotas() map[string]quota {
	quotas := map[string]quota{}
	for _, folder := range c.lineage("cpu") {
		words := slices.Concat(c.words(folder, "cpu.max"), c.words(folder, "cpu.cfs_quota_us"), c.words(folder, "cpu.cfs_period_us"))
		allowed, limited := parseAt(words, 0)
		if period, _ := parseAt(words, 1); limited && period > 0 {
			used, metered := c.used(folder)
			quotas[folder] = quota{allowed / period, used, metered}
		}
	}
	return quotas
}

func (c cgroups) used(folder string) (time.Duration, bool) {
	if microseconds, ok := c.number(folder, "cpu.stat", "usage_usec"); ok {
		return time.Duration(microseconds) * time.Microsecond, true
	}
	// The first version may mount its accounts apart from its quotas.
	nanoseconds, ok := c.number(strings.Replace(folder+"/", cgroupMount+"/cpu/", cgroupMount+"/cpuacct/", 1), "cpuacct.usage", "")
	return time.Duration(nanoseconds), ok
}

// meter follows the quotas' use from one report to the next.
type meter struct {
	last map[string]quota
	at   time.Time
}

// busy lowers the machine's cores to the tightest quota, and raises its busy per cent to the share of
// them that is out of reach: used already in some group, or not idle on the machine.
func (m *meter) busy(quotas map[string]quota, now time.Time, percent, cores float64) (float64, float64) {
	idle, since := cores*(1-percent/100), now.Sub(m.at)
	for folder, q := range quotas {
		cores, idle = min(cores, q.cores), min(idle, q.cores)
		if last := m.last[folder]; q.metered && last.metered && last.cores == q.cores && since > 0 {
			idle = min(idle, max(q.cores-max(q.used-last.used, 0).Seconds()/since.Seconds(), 0))
		}
	}
	m.last, m.at = quotas, now
	return math.Round(1e4*(1-idle/cores)) / 100, cores
}
