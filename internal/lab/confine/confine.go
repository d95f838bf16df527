// Package confine holds processes to a share of a core and an amount of memory, as a small machine
// would. It uses Linux's control groups, of either version, and needs root.
package confine

import (
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/procfs"
)

const (
	mountPoint = "/sys/fs/cgroup"
	// A short period makes a share feel like a slow core, and not like a fast one that often stops.
	shortestPeriod = 10 * time.Millisecond
	// The kernel allows no smaller quota, and no period above a second.
	smallestQuota = time.Millisecond
	// LeastCPU is the smallest share of a core that can be kept.
	LeastCPU = 0.001
)

// ErrUnavailable says that this process may not make control groups.
var ErrUnavailable = errors.New("limits on CPU and memory need control groups (Linux, as root)")

// Limits are those of a group. Zero is no limit.
type Limits struct {
	// CPU is in cores.
	CPU float64
	// MemoryBytes counts the page cache too, and there is no swap. Beyond it the kernel kills.
	MemoryBytes int64
}

// Group is a set of processes that share limits.
type Group struct {
	// With the second version of control groups, the two directories are the same.
	cpu, memory string
}

// New makes a group, which must be closed.
func New(limits Limits) (*Group, error) {
	g := new(Group)
	err := g.create()
	if err == nil {
		err = errors.Join(g.SetCPU(limits.CPU), g.setMemory(limits.MemoryBytes))
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%w: %w", ErrUnavailable, err), g.Close())
	}
	return g, nil
}

func (g *Group) create() (err error) {
	const pattern = "kestrel-drill-"
	if _, err := os.Stat(filepath.Join(mountPoint, "cgroup.controllers")); err == nil {
		// Only the root may hold both processes and groups with limits.
		g.cpu, err = os.MkdirTemp(mountPoint, pattern)
		g.memory = g.cpu
		return errors.Join(err, set(mountPoint, "cgroup.subtree_control", "+cpu +memory"))
	}
	self, err := procfs.Self()
	if err != nil {
		return err
	}
	own, err := self.Cgroups()
	if err != nil {
		return err
	}
	for controller, dir := range map[string]*string{"cpu": &g.cpu, "memory": &g.memory} {
		i := slices.IndexFunc(own, func(group procfs.Cgroup) bool { return slices.Contains(group.Controllers, controller) })
		if i < 0 {
			return fmt.Errorf("there is no %s controller", controller)
		}
		if *dir, err = os.MkdirTemp(filepath.Join(mountPoint, controller, own[i].Path), pattern); err != nil {
			return err
		}
	}
	return nil
}

func (g *Group) unified() bool { return g.cpu == g.memory }

// Period is how often a group with that share of a core is given its time.
func Period(cores float64) time.Duration {
	return max(shortestPeriod, time.Duration(math.Ceil(float64(smallestQuota.Microseconds())/cores))*time.Microsecond)
}

// SetCPU changes the group's share of a core, also while its processes run.
func (g *Group) SetCPU(cores float64) error {
	period, quota := shortestPeriod.Microseconds(), "-1"
	if cores > 0 {
		period = Period(cores).Microseconds()
		quota = fmt.Sprint(math.Round(float64(period) * cores))
	} else if g.unified() {
		quota = "max"
	}
	if g.unified() {
		return set(g.cpu, "cpu.max", fmt.Sprint(quota, " ", period))
	}
	return errors.Join(set(g.cpu, "cpu.cfs_period_us", period), set(g.cpu, "cpu.cfs_quota_us", quota))
}

func (g *Group) setMemory(bytes int64) error {
	if bytes == 0 {
		return nil
	}
	limit, swap := "memory.limit_in_bytes", "memory.swappiness"
	if g.unified() {
		limit, swap = "memory.max", "memory.swap.max"
	}
	_ = set(g.memory, swap, 0) // A kernel without swap lacks the file.
	return set(g.memory, limit, bytes)
}

// Enclose makes a command join the group before its program starts, so that the program finds its limits.
func (g *Group) Enclose(cmd *exec.Cmd) {
	const join = `echo $$ > "$1/cgroup.procs" && echo $$ > "$2/cgroup.procs" && shift 2 && exec "$@"`
	cmd.Args = slices.Concat([]string{"sh", "-c", join, "sh", g.cpu, g.memory, cmd.Path}, cmd.Args[1:])
	cmd.Path = "/bin/sh"
}

var killCount = regexp.MustCompile(`(?m)^oom_kill (\d+)$`)

// Kills counts the processes that the kernel has killed for passing the limit on memory.
func (g *Group) Kills() (int, error) {
	file := "memory.oom_control"
	if g.unified() {
		file = "memory.events"
	}
	text, err := os.ReadFile(filepath.Join(g.memory, file))
	match := killCount.FindSubmatch(text)
	if match == nil {
		return 0, errors.Join(err, fmt.Errorf("%s has no count of kills", file))
	}
	return strconv.Atoi(string(match[1]))
}

// Close removes the group, whose processes must have ended.
func (g *Group) Close() (err error) {
	for _, dir := range slices.Compact([]string{g.cpu, g.memory}) {
		if dir != "" {
			err = errors.Join(err, os.Remove(dir))
		}
	}
	return err
}

func set(dir, file string, value any) error {
	return os.WriteFile(filepath.Join(dir, file), fmt.Append(nil, value), 0o600)
}
