package supervise

import (
	"errors"
	"iter"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"github.com/shirou/gopsutil/v4/process"
)

// killInterval is how often processes that are not yet gone are killed again.
const killInterval = 2 * time.Millisecond

// family is this process's descendants, whatever groups and sessions they have made.
type family struct {
	// spared are the children that this process had before, with their descendants.
	spared []int
	// program is the child whose status is kept, and group its process group while that has members.
	program, group int
	status         *syscall.WaitStatus
	census         census
	// meanwhile is called again and again during work that grows with the family.
	meanwhile func()
}

// adopt returns the family of the children that this process starts from now on.
func adopt() *family {
	adoptOrphans()
	nothing := func() {}
	return &family{spared: childFinder(nothing)(os.Getpid()), meanwhile: nothing}
}

// members yields the family, parents first.
func (f *family) members() iter.Seq[int] {
	return descendants(os.Getpid(), f.spared, childFinder(f.meanwhile))
}

// descendants yields each process as soon as it is found, before it looks for any other.
func descendants(root int, spared []int, children func(parent int) []int) iter.Seq[int] {
	return func(yield func(int) bool) {
		for parents := []int{root}; len(parents) > 0; parents = parents[1:] {
			for _, pid := range children(parents[0]) {
				if parents[0] == root && slices.Contains(spared, pid) {
					continue
				}
				if !yield(pid) {
					return
				}
				parents = append(parents, pid)
			}
		}
	}
}

// signal gives each member one signal. What they start in answer gets none.
func (f *family) signal(signal syscall.Signal) {
	members := slices.Collect(f.members())
	f.signalGroup(signal)
	for _, pid := range members {
		f.meanwhile()
		if group, err := syscall.Getpgid(pid); err == nil && group != f.group {
			_ = syscall.Kill(pid, signal)
		}
	}
}

// pause sends SIGSTOP until no new member turns up, and returns the members. Finding them competes
// with them for the processor, so each is stopped when it is found, with the group that it leads.
func (f *family) pause() map[int]bool {
	f.signalGroup(syscall.SIGSTOP)
	paused := map[int]bool{}
	for more := true; more; {
		more = false
		for pid := range f.members() {
			if !paused[pid] {
				paused[pid] = true
				more = pauseWithGroup(pid) || more
			}
		}
	}
	return paused
}

// pauseWithGroup stops a process and any group that it leads, and reports whether the process got the signal.
func pauseWithGroup(pid int) bool {
	err := syscall.Kill(pid, syscall.SIGSTOP)
	_ = syscall.Kill(-pid, syscall.SIGSTOP)
	return err == nil
}

func (f *family) signalGroup(signal syscall.Signal) {
	if f.group != 0 && errors.Is(syscall.Kill(-f.group, signal), syscall.ESRCH) {
		// The number is free for others now.
		f.group = 0
	}
}

// reap collects the children that have ended, and reports whether the family is gone.
func (f *family) reap() (empty bool) {
	for {
		f.meanwhile()
		var status syscall.WaitStatus
		pid, err := syscall.Wait4(-1, &status, syscall.WNOHANG, nil)
		switch {
		case errors.Is(err, syscall.EINTR):
		case pid <= 0:
			f.signalGroup(0)
			return f.group == 0 && (err != nil || len(f.spared) > 0 && len(slices.Collect(f.members())) == 0)
		case status.Stopped():
			// A pinned thread reports that.
		case pid == f.program && f.status == nil:
			f.status = &status
		}
	}
}

// reapUntil collects children until a certain one has ended. The others are strangers' orphans as a rule,
// which come to a container's first process.
func (f *family) reapUntil(child int) syscall.WaitStatus {
	deaths := make(chan os.Signal, 1)
	signal.Notify(deaths, syscall.SIGCHLD)
	defer signal.Stop(deaths)
	f.program = child
	for f.reap(); f.status == nil; f.reap() {
		<-deaths
	}
	return *f.status
}

// killAll returns when the family is gone. It waits for members that it has no right to kill.
func (f *family) killAll() {
	for interval := killInterval; !f.reap(); interval = min(2*interval, longestInterval) {
		// Killing a member before the rest are known would orphan its children out of sight.
		for pid := range f.pause() {
			_ = syscall.Kill(pid, syscall.SIGKILL)
		}
		f.signalGroup(syscall.SIGKILL)
		time.Sleep(interval)
	}
}

// scanProcesses finds children by reading the parent of every process of the machine.
func scanProcesses() func(parent int) []int {
	children := map[int][]int{}
	pids, _ := process.Pids()
	for _, pid := range pids {
		if parent, err := (&process.Process{Pid: pid}).Ppid(); err == nil {
			children[int(parent)] = append(children[int(parent)], int(pid))
		}
	}
	return func(parent int) []int { return children[parent] }
}
