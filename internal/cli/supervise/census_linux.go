package supervise

import (
	"fmt"
	"iter"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
)

// census finds descendants without a search, which takes a read for every thread of every parent. It remembers what the
// last search found, and Linux gives out process numbers in order, so any other descendant has one of the numbers given out since.
type census struct {
	mu    sync.Mutex
	found []int
	// newest is the last number given out before that search began.
	newest int
}

// take searches for the descendants, and returns them.
func (c *census) take() []int {
	newest := kernelNumber("ns_last_pid")
	found := slices.Collect(descendants(os.Getpid(), nil, childFinder(func() {})))
	c.mu.Lock()
	defer c.mu.Unlock()
	c.found, c.newest = found, newest
	return found
}

// pause stops the descendants, and the groups that they lead. It checks each, since its number may be a stranger's by now.
func (c *census) pause(pausedGroup int) {
	c.mu.Lock()
	found, newest := c.found, c.newest
	c.mu.Unlock()
	settled, ours := map[int]bool{pausedGroup: true}, ancestry{os.Getpid(): true, 0: false}
	born := numbersAfter(newest, kernelNumber("ns_last_pid"), kernelNumber("pid_max"))
	for _, candidates := range []iter.Seq[int]{slices.Values(found), born} {
		for pid := range candidates {
			if group, err := syscall.Getpgid(pid); err == nil && !settled[group] {
				settled[group] = !ours.includes(pid) || pauseWithGroup(pid) && group == pid
			}
		}
	}
}

// numbersAfter yields the process numbers after first and up to last, which start again at limit. Zero stands for unknown.
func numbersAfter(first, last, limit int) iter.Seq[int] {
	return func(yield func(int) bool) {
		if first == 0 || last == 0 || last >= limit {
			return
		}
		for pid := first; pid != last; {
			if pid++; pid >= limit {
				pid = 1
			}
			if !yield(pid) {
				return
			}
		}
	}
}

// ancestry has, for the processes looked at so far, whether they descend from this one.
type ancestry map[int]bool

func (a ancestry) includes(pid int) bool {
	if _, known := a[pid]; !known {
		// Numbers that are given out again meanwhile could make a circle.
		a[pid] = false
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
		_, rest, _ := strings.Cut(string(status), "\nPPid:")
		var parent int
		_, _ = fmt.Sscan(rest, &parent)
		a[pid] = a.includes(parent)
	}
	return a[pid]
}

// kernelNumber is zero if the kernel does not tell.
func kernelNumber(name string) int {
	text, _ := os.ReadFile("/proc/sys/kernel/" + name)
	number, _ := strconv.Atoi(strings.TrimSpace(string(text)))
	return number
}
